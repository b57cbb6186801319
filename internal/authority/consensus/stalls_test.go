package consensus

import (
	"testing"
	"time"
)

func TestGrowingStallsCauseNoElection(t *testing.T) {
	for _, size := range []int{3, 5} {
		w := newWorld(t, size, 1)
		term := w.leader().core.state.Term
		for _, d := range []time.Duration{150, 320, 700, 200, 1500} {
			w.stall(d * ms)
		}
		if n := w.leader().core.state.Term - term; n > 0 {
			t.Errorf("%d servers held %d elections", size, n)
		}
		if took := w.stall(4 * time.Second); took > 2100*ms {
			t.Errorf("a leader that stayed away was replaced after %v", took)
		}
		w.run(2 * stallMemory)
		if took := w.stall(3 * time.Second); took > 320*ms {
			t.Errorf("after a calm time, a failover took %v", took)
		}
	}
}

func TestAStarvedLeaderOutlastsASlowWriteButNotAHungDisk(t *testing.T) {
	w := newWorld(t, 3, 1)
	leader := w.leader()
	starve := func(d time.Duration) { // its ticks come three times too late, and each counts for two
		for range d / ms {
			leader.clock = leader.clock.Add(2 * ms)
			w.step()
		}
	}
	starve(100 * ms)
	usual := leader.syncTime
	leader.syncTime = stuckAfter
	starve(stuckAfter + 20*ms)
	leader.syncTime = usual
	if starve(stuckAfter); w.leader() != leader {
		t.Fatal("the leader handed over")
	}
	leader.syncTime = time.Hour
	if starve(2 * stuckAfter); w.leader() == leader {
		t.Error("a leader whose disk hangs still leads")
	}
}

func TestABusyDiskIsNotAHungOne(t *testing.T) {
	w := newWorld(t, 3, 1)
	leader := w.leader()
	for _, d := range []time.Duration{200, 450} {
		leader.syncTime = d * ms
		w.run(time.Second)
	}
	if w.leader() != leader {
		t.Fatal("the leader handed over")
	}
	w.run(2*stallMemory + time.Second)
	if w.leader() == leader {
		t.Error("a leader whose disk stays slow still leads")
	}
}
