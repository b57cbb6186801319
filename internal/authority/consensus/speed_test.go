package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

var slowdowns = map[string]func(*server){
	"network": func(s *server) { s.delay = 10 * ms },
	"disk":    func(s *server) { s.syncTime = 50 * ms },
	"cpu":     func(s *server) { s.applyTime = 30 * ms },
}

func (s *server) recover() { s.delay, s.syncTime, s.applyTime = 0, ms, 0 }

func newLightWorld(t *testing.T, size int) *world {
	w := newWorld(t, size, 1)
	w.loadEvery, w.snapshotEvery = 7*ms, 1000
	return w
}

// eachSlowdown runs a test for each cause and size of cluster.
func eachSlowdown(t *testing.T, test func(t *testing.T, w *world, slow func(*server))) {
	for name, slow := range slowdowns {
		for _, size := range []int{3, 5} {
			t.Run(fmt.Sprint(name, size), func(t *testing.T) {
				t.Parallel()
				w := newLightWorld(t, size)
				w.run(4 * time.Second)
				test(t, w, slow)
			})
		}
	}
}

// electionsIn returns how many terms begin during f.
func (w *world) electionsIn(f func()) uint64 {
	term := w.leader().core.state.Term
	f()
	w.until("a server leads", func() bool { return w.leader() != nil })
	return w.leader().core.state.Term - term
}

func (w *world) expectSlow(want *server) {
	w.t.Helper()
	for _, s := range w.all() {
		if s.core != nil && s.core.View().Slow != (s == want) {
			w.t.Fatalf("server %d counts as slow: %v", s.id, s.core.View().Slow)
		}
	}
}

func TestASlowLeaderHandsOver(t *testing.T) {
	eachSlowdown(t, func(t *testing.T, w *world, slow func(*server)) {
		for range 2 { // the successor's turn comes too
			old := w.leader()
			slow(old)
			if n := w.electionsIn(func() { w.run(2700 * ms) }); n != 1 || w.leader() == old {
				t.Fatalf("after %d elections, server %d leads, and server %d is slow", n, w.leader().id, old.id)
			}
			w.run(time.Second)
			w.expectSlow(old)
			old.recover()
			if n := w.electionsIn(func() { w.run(5 * time.Second) }); n != 0 {
				t.Fatalf("%d elections followed", n)
			}
			w.expectSlow(nil)
		}
	})
}

func TestASlowFollowerIsNamedAndPassedOver(t *testing.T) {
	eachSlowdown(t, func(t *testing.T, w *world, slow func(*server)) {
		first := w.followers()[0] // which would campaign first
		slow(first)
		if n := w.electionsIn(func() { w.run(4 * time.Second) }); n != 0 {
			t.Fatalf("a slow follower caused %d elections", n)
		}
		if w.expectSlow(first); !first.core.View().Lagging {
			t.Error("reads still go to the slow follower")
		}
		if itself := first.core.View().SlowItself; itself != (first.delay == 0) {
			t.Errorf("behind a delay of %v, it blames itself: %v", first.delay, itself)
		}
		w.leader().kill()
		if w.run(time.Second); w.leader() == nil || w.leader() == first {
			t.Error("no quick server took over")
		}
	})
}

func TestNothingMovesWhenAllAreSlow(t *testing.T) {
	eachSlowdown(t, func(t *testing.T, w *world, slow func(*server)) {
		for _, s := range w.all() {
			slow(s)
		}
		w.jitter = 3 * ms
		if n := w.electionsIn(func() { w.run(10 * time.Second) }); n != 0 {
			t.Errorf("there were %d elections", n)
		}
		w.expectSlow(nil)
	})
}

// overload makes whoever leads slow, whenever it is on.
func (w *world) overload(d time.Duration, on func() bool) (elections uint64) {
	return w.electionsIn(func() {
		for end := w.now + d; w.now < end; w.step() {
			for _, s := range w.all() {
				if s.recover(); s.core.leading() && on() {
					slowdowns["cpu"](s)
				}
			}
		}
	})
}

func TestHandoversDoNotFeedOnThemselves(t *testing.T) {
	t.Parallel()
	w := newLightWorld(t, 3)
	if n := w.overload(time.Minute, func() bool { return true }); n != 1 {
		t.Errorf("a steady overload caused %d handovers", n)
	}
	// The rests are 2, 8, 16, 32 and 64 s. Without them, each of the 12 waves would cause one.
	w = newLightWorld(t, 3)
	if n := w.overload(2*time.Minute, func() bool { return w.now%(10*time.Second) > 6*time.Second }); n > 4 {
		t.Errorf("waves of overload caused %d handovers", n)
	}
}

func TestNobodyHandsOverToABusyServer(t *testing.T) {
	w := newWorld(t, 3, 1)
	for _, s := range w.all() {
		s.applyTime = 2 * ms
	}
	leader := w.leader()
	leader.applyTime = 100 * ms
	if n := w.electionsIn(func() { w.run(10 * time.Second) }); n != 0 {
		t.Errorf("there were %d elections", n)
	}
	w.expectSlow(leader)
}

func TestOneSlowLinkMovesNothing(t *testing.T) {
	w := newLightWorld(t, 3)
	leader, far := w.leader(), w.followers()[0]
	w.route = func(from *server, m *Message) *server {
		if from == leader && m.To == far.id {
			w.jitter = 40 * ms
		} else {
			w.jitter = 0
		}
		return w.servers[m.To]
	}
	if n := w.electionsIn(func() { w.run(10 * time.Second) }); n != 0 {
		t.Errorf("there were %d elections", n)
	}
	w.expectSlow(nil)
}

func TestOddClocksMakeNobodySlow(t *testing.T) {
	for name, upset := range map[string]func(*server){
		"fast":    func(s *server) { s.drift = ms },
		"slow":    func(s *server) { s.drift = -ms * 9 / 10 },
		"frozen":  func(s *server) { s.frozen = true },
		"jumping": func(s *server) { s.clock += clock.Instant(time.Duration(s.w.rand.IntN(3)-1) * time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newLightWorld(t, 3)
			for _, s := range w.all() {
				for range 15 {
					upset(s)
					w.run(300 * ms)
					w.expectSlow(nil)
				}
				s.drift, s.frozen = 0, false
			}
		})
	}
}

func TestAnIdleClusterSendsNoProbes(t *testing.T) {
	w := newLightWorld(t, 3)
	w.load = 0
	w.run(time.Second)
	w.route = func(_ *server, m *Message) *server {
		if m.Kind == KindProbe {
			t.Fatal("a probe was sent")
		}
		return w.servers[m.To]
	}
	w.run(3 * time.Second)
}

func TestALeadersOwnWorkDoesNotMakeItSlow(t *testing.T) {
	w := newLightWorld(t, 5)
	for _, s := range w.all() {
		s.delay = ms
	}
	w.run(4 * time.Second)
	leader := w.leader()
	w.entryBytes, leader.delay = 1000, 12*ms // the load arrives, and fills the leader's link
	if n := w.electionsIn(func() { w.run(30 * time.Second) }); n != 0 {
		t.Fatalf("the load caused %d handovers", n)
	}
	w.expectSlow(nil)
	leader.delay = 50 * ms
	if w.run(3 * time.Second); w.leader() == leader {
		t.Error("a fault under that load caused no handover")
	}
}

// Its log grows only while it runs, and a probe follows that growth.
func TestALeaderThatRunsInBurstsHandsOver(t *testing.T) {
	const period, burst = 50 * ms, 10 * ms
	for phase := range 10 {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			t.Parallel()
			w := newLightWorld(t, 3)
			w.run(4*time.Second + time.Duration(phase)*ms)
			old := w.leader()
			w.loadEvery = 0
			for passed := time.Duration(0); old.core.leading(); passed += ms {
				if passed > time.Second {
					t.Fatal("it still leads")
				}
				if old.paused, w.load = passed%period >= burst, 0; passed%period == 0 {
					w.load = 2
				}
				w.step()
			}
		})
	}
}

func TestDistanceMakesNobodySlowAndHidesNoFault(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			w := newLightWorld(t, size)
			for _, s := range w.all() {
				s.distance = 20 * ms
			}
			w.followers()[0].distance = 60 * ms
			if n := w.electionsIn(func() { w.run(6 * time.Second) }); n != 0 {
				t.Fatalf("distance caused %d elections", n)
			}
			w.expectSlow(nil)
			old := w.leader()
			old.syncTime = 100 * ms
			if n := w.electionsIn(func() { w.run(2 * time.Second) }); n != 1 || w.leader() == old {
				t.Errorf("after %d elections, server %d leads, and server %d is slow", n, w.leader().id, old.id)
			}
		})
	}
}

func TestAFarLeaderHandsOverWithoutBeingCalledSlow(t *testing.T) {
	t.Parallel()
	w := newLightWorld(t, 3)
	far := w.leader()
	far.distance = 40 * ms
	if n := w.electionsIn(func() { w.run(15 * time.Second) }); n != 1 || w.leader() == far {
		t.Errorf("after %d elections, server %d leads", n, w.leader().id)
	}
	w.expectSlow(nil)
}

func TestAServerOnAnotherContinentVotesAndCanLead(t *testing.T) {
	t.Parallel()
	w := newLightWorld(t, 3)
	far := w.newServer()
	far.distance = 120 * ms
	far.start()
	w.must(w.add(member(far.id)))
	w.settle()
	w.run(time.Second)
	w.must(w.leader().core.Transfer(far.id))
	w.until("it leads", func() bool { return w.leader() == far })
}

// Each server is off the CPU for a fifth of the time, in stalls of up to 60 ms.
func TestABusyMachineMovesNothing(t *testing.T) {
	t.Parallel()
	w := newLightWorld(t, 3)
	wakeAt := map[*server]time.Duration{}
	if n := w.electionsIn(func() {
		for end := w.now + time.Minute; w.now < end; w.step() {
			for _, s := range w.all() {
				if s.paused = w.now < wakeAt[s]; !s.paused && w.rand.IntN(120) == 0 {
					wakeAt[s] = w.now + time.Duration(w.rand.IntN(60))*ms
				}
			}
		}
	}); n != 0 {
		t.Errorf("there were %d elections", n)
	}
}
