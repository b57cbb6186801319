package consensus

import (
	"testing"
	"time"
)

// stall pauses whoever leads, and returns how long it took another to lead, or d if none did.
func (w *world) stall(d time.Duration) (replacedAfter time.Duration) {
	old := w.leader()
	old.paused = true
	for end := w.now + d; w.now < end; w.step() {
		if w.leader() == old {
			replacedAfter += time.Millisecond
		}
	}
	old.paused = false
	w.run(300 * ms)
	w.settle()
	return replacedAfter
}

func TestStarvedLeadersAreNotReplacedAgainAndAgain(t *testing.T) {
	for _, size := range []int{3, 5} {
		w := newWorld(t, size, 1)
		first := w.leader().core.state.Term
		for range 20 {
			w.stall(700 * ms)
		}
		if n := w.leader().core.state.Term - first; n > 4 {
			t.Errorf("%d servers held %d elections in 20 stalls", size, n)
		}

		killed := w.leader()
		if gap := w.gapOf(killed.kill); gap > 20*ms {
			t.Errorf("a killed leader was missed for %v", gap)
		}
		killed.start()
		w.settle()

		w.load = 0
		w.run(2 * stallMemory)
		if took := w.stall(time.Second); took > 320*ms {
			t.Errorf("after a calm time, a failover took %v", took)
		}
	}
}

func TestRealFailuresSlowNoFailover(t *testing.T) {
	w := newWorld(t, 3, 2)
	w.stall(700 * ms) // one mistake is free
	for i := range 5 {
		if took := w.stall(3 * time.Second); took > 320*ms {
			t.Errorf("failover %d took %v", i+1, took)
		}
	}
}

func TestPowerCutsSlowNoFailover(t *testing.T) {
	w := newWorld(t, 3, 1)
	for i := range 5 {
		old := w.leader()
		if gap := w.gapOf(old.losePower); gap > 320*ms {
			t.Errorf("failover %d took %v", i+1, gap)
		}
		old.start()
		w.settle()
	}
}
