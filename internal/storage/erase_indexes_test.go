package storage

import (
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// lagging returns a follower that has ended an erasure on its disk, and has the indexes from before that.
func (p *patchable) lagging(fs disk.FS) *node {
	follower := newNode(p.t, p.history, fs, p.options)
	follower.commit(p.places.GetPlaces()...)
	follower.settle()
	must(p.t, follower.tryArchive(p.record, false))
	e := p.voter.erasure
	follower.voter.erasure = &pb.ErasureState{Index: e.Index, Cut: e.Cut, Sealed: e.Cut}
	follower.eraseDisk()
	if follower.dirtyRuns() == 0 {
		p.t.Fatal("the follower has no old index")
	}
	follower.voter.erasure = &pb.ErasureState{Index: e.Index, Cut: e.Cut, Disks: e.Index, Archive: e.Index}
	return follower
}

func (n *node) eraseIndexes() {
	n.until("the indexes are erased", func() bool {
		n.eraseOnce(false)
		return n.report().GetIndexesErased() == n.voter.erasure.GetIndex()
	})
}

func TestAnErasureEndsOnceANodeIsRidOfItsOldIndexesAndSpares(t *testing.T) {
	t.Parallel()
	p, mem := newPatchable(t, newMem(1), archive.Folder{FS: newMem(9)}, 2, 100), newMem(2)
	p.reachArchive()
	recycler, err := disk.Recycle(mem, catalog.Dir)
	must(t, err)
	follower := p.lagging(recycler)
	before := slices.Clone(p.record.runs)
	p.finish()
	follower.archived = p.record.runs
	for range 3 {
		follower.poll()
		follower.eraseOnce(false)
	}
	if follower.report().GetIndexesErased() != 0 {
		t.Fatalf("it reports the end with the indexes of %v", before)
	}
	must(t, follower.tryArchive(p.record, false))
	must(t, disk.Replace(mem, disk.SpareDir+"/7", func(io.Writer) error { return nil })) // as a large index becomes
	follower.eraseIndexes()
	if spares := slices.ContainsFunc(mem.Files(), func(name string) bool { return strings.HasPrefix(name, disk.SpareDir+"/") }); spares || follower.dirtyRuns() > 0 {
		t.Errorf("it still has %v", mem.Files())
	}
	follower.shut()
	follower.open()
	if follower.apply(); follower.report().GetIndexesErased() == 0 {
		t.Error("a restart has made it forget the end")
	}
	follower.check()
}

func TestAFollowerErasesTheIndexOfAnObjectThatNothingHasReplaced(t *testing.T) {
	t.Parallel()
	bucket := &hooked{Bucket: archive.Folder{FS: newMem(9)}}
	p := newPatchable(t, newMem(1), bucket, 1, 100)
	p.history.trimAll()
	bucket.before = func(string) error { return fs.ErrPermission }
	p.reachArchiveWith(func(error) {})
	follower := p.lagging(newMem(2))
	p.finish()
	if follower.eraseIndexes(); follower.dirtyRuns() > 0 {
		t.Errorf("it still has %v", follower.runs())
	}
	must(t, follower.tryArchive(p.record, false))
}

func TestAnErasureDeletesAnIndexThatWasSetAsideAfterTheDisksStep(t *testing.T) {
	t.Parallel()
	p := newPatchable(t, newMem(1), archive.Folder{FS: newMem(9)}, 2, 100)
	p.reachArchive()
	follower := p.lagging(newMem(2))
	index := follower.runs()[0]
	held, err := disk.ReadFile(follower.fs, path.Join(catalog.Dir, index.File()))
	must(t, err)
	index.Digest++ // as that of a lost history
	must(t, follower.fs.MkdirAll(catalog.AbandonedDir))
	must(t, disk.WriteFile(follower.fs, path.Join(catalog.AbandonedDir, index.File()), held))
	p.finish()
	follower.archived = p.record.runs
	follower.poll()
	must(t, follower.tryArchive(p.record, false))
	if follower.eraseIndexes(); !index.Archived || len(follower.setAside()) > 0 {
		t.Errorf("of %v, the erasure has left %v", index, follower.setAside())
	}
}
