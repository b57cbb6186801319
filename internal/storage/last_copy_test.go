package storage

import (
	"bytes"
	"context"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// volume is a bucket whose storage can be swapped for another. It counts the uploads of runs with events, and can spoil the next.
type volume struct {
	mu        sync.Mutex
	mem       *disk.Mem
	uploads   int
	spoilNext bool
}

func (v *volume) swap(mem *disk.Mem) (old *disk.Mem) {
	v.mu.Lock()
	defer v.mu.Unlock()
	old, v.mem = v.mem, mem
	return old
}

func (v *volume) folder() archive.Folder {
	v.mu.Lock()
	defer v.mu.Unlock()
	return archive.Folder{FS: v.mem}
}

func (v *volume) Put(ctx context.Context, name string, data *io.SectionReader) error {
	if err := v.folder().Put(ctx, name, data); err != nil || !objectHasEvents(name) {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.uploads++; v.spoilNext {
		v.spoilNext = false
		return v.mem.Corrupt(name, 10, 1)
	}
	return nil
}

func (v *volume) Get(ctx context.Context, name string, b []byte, offset int64) error {
	return v.folder().Get(ctx, name, b, offset)
}
func (v *volume) List(ctx context.Context) ([]string, error)    { return v.folder().List(ctx) }
func (v *volume) Delete(ctx context.Context, name string) error { return v.folder().Delete(ctx, name) }

func objectHasEvents(name string) bool {
	r, ok := catalog.ParseFile(path.Base(name))
	return ok && r.Events > 0
}

// setWith starts a node for each bucket, with runs that are due for the archive.
func setWith(t *testing.T, h *history, buckets ...archive.Bucket) []*node {
	first := newNode(t, h, newMem(1), withBucket(buckets[0]))
	for i, b := range buckets[1:] {
		first.voter.add(newMem(uint64(i+2)), withBucket(b))
	}
	h.grow(400)
	first.settle()
	_ = first.tryAttach() // the tests of wrong places see to a failure
	return first.nodes
}

func TestARunIsNotUploadedOverItsSoundObject(t *testing.T) {
	t.Parallel()
	bucket := &volume{mem: newMem(9)}
	n := setWith(t, newHistory(1, 40), bucket)[0]
	due := n.countRuns(isDue)
	for _, want := range []int{due, 0, due} { // the ledger has yet to show the commit, for which the node waits one round
		if change, err := n.call().Archive(t.Context(), true); err != nil || len(change.GetAdd()) != want {
			t.Fatalf("a round gave %v, %v", change, err)
		}
	}
	if due == 0 || bucket.uploads != due {
		t.Errorf("%d runs took %d uploads", due, bucket.uploads)
	}
}

func TestANodeReplacesADamagedObjectBeforeItDropsItsCopy(t *testing.T) {
	t.Parallel()
	for _, spoilsUpload := range []bool{false, true} {
		bucket, r := &volume{mem: newMem(9)}, new(record)
		nodes := setWith(t, newHistory(1, 40), bucket, bucket)
		must(t, nodes[0].tryArchive(r, true))
		must(t, bucket.mem.Corrupt(r.runs[0]+".run", 10, 1))
		if bucket.spoilNext = spoilsUpload; spoilsUpload && nodes[1].tryArchive(r, false) == nil {
			t.Error("a spoiled upload passed")
		}
		must(t, nodes[1].tryArchive(r, false))
		nodes[0].node.archive.Forget()
		if checkAll(nodes); nodes[1].countRuns(isDue) > 0 {
			t.Errorf("the node is left with %v", nodes[1].catalog.Runs())
		}
	}
}

func TestNodesThatEachHaveTheirOwnMountPointKeepTheirRuns(t *testing.T) {
	t.Parallel()
	points, r := []*disk.Mem{newMem(7), newMem(8), newMem(9)}, new(record)
	nodes := setWith(t, newHistory(1, 40), archive.Folder{FS: points[0]}, archive.Folder{FS: points[1]}, archive.Folder{FS: points[2]})
	for i, n := range nodes {
		if n.tryArchive(r, true) == nil || len(r.runs) > 0 || len(points[i].Files()) > 0 {
			t.Fatalf("the ledger has %v, and the mount point %v", r.runs, points[i].Files())
		}
	}
	// An earlier release left a copy under each, and committed the name.
	first := nodes[0].runs()[0]
	r.runs = []string{first.Name()}
	data, err := disk.ReadFile(nodes[0].fs, fileOf(first))
	must(t, err)
	for _, point := range points {
		must(t, archive.Folder{FS: point}.Put(t.Context(), first.File(), io.NewSectionReader(bytes.NewReader(data), 0, first.Bytes)))
	}
	for _, n := range nodes {
		if n.tryArchive(r, true) == nil || n.countRuns(isArchived) > 0 {
			t.Errorf("a node has %v, and the problem %q", n.catalog.Runs(), n.problem())
		}
	}
}

func TestALeaderWithNoShareDoesNotEndAnErasure(t *testing.T) {
	t.Parallel()
	share, point, r := archive.Folder{FS: newMem(9), Dir: "c"}, newMem(8), new(record)
	nodes := setWith(t, newHistory(1, 40), share, share, archive.Folder{FS: point, Dir: "c"})
	bare := nodes[2]
	refusesToErase := func() {
		t.Helper()
		if err := bare.tryEndErasure(); err == nil || !strings.Contains(err.Error(), "mounted") {
			t.Errorf("an erasure in a mount point gave %v", err)
		}
	}
	refusesToErase() // the share may hold an upload that was never committed
	must(t, nodes[0].tryArchive(r, true))
	if bare.tryArchive(r, true) == nil || bare.countRuns(isArchived) > 0 || len(point.Files()) > 0 {
		t.Errorf("the node has %v, and its mount point %v", bare.catalog.Runs(), point.Files())
	}
	refusesToErase()
}

func TestAnEmptyBucketIsNeitherTheArchiveNorALoss(t *testing.T) {
	t.Parallel()
	h, bucket, r := newHistory(1, 40), &volume{mem: newMem(9)}, new(record)
	n := setWith(t, h, bucket)[0]
	must(t, n.tryArchive(r, true))
	proper := bucket.swap(newMem(8))
	if states, err := n.objectStates(); err == nil {
		t.Errorf("a survey gave %v", states)
	}
	h.trimAll()
	n.settle()
	n.reclaim(true)
	h.grow(400)
	n.settle()
	if n.tryArchive(r, true) == nil || len(bucket.mem.Files()) > 0 {
		t.Fatalf("the empty bucket was given %v", bucket.mem.Files())
	}
	bucket.swap(proper)
	must(t, n.tryArchive(r, true))
	n.check()
}

func TestABucketThatHasLostEveryRunIsKnownByItsClaim(t *testing.T) {
	t.Parallel()
	h, bucket, r := newHistory(1, 40), &volume{mem: newMem(9)}, new(record)
	n := setWith(t, h, bucket)[0]
	must(t, n.tryArchive(r, true))
	for _, name := range r.runs {
		must(t, bucket.mem.Remove(name+".run"))
	}
	if states, err := n.objectStates(); err != nil || !slices.Equal(states, slices.Repeat([]salvage.ObjectState{salvage.ObjectMissing}, len(r.runs))) {
		t.Errorf("a survey gave %v, %v", states, err)
	}
	h.trimAll()
	n.settle()
	n.reclaim(true)
	h.grow(400)
	n.settle()
	if must(t, n.tryArchive(r, true)); n.countRuns(isDue) > 0 {
		t.Errorf("the node is left with %v", n.catalog.Runs())
	}
	n.check()
}

func TestAPeersIndexReplacesNoEventsWhileItsObjectIsLost(t *testing.T) {
	t.Parallel()
	h, objects, r := newHistory(1, 40), newMem(9), new(record)
	nodes := three(t, h, withBucket(archive.Folder{FS: objects}))
	away := nodes[2]
	for len(away.runs()) == 0 {
		h.grow(5)
		away.seal()
	}
	own := away.runs()[0]
	away.shut()
	h.grow(400)
	nodes[0].settle()
	must(t, nodes[0].tryArchive(r, true))
	must(t, nodes[1].tryArchive(r, false))
	index := nodes[0].runs()[0]
	must(t, objects.Rename(index.Name()+".run", "away"))

	away.open()
	away.until("it has tried to copy the index", func() bool {
		away.mu.Lock()
		defer away.mu.Unlock()
		for task := range away.resting {
			if task.Run == index {
				return true
			}
		}
		return false
	})
	if !away.catalog.Has(own) {
		t.Fatalf("the last copy of %s is gone: the node has %v", own.Name(), away.catalog.Runs())
	}
	must(t, objects.Rename("away", index.Name()+".run"))
	away.apply()
	away.check()
}

func TestANodeIsNotCompleteUntilItHasOpenedItsObjects(t *testing.T) {
	t.Parallel()
	share, own, r := newMem(9), &volume{mem: newMem(8)}, new(record)
	old := setWith(t, newHistory(1, 40), archive.Folder{FS: share})[0]
	must(t, old.tryArchive(r, true))
	n := old.voter.add(newMem(2), withBucket(own))
	n.until("it has the indexes", func() bool { return n.runs().Reach(catalog.Origin) >= n.sealed })
	if complete := n.report().GetComplete(); complete >= n.sealed {
		t.Fatalf("a node with another archive is complete through %d", complete)
	}
	n.until("it has copied all that its peer's disk has", func() bool { return n.report().GetCopied() >= n.sealed })
	n.until("it says why", func() bool { return strings.Contains(n.problem(), "archived history") })
	own.swap(share)
	n.until("it is complete", func() bool { return n.tryArchive(r, false) == nil && n.report().GetComplete() >= n.sealed })
}

func TestALostObjectIsReportedAgainAfterARestart(t *testing.T) {
	t.Parallel()
	objects, r := newMem(9), new(record)
	n := setWith(t, newHistory(1, 40), archive.Folder{FS: objects})[0]
	must(t, n.tryArchive(r, true))
	must(t, objects.Remove(r.runs[1]+".run"))
	n.shut()
	n.open()
	n.until("the loss is reported", func() bool { return strings.Contains(n.problem(), r.runs[1]) })
}

func TestAProbeThatIsLeftOverIsCollected(t *testing.T) {
	t.Parallel()
	h, objects, r := newHistory(1, 40), newMem(9), new(record)
	n := setWith(t, h, archive.Folder{FS: objects})[0]
	name := n.archiver.ObjectName(run.Info{Extent: run.Extent{Through: catalog.Origin, AfterDigest: 1, Digest: 3}, Bytes: 100})
	must(t, disk.Replace(objects, name, func(io.Writer) error { return nil }))
	if must(t, n.tryArchive(r, true)); !slices.Contains(objects.Files(), name) {
		t.Fatal("a probe was deleted while it may have been in use")
	}
	n.mu.Lock()
	n.serviceMilli += 2 * time.Hour.Milliseconds()
	n.mu.Unlock()
	if _, err := n.archiver.Round(t.Context(), true); err != nil || slices.Contains(objects.Files(), name) {
		t.Errorf("the probe is still there (%v)", err)
	}
}

func TestTheBackgroundCheckFindsADamagedBlockInTheArchive(t *testing.T) {
	t.Parallel()
	h, objects, r := newHistory(7, 40), newMem(9), new(record)
	options := withBucket(archive.Folder{FS: objects})
	options.ScrubPause = time.Millisecond
	n := newNode(t, h, newMem(1), options)
	h.grow(400)
	n.settle()
	must(t, n.tryArchive(r, true))
	must(t, objects.Corrupt(r.runs[1]+".run", 10, 1))
	eventually(t, "the damage is reported", func() bool { return strings.Contains(n.problem(), r.runs[1]) })
}

// A server that is left alone would take that folder for the operator's word that this is the right disk.
func TestAFailedClaimLeavesNoFolderUnderAMountPoint(t *testing.T) {
	t.Parallel()
	point := t.TempDir()
	n := setWith(t, newHistory(1, 40), archive.Folder{FS: disk.Dir(point), Dir: "c"}, archive.Folder{FS: newMem(9), Dir: "c"})[0]
	if n.tryArchive(new(record), true) == nil {
		t.Error("a run was archived under a mount point")
	}
	if left, err := os.ReadDir(point); err != nil || len(left) > 0 {
		t.Errorf("the mount point has %v, %v", left, err)
	}
}
