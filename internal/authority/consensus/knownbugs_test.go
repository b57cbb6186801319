package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

// elects reports whether there is a leader within three seconds.
func (w *world) elects() bool {
	for end := w.now + 3*time.Second; w.now < end && w.leader() == nil; {
		w.step()
	}
	return w.leader() != nil
}

func TestKnownBugOneLostDiskAndARebootNeedARecovery(t *testing.T) {
	elects := func(aloneHasAnEntry bool) bool {
		w := newWorld(t, 3, 22)
		leader, emptied, third := w.leader(), w.followers()[0], w.followers()[1]
		w.load = 0
		w.run(100 * ms)
		third.losePower()
		committed := w.committed
		if aloneHasAnEntry {
			leader.syncTime, w.load = time.Hour, 1
			w.step()
			w.load = 0
			w.run(20 * ms)
		}
		if w.committed != committed {
			t.Fatal("the entry was committed")
		}
		leader.losePower()
		emptied.kill()
		w.run(10 * ms)
		emptied.wipe()
		leader.syncTime = ms
		each(w.all(), (*server).start)
		if w.elects() {
			return true
		}
		leader.expectProblem(fmt.Sprint("entry ", committed+1))
		return false
	}
	if !elects(false) {
		t.Fatal("there is no leader even without that entry")
	}
	knownbug.Expect(t, !elects(true), "the servers wait for an entry that was never committed")
}

func TestKnownBugVersion3ElectsNoLeaderBesideAnEmptyLog(t *testing.T) {
	elects := func(emptyLogs int) bool {
		w := foundWorld(t, 3, 33)
		w.upgrading = true
		each(w.all(), (*server).kill, (*server).start)
		w.settle()
		w.endAtASnapshot(w.all()[:emptyLogs]...)
		w.upgrading = false
		each(w.all(), (*server).kill)
		each(w.all()[:2], (*server).start)
		return w.elects()
	}
	if !elects(0) {
		t.Fatal("there is no leader even though both logs have entries")
	}
	knownbug.Expect(t, !elects(1), "two sound servers of three elect no leader")
}
