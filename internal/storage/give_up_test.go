package storage

import (
	"io"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// bringBack copies runs' files from an earlier image of a disk.
func bringBack(t *testing.T, from *disk.Mem, to disk.FS, runs ...catalog.Run) {
	for _, r := range runs {
		file, err := disk.ReadFile(from, fileOf(r))
		must(t, err)
		must(t, disk.Replace(to, fileOf(r), func(w io.Writer) error { _, err := w.Write(file); return err }))
	}
}

func TestANodeThatDiesWithARunAndItsIndexKeepsTheRun(t *testing.T) {
	t.Parallel()
	objects, r := newMem(9), new(record)
	n := setWith(t, newHistory(1, 40), archive.Folder{FS: objects})[0]
	before, whole := n.fs.(*disk.Mem).Clone(), n.runs()[0]
	must(t, n.tryArchive(r, true))
	n.shut()
	bringBack(t, before, n.fs, whole)
	must(t, objects.Corrupt(n.archiver.ObjectName(whole.Info), 0, 1))
	n.open()
	n.apply()
	must(t, n.tryArchive(r, true))
	if n.check(); n.countRuns(isDue) > 0 {
		t.Errorf("the node has %v", n.catalog.Runs())
	}
}

func TestARunWhoseIndexIsDamagedInAnotherPlaceOnEachNodeIsRepaired(t *testing.T) {
	t.Parallel()
	h := newHistory(3, 400)
	h.grow(2000)
	nodes := three(t, h, small)
	nodes[0].settle()
	r := slices.MaxFunc(nodes[0].runs(), func(a, b catalog.Run) int { return int(a.Bytes - b.Bytes) })
	handle, err := nodes[0].catalog.Hold(r)
	must(t, err)
	page, footer, top := handle.IndexOffset(), r.Bytes-1, r.Bytes-120
	handle.Release()
	for _, n := range nodes {
		n.shut()
	}
	for i, offsets := range [][]int64{{page, footer}, {top, footer, 0}, {page, top}} {
		for _, offset := range offsets {
			must(t, nodes[i].fs.(*disk.Mem).Corrupt(fileOf(r), offset, 1))
		}
		nodes[i].open()
	}
	nodes[0].apply()
	for _, n := range nodes {
		n.repairer.Suspect(&run.Error{Run: r.Info})
	}
	for _, n := range nodes {
		n.until("the run is repaired", n.sound)
		n.check()
	}
}

func TestANodeThatComesBackWithLostRunsTakesTheirStandIn(t *testing.T) {
	t.Parallel()
	h := newHistory(3, 40)
	nodes := three(t, h, small)
	back := nodes[0]
	for len(back.runs()) < 2 {
		h.grow(5)
		back.seal()
	}
	lost := back.runs().Joined(topLevel)
	back.shut()
	h.trimAll()
	for _, n := range nodes[1:] {
		n.apply()
		must(t, n.node.StandIn(t.Context(), 0, salvage.Holding{Extent: lost}))
	}
	back.open()
	back.seal()
	back.until("it has the stand-in", func() bool {
		must(t, back.tidy(Trims{}, JobMergeWindows))
		return back.runs()[0].Extent == lost
	})
}

func TestAnIndexWhoseObjectHasBeenReplacedShowsNoLoss(t *testing.T) {
	t.Parallel()
	h, bucket, r := newHistory(1, 40), archive.Folder{FS: newMem(9)}, new(record)
	nodes := setWith(t, h, bucket, bucket)
	leader, behind := nodes[0], nodes[1]
	must(t, leader.tryArchive(r, true))
	must(t, behind.tryArchive(r, false))
	h.trimSome()
	leader.settle()
	leader.reclaim(true)
	must(t, leader.tryArchive(r, true))
	if slices.Equal(leader.runs(), behind.runs()) {
		t.Fatal("no object was replaced")
	}
	if states, err := behind.objectStates(); err != nil || slices.Contains(states, salvage.ObjectMissing) {
		t.Errorf("a survey gave %v, %v", states, err)
	}
}

func TestWhatIsSavedOfAnArchivesOnlyObjectsIsUploaded(t *testing.T) {
	t.Parallel()
	h, bucket, r := newHistory(1, 40), &volume{mem: newMem(9)}, new(record)
	n := setWith(t, h, bucket)[0]
	must(t, n.tryArchive(r, true))
	h.trimSome()
	n.settle()
	n.reclaim(true)
	for _, name := range r.runs {
		must(t, bucket.mem.Remove(name+".run"))
	}
	proper := bucket.swap(newMem(8))
	if n.tryArchive(r, true) == nil || len(bucket.mem.Files()) > 0 {
		t.Fatalf("a bucket with no marker was given %v", bucket.mem.Files())
	}
	bucket.swap(proper)
	if err := n.tryArchive(r, true); n.countRuns(isDue) > 0 {
		t.Errorf("the node is left with %v: %v", n.catalog.Runs(), err)
	}
}
