package consensus

import (
	"testing"
	"time"
)

func TestLaggingFollowerCatchesUpFromDisk(t *testing.T) {
	w := newWorld(t, 3, 1)
	leader, s := w.leader(), w.followers()[0]
	s.kill()
	w.run(2 * time.Second)
	if l := &leader.core.log; l.weightAfter(l.cold) > w.limits.TailBytes+1000 {
		t.Errorf("%d bytes stay in memory", l.weightAfter(l.cold))
	}
	s.start()
	w.settle()
	if s.core.snapshot.index != 1 {
		t.Error("it needed a snapshot")
	}
}

func TestLogIsTruncatedWhileAMemberIsAway(t *testing.T) {
	w := newWorld(t, 3, 2)
	w.snapshotEvery = 100
	s := w.followers()[0]
	s.kill()
	w.run(3 * time.Second)
	if l := &w.leader().core.log; l.weightAfter(0) > 2*w.limits.KeepBytes {
		t.Errorf("the log weighs %d", l.weightAfter(0))
	}
	s.start()
	w.settle()
}

// The copy takes longer than the log is usually kept.
func TestSlowCopyUnderLoadEnds(t *testing.T) {
	w := newWorld(t, 3, 3)
	w.snapshotEvery = 100
	s := w.followers()[0]
	s.kill()
	s.wipe()
	s.fetchTime = time.Second
	s.start()
	w.run(500 * ms)
	s.expectProblem("copying a snapshot")
	w.settle()
}

func TestDamagedEntryIsRepaired(t *testing.T) {
	for _, snapshotEvery := range []uint64{0, 100} { // with snapshots, the peers drop the entry meanwhile
		w := newWorld(t, 3, 4)
		s := w.followers()[0]
		w.run(300 * ms)
		s.kill()
		s.damageEntry(s.applied - 50)
		w.snapshotEvery = snapshotEvery
		w.run(2 * time.Second)
		if s.start(); s.core.sure() {
			t.Error("a damaged server is sure")
		}
		s.expectProblem("damaged")
		w.settle()
		s.kill()
		if s.start(); len(s.disk.Damage()) > 0 {
			t.Errorf("still damaged: %v", s.disk.Damage())
		}
	}
}

func TestDamageFoundWhileRunningIsRepaired(t *testing.T) {
	w := newWorld(t, 3, 5)
	leader, s := w.leader(), w.followers()[0]
	s.kill()
	w.run(500 * ms)
	leader.damageEntry(s.applied + 50)
	s.start()
	w.settle()
}

// Only B has the last committed entries, and only C has B's damaged one.
func TestFreshestServerIsRepairedWithNoLeader(t *testing.T) {
	w := newWorld(t, 3, 6)
	a, b, c := w.leader(), w.followers()[0], w.followers()[1]
	w.run(200 * ms)
	c.cut = true
	w.run(200 * ms)
	for _, s := range w.all() {
		s.losePower()
	}
	c.cut = false
	a.wipe()
	b.damageEntry(c.applied - 50)
	for _, s := range w.all() {
		s.start()
	}
	w.settle()
}

func TestDamagedEntryThatNobodyElseHad(t *testing.T) {
	for _, size := range []int{2, 3, 5} {
		testDamagedEntryThatNobodyElseHad(newWorld(t, size, 7))
	}
}

func testDamagedEntryThatNobodyElseHad(w *world) {
	leader := w.leader()
	leader.cut = true
	w.run(100 * ms)
	index := leader.core.writer.synced - 20
	for _, s := range w.all() {
		s.losePower()
	}
	leader.cut = false
	leader.damageEntry(index)
	for _, s := range w.all() {
		s.start()
	}
	w.settle()
}

func TestCommittedEntryIsNeverSkipped(t *testing.T) {
	w := newWorld(t, 3, 8)
	a, b, c := w.leader(), w.followers()[0], w.followers()[1]
	c.cut = true
	w.run(200 * ms)
	a.kill()
	b.kill()
	b.damageEntry(b.applied - 50)
	b.start()
	c.cut = false
	w.expectNoLeader(3 * time.Second)
	if b.expectProblem("waits for a server that has them"); b.core.Vouch() == nil {
		t.Error("a vouch was taken for a damaged disk")
	}
	a.start()
	w.settle()
}

func TestDamagedSnapshotIsReplaced(t *testing.T) {
	for name, prepare := range map[string]func(w *world, s *server){
		"by the same":     func(*world, *server) {},
		"by a newer one":  func(w *world, _ *server) { w.leader().takeSnapshot(); w.followers()[1].takeSnapshot() },
		"by an older one": func(w *world, s *server) { s.takeSnapshot(); w.run(500 * ms) },
		"with no leader":  func(w *world, _ *server) { w.leader().kill() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 9)
			w.run(200 * ms)
			s := w.followers()[0]
			prepare(w, s)
			s.kill()
			s.damageSnapshot()
			s.start()
			s.expectProblem("damaged")
			w.run(10 * ms)
			w.settle()
		})
	}
}
