package consensus

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

func TestOnlyALeadersClockThatOutrunsAMajorityIsDiscounted(t *testing.T) {
	const length = 20 * time.Second
	for name, c := range map[string]struct {
		fault       func(leader *server, followers []*server)
		least, most time.Duration
	}{
		"a fast leader":                          {func(l *server, _ []*server) { l.drift = 8 * ms }, length, length + longestLead + time.Second},
		"a fast leader beside a frozen follower": {func(l *server, f []*server) { l.drift, f[0].frozen = 8*ms, true }, length, length + longestLead + time.Second},
		"a leader that is a fifth fast":          {func(l *server, _ []*server) { l.drift = ms / 5 }, length, length + longestLead + time.Second/4},
		"drift within the bound":                 {func(l *server, f []*server) { l.drift, f[0].drift, f[1].drift = ms/10, -ms/10, -ms/10 }, 18 * time.Second, 18*time.Second + longestLead + time.Second/4},
		"a slow follower":                        {func(_ *server, f []*server) { f[0].drift = -ms / 2 }, length, length + time.Second},
		"a frozen and a cut-off one":             {func(_ *server, f []*server) { f[0].frozen, f[1].cut = true, true }, length, length + time.Second},
	} {
		w := newWorld(t, 3, 1)
		w.load = 0
		leader := w.leader()
		began := leader.clock
		c.fault(leader, w.followers())
		w.run(length)
		if counted := leader.clock.Sub(began) - leader.core.time.outran; w.leader() != leader || counted < c.least || counted > c.most {
			t.Errorf("with %s, %v counted as %v, or the lead moved", name, length, counted)
		}
	}
}

func TestFollowersThatWereAwayHoldNoTimeBack(t *testing.T) {
	w := newWorld(t, 3, 1)
	w.load = 0
	leader := w.leader()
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
	if w.leader() != leader || leader.core.time.outran != 0 {
		t.Errorf("%v were discounted, or the lead moved", leader.core.time.outran)
	}
}

func TestKnownBugAFastClockThatNoOtherChecksDrivesServiceTime(t *testing.T) {
	w := newWorld(t, 3, 1)
	w.load = 0
	leader, followers := w.leader(), w.followers()
	began := leader.clock
	leader.drift, followers[0].frozen, followers[1].cut = ms, true, true
	w.run(20 * time.Second)
	knownbug.Expect(t, leader.clock.Sub(began)-leader.core.time.outran > 30*time.Second, "a leader's time counts twice as fast as real time")
}

func TestKnownBugOneSlowClockHoldsTimeBackWhileAServerIsDown(t *testing.T) {
	shown := true
	for _, down := range []bool{true, false} { // a frozen clock gives no reading, like a server of release 0.5.0
		w := newWorld(t, 3, 1)
		w.load = 0
		leader, followers := w.leader(), w.followers()
		followers[0].drift, followers[1].cut, followers[1].frozen = -ms*3/4, down, !down
		w.run(20 * time.Second)
		shown = shown && leader.core.time.outran > 5*time.Second
	}
	knownbug.Expect(t, shown, "a sound leader's time is discounted for one follower's slow clock")
}
