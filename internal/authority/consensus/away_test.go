package consensus

import (
	"testing"
	"time"
)

// A new process backs nothing before its second answer, so its start may cost a heartbeat. A pause or a cut may cost nothing.
func TestAFollowerThatKeepsItsClockHoldsNoTimeBackAtAll(t *testing.T) {
	w := newWorld(t, 3, 1)
	w.load = 0
	leader := w.leader()
	w.run(time.Second)
	before := leader.core.time.outran
	if before > 2*beatEvery {
		t.Errorf("%v were discounted after the election", before)
	}
	for _, leaveAndReturn := range []func(*server){func(f *server) { f.paused = !f.paused }, func(f *server) { f.cut = !f.cut }} {
		for _, f := range w.followers() {
			w.run(2 * time.Second)
			leaveAndReturn(f)
			w.run(6 * time.Second)
			leaveAndReturn(f)
		}
	}
	if w.run(2 * time.Second); w.leader() != leader || leader.core.time.outran != before {
		t.Errorf("%v were discounted, or the lead moved", leader.core.time.outran-before)
	}
}
