package consensus

import (
	"testing"
	"time"
)

func TestALeaderAppliesAheadOfItsOwnDisk(t *testing.T) {
	w := newWorld(t, 3, 1)
	leader := w.leader()
	leader.syncTime = 200 * ms
	w.run(150 * ms)
	if leader.applied+10 < leader.core.log.last().index || leader.settled+100 > leader.applied {
		t.Fatalf("the leader has applied entry %d and settled %d", leader.applied, leader.settled)
	}
	if leader.disk.log.Has(leader.applied) || !leader.disk.log.Has(leader.settled) {
		t.Error("its disk does not end between the two")
	}
	if _, ok := leader.core.DescribeSnapshot(leader.applied); ok {
		t.Error("it may take a snapshot past the end of its log")
	}

	w.load = 0
	if w.run(500 * ms); leader.settled != leader.applied {
		t.Errorf("with no more to apply, it was told of entry %d, and not of %d", leader.settled, leader.applied)
	}
}

func TestALeaderAppliesNothingThatOnlyOneFollowerHasSynced(t *testing.T) {
	w := newWorld(t, 3, 1)
	leader := w.leader()
	leader.syncTime, w.followers()[0].syncTime = time.Hour, time.Hour
	w.run(20 * ms)
	before := leader.applied
	if w.run(200 * ms); leader.applied != before {
		t.Errorf("it went on from entry %d to %d", before, leader.applied)
	}
}

func TestWhatALeaderAppliedAheadSurvivesAPowerCutOfAll(t *testing.T) {
	w := newWorld(t, 3, 1)
	w.snapshotEvery = 20
	w.leader().syncTime = time.Hour
	w.run(200 * ms)
	for _, s := range w.all() {
		s.losePower()
		s.syncTime = ms
	}
	for _, s := range w.all() {
		s.start()
	}
	w.settle() // the world compares the histories
}

func TestALeaderAppliesOnlySoFarAhead(t *testing.T) {
	w := newWorld(t, 3, 1)
	leader := w.leader()
	leader.syncTime, w.entryBytes = time.Hour, maxAhead/64
	w.run(80 * ms)
	if ahead := leader.applied - leader.settled; ahead < 50 || ahead > 64 {
		t.Errorf("it is %d entries ahead", ahead)
	}
}
