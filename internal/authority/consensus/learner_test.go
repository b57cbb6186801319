package consensus

import (
	"testing"
	"time"
)

func TestLoneServerCutsItsLogBesideALearnerThatNeverStarts(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.snapshotEvery = 100
	w.must(w.add(member(w.newServer().id)))
	s, added := w.leader(), w.committed
	s.core.snapshot.short = true
	w.run(2 * time.Second)
	if s.core.snapshot.index <= added || s.disk.log.Has(added) {
		t.Errorf("the log has entry %d, and the snapshot reaches %d", added, s.core.snapshot.index)
	}
}
