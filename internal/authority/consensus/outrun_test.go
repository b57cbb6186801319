package consensus

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

// counted is the time that a server's ticks have counted for while it led, plus a constant.
func (s *server) counted() time.Duration { return time.Duration(s.clock) - s.core.time.outran }

func TestOnlyALeadersClockThatOutrunsAMajorityIsDiscounted(t *testing.T) {
	const length, slack = 20 * time.Second, 4 * beatEvery
	// backed is the time that passes on the clocks of a majority. An event would go early if more were counted.
	for name, c := range map[string]struct {
		fault  func(leader *server, followers []*server)
		backed time.Duration
	}{
		"a fast leader":                           {func(l *server, _ []*server) { l.drift = 8 * ms }, length},
		"a fast leader beside a frozen follower":  {func(l *server, f []*server) { l.drift, f[0].frozen = 8*ms, true }, length},
		"a leader that is a fifth fast":           {func(l *server, _ []*server) { l.drift = ms / 5 }, length},
		"drift within the bound":                  {func(l *server, f []*server) { l.drift, f[0].drift, f[1].drift = ms/10, -ms/10, -ms/10 }, 18 * time.Second},
		"a slow follower":                         {func(_ *server, f []*server) { f[0].drift = -ms / 2 }, length},
		"a frozen follower":                       {func(_ *server, f []*server) { f[0].frozen = true }, length},
		"a fast leader that hears no other clock": {func(l *server, f []*server) { l.drift, f[0].frozen, f[1].cut = ms, true, true }, 0},
	} {
		w := newWorld(t, 3, 1)
		w.load = 0
		leader := w.leader()
		began := leader.counted()
		c.fault(leader, w.followers())
		w.run(length)
		if counted := leader.counted() - began; w.leader() != leader || (counted-c.backed).Abs() > slack {
			t.Errorf("with %s, %v counted as %v, or the lead moved", name, c.backed, counted)
		}
	}
}

// The clock is slow at first, so that the followers' readings get as far ahead as they can.
func TestAFastLeaderCountsNoMoreThanAnAgeLimitAllowsFor(t *testing.T) {
	const age = 30 * time.Second
	w := newWorld(t, 3, 1)
	w.load = 0
	leader := w.leader()
	leader.drift = -ms / 2
	w.run(20 * time.Second)
	began := leader.counted()
	leader.drift = ms
	for _, f := range w.followers() {
		f.drift = ms / 10
	}
	for i := range 10 {
		f := w.followers()[i%2]
		f.kill()
		f.start()
		f.clock = 0
		w.run(age / 10)
	}
	if counted := leader.counted() - began; w.leader() != leader || counted > MostCounted(age, 100_000) {
		t.Errorf("%v counted as %v, or the lead moved", age, counted)
	}
}

func TestFollowersThatWereAwayHoldNoTimeBack(t *testing.T) {
	w := newWorld(t, 3, 1)
	w.load = 0
	leader := w.leader()
	w.run(time.Second)
	before := leader.core.time.outran
	for _, leaveAndReturn := range []func(*server){
		func(f *server) { f.paused = !f.paused },
		func(f *server) { f.cut = !f.cut },
		func(f *server) {
			if f.core != nil {
				f.kill()
			} else {
				f.start()
				f.clock = 0
			}
		},
	} {
		for _, f := range w.followers() {
			w.run(2 * time.Second)
			leaveAndReturn(f)
			w.run(6 * time.Second)
			leaveAndReturn(f)
		}
	}
	// A new process backs nothing before its second answer.
	if lost := leader.core.time.outran - before; w.leader() != leader || lost > 2*beatEvery {
		t.Errorf("%v were discounted, or the lead moved", lost)
	}
}

func TestKnownBugOneSlowClockHoldsTimeBackWhileAServerIsDown(t *testing.T) {
	shown := true
	for _, down := range []bool{true, false} {
		w := newWorld(t, 3, 1)
		w.load = 0
		leader, followers := w.leader(), w.followers()
		followers[0].drift, followers[1].cut, followers[1].frozen = -ms*3/4, down, !down
		w.run(20 * time.Second)
		shown = shown && leader.core.time.outran > 5*time.Second
	}
	knownbug.Expect(t, shown, "a sound leader's time is discounted for one follower's slow clock")
}
