package pace

import (
	"testing"
	"time"
)

const soon = 5 * time.Millisecond

func (a *Admission) pass(seconds int, l Load) {
	for range seconds {
		a.OnSecond(l)
	}
}

func TestWorkersWaitOnlyForAQueueThatRenewalsMake(t *testing.T) {
	for name, c := range map[string]struct {
		Load
		waits bool
	}{
		"many renewals and no queue":      {Load{Cores: 1, Renewals: 5000, Quickest: soon}, false},
		"many renewals, and pauses":       {Load{Cores: 1, Renewals: 5000, Quickest: soon, Pacing: true}, true},
		"many renewals that wait":         {Load{Cores: 1, Renewals: 5000, Quickest: longQueue + 2*soon}, true},
		"an overload of appends":          {Load{Cores: 1, Renewals: 5000, Quickest: soon, Pacing: true, AppendBytes: 50 << 20}, false},
		"a start on large doors":          {Load{Cores: 8, Renewals: 3000, Quickest: 500 * time.Millisecond, Pacing: true}, false},
		"a leader that renewals fill":     {Load{Cores: 8, Renewals: 3000, Quickest: 2 * time.Second}, true},
		"a small fleet, and a slow disk":  {Load{Cores: 1, Renewals: 20, Quickest: 2 * time.Second}, false},
		"an outage, in which none is due": {Load{Cores: 1, Renewals: 5000}, false},
	} {
		var a Admission
		a.pass(usualSeconds, Load{Cores: c.Cores, Renewals: c.Renewals, Quickest: soon})
		if a.OnSecond(c.Load); a.Admit() > 0 != c.waits || a.Slower() != c.waits {
			t.Errorf("with %s, a worker waits for %v", name, a.Admit())
		}
	}
}

func TestADoorReopensSlowlyAndItsWaitingWorkersAskSeldom(t *testing.T) {
	const renewals, waiting = 2000, 2500
	var a Admission
	full, calm := Load{Cores: 1, Renewals: renewals, Quickest: soon, Pacing: true}, Load{Cores: 1, Renewals: renewals, Quickest: soon}
	a.pass(3*usualSeconds, calm)
	asksAt := map[int]int{0: waiting}
	second := func(now int, l Load) (asked, admitted int) {
		a.OnSecond(l)
		for range asksAt[now] {
			if wait := a.Admit(); wait == 0 {
				admitted++
			} else {
				asksAt[now+int(wait.Round(time.Second).Seconds())]++
			}
		}
		return asksAt[now], admitted
	}
	var lately, all int
	for now := range 100 {
		asked, admitted := second(now, full)
		if all += admitted; now >= 50 {
			lately += asked
		}
	}
	if all > 0 || lately/50 > 2*renewals/renewalsForAWorker {
		t.Errorf("a full door has admitted %d, and is asked %d times a second", all, lately/50)
	}
	for now := 100; now < 100+waryFor; now++ {
		_, admitted := second(now, calm)
		if all += admitted; admitted > renewals/renewalsForAWorker || admitted > 0 && now < 100+closedFor-1 {
			t.Fatalf("%d s after its queue, a door admits %d", now-100, admitted)
		}
	}
	if all != waiting || a.Admit() > 0 {
		t.Errorf("%d of %d workers were admitted in the end", all, waiting)
	}
}

func TestAQueueIsPutDownToLoadOnlyIfMoreWorkIsDone(t *testing.T) {
	const usual = 50 << 20
	for paced, want := range map[uint64]bool{usual / 2: false, usual: false, 2 * usual: true} {
		var a Admission
		a.pass(60, Load{Cores: 8, AppendBytes: usual})
		for second := range 600 {
			if a.OnSecond(Load{Cores: 8, AppendBytes: paced, Pacing: second%5 != 4}); a.Overloaded() != want {
				t.Fatalf("after %d s of pauses at %d bytes a second, the door is overloaded: %v", second, paced, !want)
			}
		}
		if a.pass(usualSeconds, Load{Cores: 8, AppendBytes: usual}); a.Overloaded() {
			t.Error("an overload never ends")
		}
	}
}

func TestADoorWhoseFewRenewalsAreLateClosesNoOther(t *testing.T) {
	for renewals, full := range map[int]bool{1200: false, 5000: true} {
		var a Admission
		a.pass(usualSeconds, Load{Cores: 2, Renewals: renewals, Quickest: soon})
		if a.OnSecond(Load{Cores: 2, Renewals: renewals, Quickest: 1500 * time.Millisecond}); !a.Closed() || a.Full() != full {
			t.Errorf("with %d late renewals a door is closed: %v, and says that it is full: %v", renewals, a.Closed(), a.Full())
		}
	}
}

// admits returns how many of so many workers that ask in this second are admitted.
func (a *Admission) admits(workers int) (admitted int) {
	for range workers {
		if a.Admit() == 0 {
			admitted++
		}
	}
	return admitted
}

func TestADoorOpensOnceItsFleetHasGoneAndNotWhileItOnlyRenewsLessOften(t *testing.T) {
	const fleet = 6000
	for name, closeIt := range map[string]func(*Admission){
		"its own queue":  func(a *Admission) { a.pass(5, Load{Cores: 1, Renewals: 2 * fleet, Quickest: time.Second}) },
		"another's word": (*Admission).Close,
	} {
		var a Admission
		a.pass(60, Load{Cores: 1, Renewals: fleet, Quickest: soon})
		closeIt(&a)
		kept := a
		for second, renewals := range []int{0, fleet / 2, fleet * 3 / 4, fleet * 3 / 4, 0, fleet * 3 / 4, fleet * 3 / 4, fleet * 3 / 4} {
			if kept.OnSecond(Load{Cores: 1, Renewals: renewals, Quickest: soon}); !kept.Closed() {
				t.Errorf("%d s after %s, a door with its whole fleet is open", second, name)
			}
		}
		admitted := 0
		for range 15 {
			a.OnSecond(Load{Cores: 1})
			admitted += a.admits(fleet)
		}
		if a.Closed() || a.Slower() || admitted < fleet/2 {
			t.Errorf("after %s, a door whose fleet has been gone for 15 s has admitted %d", name, admitted)
		}
	}
}

func TestAFaultDoesNotCloseTheDoorsOfASmallFleet(t *testing.T) {
	var a Admission
	a.pass(60, Load{Cores: 1, Renewals: 30, Quickest: soon})
	a.pass(6, Load{Cores: 1, Renewals: 640, Quickest: 2 * time.Second})
	if a.Closed() {
		t.Error("a slow link has closed the door")
	}

	a = Admission{}
	a.pass(60, Load{Cores: 2, Renewals: 360, Quickest: soon})
	a.pass(20, Load{Cores: 2})
	if a.pass(2, Load{Cores: 2, Renewals: 3600, Quickest: 500 * time.Millisecond}); a.Full() || a.Closed() {
		t.Error("the renewals at the end of a cut have closed the door")
	}
}

func TestADoorWithNoWorkersKeepsToAnothersWordAndThenAdmitsMoreThanOneASecond(t *testing.T) {
	var a Admission
	a.Close()
	if a.pass(closedFor-1, Load{Cores: 1}); a.admits(1000) > 0 {
		t.Error("it admits those that a full door refuses")
	}
	if a.OnSecond(Load{Cores: 1}); a.admits(1000) != renewalsForACore/renewalsForAWorker {
		t.Error("it does not admit as many as the least door that can be full")
	}
}

func TestAQueueThatOutlastsAnElectionStillClosesTheDoor(t *testing.T) {
	var a Admission
	a.pass(60, Load{Cores: 1, Renewals: 5000, Quickest: soon})
	a.NewLeader()
	if a.OnSecond(Load{Cores: 1, Renewals: 5000, Quickest: time.Second}); !a.Full() {
		t.Error("a second's wait passes for the new leader's distance")
	}
}

// A door that has just started has no usual load yet, so it cannot tell a fleet from the burst at the end of an outage at once.
func TestAColdDoorClosesWithinSevenSeconds(t *testing.T) {
	for _, c := range []struct {
		Load
		seconds int
	}{
		{Load{Cores: 1, Renewals: 1500, Quickest: soon, Pacing: true}, 7},
		{Load{Cores: 1, Renewals: 2000, Quickest: soon, Pacing: true}, 5},
		{Load{Cores: 1, Renewals: 5000, Quickest: soon, Pacing: true}, 2},
		{Load{Cores: 1, Renewals: 5000, Quickest: longQueue + 2*soon}, 2},
		{Load{Cores: 2, Renewals: 5000, Quickest: 1500 * time.Millisecond}, 2},
		{Load{Cores: 8, Renewals: 3000, Quickest: 2 * time.Second}, 3},
		{Load{Cores: 8, Renewals: 12_000, Quickest: soon, Pacing: true}, 7},
	} {
		var a Admission
		a.OnSecond(Load{Cores: c.Cores, Quickest: soon})
		if a.pass(c.seconds, c.Load); !a.Closed() || !a.Slower() || a.Admit() == 0 {
			t.Errorf("a cold door is still open after %d s of %+v", c.seconds, c.Load)
		}
	}
}

func TestLateRenewalsCloseADoorFrom750ASecondForItsFirstCore(t *testing.T) {
	for cores, threshold := range map[float64]int{0.5: 375, 1: 750, 8: 750} {
		for renewals, closed := range map[int]bool{threshold - 1: false, threshold + 1: true} {
			var a Admission
			a.pass(12*usualSeconds, Load{Cores: cores, Renewals: renewals, Quickest: soon})
			if a.pass(60, Load{Cores: cores, Renewals: renewals, Quickest: 2 * time.Second}); a.Closed() != closed {
				t.Errorf("with %v cores and %d late renewals a second, a door is closed: %v", cores, renewals, !closed)
			}
		}
	}
}

func TestADoorWithManyRenewalsAcceptsLastBeforeItHasAQueue(t *testing.T) {
	for load, want := range map[Load]bool{
		{Cores: 1, Renewals: 2000}:                        true,
		{Cores: 1, Renewals: 1000}:                        false,
		{Cores: 8, Renewals: 3000}:                        false,
		{Cores: 1, Renewals: 2000, AppendBytes: 50 << 20}: false,
	} {
		var a Admission
		if a.pass(usualSeconds, load); a.AcceptsLast() != want || a.Closed() {
			t.Errorf("with %+v, it accepts last: %v, and is closed: %v", load, a.AcceptsLast(), a.Closed())
		}
	}
}

func TestABusyDoorPutsTheFirstSecondsOfAQueueDownToLoad(t *testing.T) {
	const late = 2 * longQueue
	var busy, idle Admission
	busy.pass(usualSeconds, Load{Cores: 1, Renewals: 2000, Quickest: soon})
	idle.pass(usualSeconds, Load{Cores: 1, Renewals: 200, Quickest: soon})
	if !busy.Filling(late) || busy.Filling(soon) || idle.Filling(late) {
		t.Errorf("a late answer is put down to load: %v, a prompt one: %v, and one at an idle door: %v", busy.Filling(late), busy.Filling(soon), idle.Filling(late))
	}
	if busy.pass(fillingFor, Load{Cores: 1, Renewals: 2000, Quickest: late}); busy.Filling(late) {
		t.Error("a slow leader would never hand over")
	}
}
