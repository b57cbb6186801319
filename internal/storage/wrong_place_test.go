package storage

import (
	"context"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// hooked is a bucket that calls before ahead of each upload, which fails if that does.
type hooked struct {
	archive.Bucket
	before func(name string) error
}

func (h *hooked) Put(ctx context.Context, name string, data *io.SectionReader) error {
	if h.before != nil {
		if err := h.before(name); err != nil {
			return err
		}
	}
	return h.Bucket.Put(ctx, name, data)
}

func TestAnUploadThatLandsInAnEmptyBucketCountsForNothing(t *testing.T) {
	t.Parallel()
	h, proper, empty, r := newHistory(1, 40), newMem(9), newMem(8), new(record)
	store := &volume{mem: proper}
	bucket := &hooked{Bucket: store}
	n := setWith(t, h, bucket)[0]
	must(t, n.tryArchive(r, true))
	keepsItsRuns := func() {
		t.Helper()
		before := slices.Clone(r.runs)
		if err := n.tryArchive(r, true); err == nil || !slices.Equal(r.runs, before) || n.countRuns(isDue) == 0 {
			t.Fatalf("the ledger went from %v to %v (%v)", before, r.runs, err)
		}
	}
	h.grow(400)
	n.settle()
	bucket.before = func(string) error { store.swap(empty); return nil }
	keepsItsRuns()
	bucket.before = nil
	store.swap(proper)
	must(t, n.tryArchive(r, true))

	// The stray copy now has a committed name, and must not pass for a sign, even to a new process.
	store.swap(empty)
	n.shut()
	n.open()
	h.grow(400)
	n.settle()
	keepsItsRuns()
	store.swap(proper)
	must(t, n.tryArchive(r, true))
	n.check()
}

// unmounting is a share that gives way to its mount point as the first upload begins, after a run's object has been looked for.
type unmounting struct {
	share, point disk.FS
	sought, gone atomic.Bool
}

func (u *unmounting) now() disk.FS {
	if u.gone.Load() {
		return u.point
	}
	return u.share
}

func (u *unmounting) Open(name string) (disk.File, error) {
	file, err := u.now().Open(name)
	if err != nil {
		u.sought.Store(true)
	}
	return file, err
}

func (u *unmounting) List(dir string) ([]string, error) {
	if dir == "." && u.sought.Load() {
		u.gone.Store(true)
	}
	return u.now().List(dir)
}

func (u *unmounting) Create(name string) (disk.File, error) { return u.now().Create(name) }
func (u *unmounting) Remove(name string) error              { return u.now().Remove(name) }
func (u *unmounting) Rename(from, to string) error          { return u.now().Rename(from, to) }
func (u *unmounting) MkdirAll(dir string) error             { return u.now().MkdirAll(dir) }
func (u *unmounting) SyncDir(dir string) error              { return u.now().SyncDir(dir) }
func (u *unmounting) Free() (uint64, error)                 { return u.now().Free() }

func TestAnUploadDoesNotMakeTheClustersFolderUnderAMountPoint(t *testing.T) {
	t.Parallel()
	share, point, r := t.TempDir(), t.TempDir(), new(record)
	must(t, os.Mkdir(filepath.Join(share, "c"), 0o700))
	path := &unmounting{share: disk.Dir(share), point: disk.Dir(point)}
	n := setWith(t, newHistory(1, 40), archive.Folder{FS: path, Dir: "c", Local: func() bool { return true }})[0]
	err := n.tryArchive(r, true)
	if left, _ := os.ReadDir(point); err == nil || len(r.runs) > 0 || len(left) > 0 {
		t.Fatalf("the ledger has %v, and the mount point %v (%v)", r.runs, left, err)
	}
}

func TestAnObjectStaysWhileItsSuccessorIsMissing(t *testing.T) {
	t.Parallel()
	h, objects, r := newHistory(1, 40), newMem(9), new(record)
	n := setWith(t, h, archive.Folder{FS: objects})[0]
	must(t, n.tryArchive(r, true))
	old := n.runs()[0].Info
	successor := old
	successor.Events--
	n.archived = append([]string{successor.Name()}, r.runs[1:]...)
	n.poll()
	_, _ = n.archiver.Round(t.Context(), true) // it fails to fetch the successor's index
	if doomed, _ := n.archiver.Needless(); len(doomed) > 0 || !slices.Contains(objects.Files(), n.archiver.ObjectName(old)) {
		t.Error("the only object with these events is to be deleted")
	}
}

// lagging is a bucket that shows other nodes' objects only once its cache has been refreshed.
type lagging struct {
	archive.Bucket
	known sync.Map
}

func (l *lagging) Put(ctx context.Context, name string, data *io.SectionReader) error {
	l.known.Store(name, true)
	return l.Bucket.Put(ctx, name, data)
}

func (l *lagging) Get(ctx context.Context, name string, b []byte, offset int64) error {
	if _, ok := l.known.Load(name); !ok {
		return fs.ErrNotExist
	}
	return l.Bucket.Get(ctx, name, b, offset)
}

func (l *lagging) List(ctx context.Context) ([]string, error) {
	names, err := l.Bucket.List(ctx)
	return slices.DeleteFunc(names, func(name string) bool { _, ok := l.known.Load(name); return !ok }), err
}

func TestAnArchiveThatShowsObjectsLateTakesRuns(t *testing.T) {
	t.Parallel()
	objects, r := newMem(9), new(record)
	views := []*lagging{{Bucket: archive.Folder{FS: objects}}, {Bucket: archive.Folder{FS: objects}}}
	nodes := setWith(t, newHistory(1, 40), views[0], views[1])
	for range 3 * nodes[0].countRuns(isDue) {
		for i, n := range nodes {
			_ = n.tryArchive(r, i == 0) // it fails until the other's cache is refreshed
			for _, name := range objects.Files() {
				views[1-i].known.Store(name, true)
			}
		}
	}
	for _, n := range nodes {
		if n.countRuns(isDue) > 0 {
			t.Fatalf("a node is left with %v: %s", n.catalog.Runs(), n.problem())
		}
	}
}

func TestAFullArchiveDoesNotHoldUpAnErasure(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	objects, r := newMem(9), new(record)
	bucket := &hooked{archive.Folder{FS: objects}, func(string) error {
		if full.Load() {
			return syscall.ENOSPC
		}
		return nil
	}}
	n := setWith(t, newHistory(1, 40), bucket, bucket)[0]
	must(t, n.tryArchive(r, true))
	full.Store(true)
	n.beginErasure()
	n.poll()
	must(t, n.tryEndErasure())
	if n.archiver.Erased() == 0 {
		t.Error("the erasure has not ended")
	}
}

func TestAnArchiveThatTakesNoUploadIsFreedOfTrimmedRuns(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	h, objects, r := newHistory(1, 40), newMem(9), new(record)
	bucket := &hooked{archive.Folder{FS: objects}, func(string) error {
		if full.Load() {
			return syscall.ENOSPC
		}
		return nil
	}}
	nodes := setWith(t, h, bucket, bucket)
	for i, n := range nodes {
		must(t, n.tryArchive(r, i == 0))
	}
	full.Store(true)
	for trim, freed := range []bool{false, true} {
		before := objects.Files()
		[]func(){h.trimSome, h.trimAll}[trim]()
		nodes[0].settle()
		nodes[0].reclaim(true)
		if nodes[0].tryArchive(r, true) == nil || slices.ContainsFunc(objects.Files(), objectHasEvents) == freed || !freed && !slices.Equal(objects.Files(), before) {
			t.Fatalf("with all trimmed: %v, the archive has %v", freed, objects.Files())
		}
		nodes[0].check()
		nodes[1].check()
	}
	// Another node leads once there is room, and needs none of those objects.
	full.Store(false)
	nodes[1].reclaim(true)
	for _, i := range []int{1, 0} {
		if must(t, nodes[i].tryArchive(r, i == 1)); nodes[i].problem() != "" {
			t.Error(nodes[i].problem())
		}
	}
	checkAll(nodes)
}

func TestABucketWithAStrayCopyOfEveryRunIsNotTheArchive(t *testing.T) {
	t.Parallel()
	for name, mislead := range map[string]func(*testing.T, *node, *disk.Mem){
		"after a restart":                func(*testing.T, *node, *disk.Mem) {},
		"to a leader that never knew it": func(_ *testing.T, n *node, _ *disk.Mem) { _ = n.fs.Remove("archive-places") }, // if it was saved
		"with a claim that nobody made": func(t *testing.T, _ *node, wrong *disk.Mem) {
			must(t, disk.Replace(wrong, "claim.8000000000000000.open", func(io.Writer) error { return nil }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, proper, r := newHistory(1, 40), newMem(9), new(record)
			store := &volume{mem: proper}
			nodes := setWith(t, h, store, store)
			n := nodes[0]
			must(t, n.tryArchive(r, true))
			wrong := proper.Clone()
			emptyFolder(t, wrong, ".", isClaim)
			for _, n := range nodes {
				n.shut()
			}
			mislead(t, n, wrong)
			store.swap(wrong)
			for _, n := range nodes {
				n.open()
			}
			h.grow(400)
			n.settle()
			committed, strays := slices.Clone(r.runs), wrong.Files()
			if err := n.tryArchive(r, true); err == nil || !slices.Equal(r.runs, committed) || !slices.Equal(wrong.Files(), strays) {
				t.Fatalf("%d runs were committed and %d are, and the wrong bucket has %v (%v)", len(committed), len(r.runs), wrong.Files(), err)
			}
			if n.tryEndErasure() == nil {
				t.Error("an erasure ended in the wrong bucket")
			}
			store.swap(proper)
			must(t, n.tryArchive(r, true))
			n.check()
		})
	}
}

func TestClaimsThatNobodyFindsDoNotPileUp(t *testing.T) {
	t.Parallel()
	objects := newMem(9)
	blind := &lagging{Bucket: archive.Folder{FS: objects}}
	n := setWith(t, newHistory(1, 40), blind, &lagging{Bucket: blind.Bucket})[0]
	once := len(objects.Files())
	for range 3 {
		if blind.known.Clear(); n.tryAttach() == nil || len(objects.Files()) > once {
			t.Fatalf("the archive had %d objects, and now has %v", once, objects.Files())
		}
	}
}

// spoiling is a bucket that loses the objects that it takes while spoils is set, and cannot delete them.
type spoiling struct {
	archive.Bucket
	spoils  atomic.Bool
	spoiled sync.Map
}

func (s *spoiling) Put(ctx context.Context, name string, data *io.SectionReader) error {
	if s.spoils.Load() {
		s.spoiled.Store(name, true)
	}
	return s.Bucket.Put(ctx, name, data)
}

func (s *spoiling) Get(ctx context.Context, name string, b []byte, offset int64) error {
	if _, spoiled := s.spoiled.Load(name); spoiled {
		return fs.ErrNotExist
	}
	return s.Bucket.Get(ctx, name, b, offset)
}

func (s *spoiling) List(ctx context.Context) ([]string, error) {
	names, err := s.Bucket.List(ctx)
	return slices.DeleteFunc(names, func(name string) bool { _, spoiled := s.spoiled.Load(name); return spoiled }), err
}

func (s *spoiling) Delete(ctx context.Context, name string) error {
	if _, spoiled := s.spoiled.Load(name); spoiled {
		return syscall.ECONNRESET
	}
	return s.Bucket.Delete(ctx, name)
}

func TestAClaimThatCannotBeReadIsReplaced(t *testing.T) {
	t.Parallel()
	bucket := &spoiling{Bucket: archive.Folder{FS: newMem(9)}}
	bucket.spoils.Store(true)
	n := setWith(t, newHistory(1, 40), bucket, bucket)[0]
	if n.places != nil {
		t.Fatal("a claim that nobody can read was committed")
	}
	bucket.spoils.Store(false)
	if must(t, n.tryArchive(new(record), true)); n.countRuns(isDue) > 0 {
		t.Errorf("the node is left with %v", n.runs())
	}
}
