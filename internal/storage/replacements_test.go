package storage

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func (h *history) addNoise(id wire.ShardID, size int) {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	h.bundle(1, func() (wire.ShardID, [][]byte) { return id, [][]byte{data} })
}

// addRun adds a run of archiver.Level, in which each stream has one event of the given size.
func (n *node) addRun(sizes ...int) {
	h := n.history
	h.windowWeight = 1 << 30
	for id, size := range sizes {
		if size > 0 {
			h.addNoise(wire.ShardID(id), size)
		}
	}
	for range n.cfg.FanIn {
		h.add(entry{}, 0)
		h.cut()
	}
	n.settle()
}

// archivedOnACrowdedDisk returns a node with three archived runs, each of which has streams of these sizes.
func archivedOnACrowdedDisk(t *testing.T, sizes ...int) (*node, *record, *atomic.Uint64) {
	fs, r := crowdedFS{newMem(1), new(atomic.Uint64)}, new(record)
	fs.free.Store(1 << 40)
	n := newNode(t, newHistory(1, len(sizes)), fs, withBucket(archive.Folder{FS: newMem(9)}))
	for range 3 {
		n.addRun(sizes...)
	}
	must(t, n.tryArchive(r, true))
	if got := n.countRuns(isArchived); got != 3 {
		t.Fatalf("%d runs are archived", got)
	}
	return n, r, fs.free
}

func TestRewritesOfArchivedRunsKeepPaceWithUploads(t *testing.T) {
	t.Parallel()
	for _, erases := range []bool{false, true} {
		n, r, free := archivedOnACrowdedDisk(t, 1_500_000, 700_000, 700_000)
		n.history.trim(0, 1<<40)
		n.settle()
		trims := Trims{First: n.history.first, Lead: true}
		if erases {
			n.addRun()
			must(t, n.tryArchive(r, true))
			n.voter.erasure = &pb.ErasureState{Index: n.history.last() - 1}
			trims.Erase = n.voter.erasure.GetIndex()
			n.poll()
		}
		round := func() error {
			if erases {
				return n.tidy(trims, JobErase)
			}
			return n.tryReclaim(true)
		}
		free.Store(Reserve + 1<<20)
		if err := round(); err == nil || n.countRuns(isDue) > 0 {
			t.Fatalf("with no room beside the reserve, a round gave %v, and the runs are %v", err, n.runs())
		}
		free.Store(Reserve + 100<<20)
		for range 3 {
			must(t, round())
			must(t, round())
			if got := n.countRuns(isDue); got != 1 {
				t.Fatalf("%d rewritten runs wait for their uploads", got)
			}
			must(t, n.tryArchive(r, true))
		}
		if n.check(); n.report().GetRunEvents() != 6 {
			t.Errorf("the runs are %v", n.runs())
		}
	}
}

func TestAShortDiskFetchesNoArchivedRunThatIsMostlyKept(t *testing.T) {
	t.Parallel()
	n, _, free := archivedOnACrowdedDisk(t, 10_000, 70_000)
	n.history.trim(0, 1<<40)
	n.settle()
	free.Store(mergeReserve - 1)
	if n.reclaim(true); n.countRuns(isDue) > 0 {
		t.Errorf("the runs are %v", n.runs())
	}
}

// nearlyFull takes only small objects once it is full.
type nearlyFull struct {
	archive.Bucket
	full atomic.Bool
}

func (b *nearlyFull) Put(ctx context.Context, name string, data *io.SectionReader) error {
	if b.full.Load() && data.Size() > 5000 {
		return syscall.ENOSPC
	}
	return b.Bucket.Put(ctx, name, data)
}

func TestTrimsFreeAFullArchive(t *testing.T) {
	t.Parallel()
	bucket, r := &nearlyFull{Bucket: archive.Folder{FS: newMem(9)}}, new(record)
	n := newNode(t, newHistory(1, 2), newMem(1), withBucket(bucket))
	n.addRun(50_000, 10_000) // its replacement does not fit
	n.addRun(50_000)
	must(t, n.tryArchive(r, true))
	old := slices.Clone(n.runs())
	bucket.full.Store(true)
	n.addRun(0, 50_000)
	n.history.trim(0, 1<<40)
	n.settle()
	n.reclaim(true)
	for range 4 {
		if n.tryArchive(r, true) == nil {
			t.Fatal("the failed uploads are not reported")
		}
	}
	names, err := bucket.List(t.Context())
	must(t, err)
	has := func(r catalog.Run) bool { return slices.Contains(names, n.archiver.ObjectName(r.Info)) }
	if n.check(); !has(old[0]) || has(old[1]) {
		t.Errorf("of %v, the archive has %v", old, names)
	}
}

// bucketOfSize refuses an object that would take it past its limit.
type bucketOfSize struct {
	archive.Folder
	limit atomic.Int64
}

func (b *bucketOfSize) used(ctx context.Context) (total int64) {
	names, _ := b.List(ctx)
	for _, name := range names {
		data, _ := disk.ReadFile(b.FS, name)
		total += int64(len(data))
	}
	return total
}

func (b *bucketOfSize) Put(ctx context.Context, name string, data *io.SectionReader) error {
	if limit := b.limit.Load(); limit > 0 && b.used(ctx)+data.Size() > limit {
		return syscall.ENOSPC
	}
	return b.Folder.Put(ctx, name, data)
}

func TestTrimsFreeAFullArchiveWhenTheDiskIsFullToo(t *testing.T) {
	t.Parallel()
	fs, bucket, r := crowdedFS{newMem(1), new(atomic.Uint64)}, &bucketOfSize{Folder: archive.Folder{FS: newMem(9)}}, new(record)
	fs.free.Store(1 << 40)
	n := newNode(t, newHistory(1, 6), fs, withBucket(bucket))
	n.addRun(1_500_000, 1_500_000, 1_500_000, 700_000, 700_000)
	must(t, n.tryArchive(r, true))
	bucket.limit.Store(bucket.used(t.Context()) + 2_000_000)
	n.addRun(0, 0, 0, 700_000, 700_000, 1_500_000)
	if n.tryArchive(r, true) == nil {
		t.Fatal("the archive is not full")
	}
	fs.free.Store(Reserve)
	for id := range wire.ShardID(3) {
		n.history.trim(id, 1<<40)
	}
	n.settle()
	must(t, n.tryReclaim(true))
	_ = n.tryArchive(r, true) // the round that deletes the old object begins with an upload that fails
	must(t, n.tryArchive(r, true))
	if n.check(); n.countRuns(isArchived) != 2 {
		t.Errorf("the runs are %v", n.runs())
	}
}

func TestWhatAKilledUploadLeftDoesNotKeepTheArchiveFull(t *testing.T) {
	t.Parallel()
	bucket, r := &bucketOfSize{Folder: archive.Folder{FS: newMem(9)}}, new(record)
	n := newNode(t, newHistory(1, 1), newMem(1), withBucket(bucket))
	n.addRun(50_000)
	must(t, n.tryArchive(r, true))
	n.addRun(50_000)
	put := func(name string) {
		must(t, bucket.Put(t.Context(), name, io.NewSectionReader(bytes.NewReader(make([]byte, 40_000)), 0, 40_000)))
	}
	ofLostHistory := n.runs()[1].Info
	ofLostHistory.Digest++
	foreign := n.archiver.ObjectName(ofLostHistory) + ".copy"
	put(foreign)
	bucket.limit.Store(bucket.used(t.Context()) + 60_000)
	put(n.archiver.ObjectName(n.runs()[1].Info) + ".RANDOM.tmp")
	n.mu.Lock()
	n.serviceMilli += time.Minute.Milliseconds()
	n.mu.Unlock()
	if _, err := n.archiver.Round(t.Context(), true); err == nil {
		t.Fatal("the archive is not full")
	}
	must(t, n.tryArchive(r, true))
	names, err := bucket.List(t.Context())
	if n.check(); err != nil || n.countRuns(isArchived) != 2 || !slices.Contains(names, foreign) {
		t.Errorf("the runs are %v, and the archive has %v (%v)", n.runs(), names, err)
	}
}
