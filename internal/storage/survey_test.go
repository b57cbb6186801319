package storage

import (
	"sync"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func hasEvents(r catalog.Run) bool { return r.Events > 0 }

// An archived run has the name of the local one that it replaces.
func TestARunThatIsArchivedDuringASweepStillLosesItsTrimmedEvents(t *testing.T) {
	t.Parallel()
	bucket := archive.Folder{FS: disk.Dir(t.TempDir()), Dir: "test"}
	h, r := newHistory(1, 40), new(record)
	n := newNode(t, h, newMem(1), withBucket(bucket))
	h.grow(800)
	n.settle()
	h.trimAll()
	archiveAll := sync.OnceFunc(func() { must(t, n.tryArchive(r, true)) })
	trims := Trims{Last: 1, Lead: true, First: func(id wire.ShardID) wire.Seq {
		archiveAll()
		return h.first(id)
	}}
	for range 2 {
		must(t, n.reclaimOnce(trims))
	}
	if len(r.runs) < 2 || n.countRuns(hasEvents) > 0 {
		t.Errorf("the ledger has %v, and the node %v", r.runs, n.catalog.Runs())
	}
}

func TestASweepDuringWhichTrimsWereHeldBackIsRepeated(t *testing.T) {
	t.Parallel()
	h := newHistory(1, 40)
	n := newNode(t, h, newMem(1), small)
	h.grow(200)
	n.settle()
	h.trimAll()
	must(t, n.reclaimOnce(Trims{Last: 1, First: func(wire.ShardID) wire.Seq { return 0 }}))
	n.mustHave(hasEvents)
	must(t, n.reclaimOnce(Trims{Last: 1, First: h.first}))
	if n.countRuns(hasEvents) > 0 {
		t.Errorf("the node has %v", n.catalog.Runs())
	}
}

func (n *node) reclaimOnce(trims Trims) error {
	return n.set.tidy(n.t.Context(), n.history.at(n.sealed), JobReclaim, trims)
}

func (n *node) mustHave(match func(catalog.Run) bool) {
	n.t.Helper()
	if n.countRuns(match) == 0 {
		n.t.Fatalf("the node has only %v", n.catalog.Runs())
	}
}
