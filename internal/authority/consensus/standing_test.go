package consensus

import (
	"testing"
	"time"
)

func TestServerThatWasRemovedWhileAwayLearnsItForGood(t *testing.T) {
	w := newWorld(t, 3, 1)
	gone := w.followers()[0]
	w.discharge(gone)
	w.run(10 * ms)
	gone.start()
	w.until("it knows", gone.core.outdated)
	w.run(10 * ms)
	w.blackout()
	if gone.start(); !gone.core.outdated() {
		t.Error("a reboot made it forget its removal")
	}
}

func TestServerThatHasLostWritesIsOutdatedUnlessNobodyKnowsBetter(t *testing.T) {
	w := newWorld(t, 3, 2)
	old := w.images()
	w.run(100 * ms)
	each(w.all(), (*server).kill)
	w.run(10 * ms)
	first := w.servers[1]
	each(w.all(), old)
	first.start()
	if w.run(time.Second); !first.core.outdated() {
		t.Error("it answers alone")
	}
	w.servers[2].start()
	if w.run(time.Second); first.core.outdated() {
		t.Error("nobody is left to take a vouch")
	}
}

func TestLeaderKnowsWhoWasAMember(t *testing.T) {
	w := newWorld(t, 3, 3)
	w.snapshotEvery = 100
	w.must(w.add(member(4))) // it never runs
	w.must(w.remove(4))
	w.until("the log has forgotten it", func() bool { return len(w.leader().core.log.memberships) == 1 })
	w.blackout()
	each(w.all(), (*server).start)
	w.settle()
	for id, want := range map[uint64]bool{0: false, 1: true, 4: true, 5: false, removalOf(4): false} {
		if got := w.leader().core.wasMember(id); got != want {
			t.Errorf("server %d: %v", id, got)
		}
	}
}
