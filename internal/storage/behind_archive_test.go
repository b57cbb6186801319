package storage

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/storage/archive"
)

func TestASlowArchiveSlowsWritersAndOneThatIsDownDoesNot(t *testing.T) {
	t.Parallel()
	fs, bucket := crowdedFS{newMem(1), new(atomic.Uint64)}, &faultyBucket{Bucket: archive.Folder{FS: newMem(9), Dir: "cluster"}}
	fs.free.Store(1 << 40)
	n := newNode(t, newHistory(1, 1), fs, Options{FanIn: 2, Bucket: bucket})
	n.addWindows(2, 1000)
	must(t, n.tryAttach())
	n.settle()
	n.later += time.Second
	var archived record
	must(t, n.tryArchive(&archived, true))

	// The archive has taken one run, and more fall due.
	n.addWindows(8, 100_000)
	n.settle()
	if n.noteLateness(); n.archivingIsLate() {
		t.Fatal("archiving is late at once")
	}
	n.later += time.Hour
	n.until("archiving is late", n.archivingIsLate)
	if n.upkeepIsLate() || n.report().GetMergeBacklog() > 0 {
		t.Fatal("it hurries all upkeep or slows writers, though the disk has room")
	}
	fs.free.Store(700_000)
	n.noteLateness()
	fs.free.Store(200_000)
	n.until("it slows writers, and says why", func() bool {
		r := n.report()
		return r.GetMergeBacklog() > 100 && strings.Contains(r.GetProblem(), "faster archive")
	})

	bucket.fault.Store("down")
	if n.tryArchive(&archived, true) == nil {
		t.Fatal("the archive took a run")
	}
	n.until("it slows nobody", func() bool { return n.report().GetMergeBacklog() == 0 })
	bucket.fault.Store("")
	fs.free.Store(1 << 40)
	n.until("all is archived", func() bool {
		return n.tryArchive(&archived, true) == nil && !n.archivingIsLate() && n.report().GetProblem() == ""
	})
	n.check()
}
