package storage

import (
	"context"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// unmounting is a share that gives way to its mount point once a run's object has been looked for.
type unmounting struct {
	disk.FS
	point disk.FS
}

func (u *unmounting) Open(name string) (disk.File, error) {
	file, err := u.FS.Open(name)
	if u.point != nil && err != nil {
		u.FS = u.point
	}
	return file, err
}

func TestAnUploadDoesNotMakeTheClustersFolderUnderAMountPoint(t *testing.T) {
	t.Parallel()
	share, point, r := t.TempDir(), t.TempDir(), new(record)
	must(t, os.Mkdir(filepath.Join(share, "c"), 0o700))
	path := &unmounting{disk.Dir(share), disk.Dir(point)}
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
	heir := old
	heir.Events--
	n.archived = append([]string{heir.Name()}, r.runs[1:]...)
	n.poll()
	_, _ = n.archiver.Round(t.Context(), true, nil) // it fails to fetch the successor's index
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

func TestProbesThatNobodyFindsDoNotPileUp(t *testing.T) {
	t.Parallel()
	objects := newMem(9)
	blind := &lagging{Bucket: archive.Folder{FS: objects}}
	n := setWith(t, newHistory(1, 40), blind, &lagging{Bucket: blind.Bucket})[0]
	for range 3 {
		if blind.known.Clear(); n.archiver.Upload(t.Context(), n.runs()[0]) == nil || len(objects.Files()) != 1 {
			t.Fatalf("the archive has %v", objects.Files())
		}
	}
}

// spoiling is a bucket that can never read the objects that it takes while spoils is set, nor delete them.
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
		return syscall.ECONNRESET
	}
	return s.Bucket.Get(ctx, name, b, offset)
}

func (s *spoiling) Delete(ctx context.Context, name string) error {
	if _, spoiled := s.spoiled.Load(name); spoiled {
		return syscall.ECONNRESET
	}
	return s.Bucket.Delete(ctx, name)
}

func TestAProbeThatCannotBeReadIsReplaced(t *testing.T) {
	t.Parallel()
	bucket := &spoiling{Bucket: archive.Folder{FS: newMem(9)}}
	n := setWith(t, newHistory(1, 40), bucket, bucket)[0]
	if bucket.spoils.Store(true); n.archiver.Upload(t.Context(), n.runs()[0]) == nil {
		t.Fatal("the probe was found")
	}
	bucket.spoils.Store(false)
	must(t, n.tryArchive(new(record), true))
	if n.countRuns(isDue) > 0 {
		t.Errorf("the node is left with %v", n.runs())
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
	must(t, objects.Remove(r.runs[0]+".run"))
	if err := n.tryEndErasure(); err == nil || !strings.Contains(err.Error(), "space") {
		t.Errorf("with no probe, and only some of the runs, an erasure gave %v", err)
	}
}

// astray returns a hook that swaps a volume's storage at the nth upload whose name matches.
func astray(v *volume, to *disk.Mem, nth int, match func(name string) bool) func(string) error {
	return func(name string) error {
		if match(name) {
			if nth--; nth == 0 {
				v.swap(to)
			}
		}
		return nil
	}
}

func isMarker(name string) bool { return strings.HasPrefix(name, "marker") }

func TestAStrayMarkerAndAStrayRunDoNotMakeABucketTheArchive(t *testing.T) {
	t.Parallel()
	for nth := 1; nth <= 2; nth++ {
		h, proper, wrong, r := newHistory(1, 40), newMem(9), newMem(8), new(record)
		store := &volume{mem: proper}
		bucket := &hooked{Bucket: store}
		n := setWith(t, h, bucket)[0]
		must(t, n.tryArchive(r, true))
		for _, name := range proper.Files() {
			if isMarker(name) { // as an earlier release leaves a bucket
				must(t, proper.Remove(name))
			}
		}
		must(t, n.fs.Remove("archive-marker"))
		for _, before := range []func(string) error{astray(store, wrong, nth, isMarker), astray(store, wrong, 1, objectHasEvents), astray(store, wrong, 1, objectHasEvents)} {
			n.shut()
			n.open()
			h.grow(400)
			n.settle()
			bucket.before = before
			_ = n.tryArchive(r, true) // the reads below show what it has dropped
			bucket.before = nil
			store.swap(proper)
			must(t, n.tryArchive(r, true))
		}
		n.check()

		store.swap(wrong)
		if states, err := n.objectStates(); err == nil {
			t.Errorf("a survey of the wrong bucket gave %v", states)
		}
	}
}

func TestABucketThatIsSwappedInAtTheFirstMarkerTakesNoRun(t *testing.T) {
	t.Parallel()
	proper, r := newMem(9), new(record)
	store := &volume{mem: proper}
	n := setWith(t, newHistory(1, 40), &hooked{store, astray(store, newMem(8), 1, isMarker)})[0]
	for range 3 {
		if n.tryArchive(r, true) == nil || len(r.runs) > 0 {
			t.Fatalf("the ledger has %v", r.runs)
		}
	}
	store.swap(proper)
	must(t, n.tryArchive(r, true))
	n.check()
}

// withoutMarkers returns a bucket that has a stray copy of every run of another.
func withoutMarkers(t *testing.T, proper *disk.Mem) *disk.Mem {
	wrong := proper.Clone()
	for _, name := range wrong.Files() {
		if isMarker(name) {
			must(t, wrong.Remove(name))
		}
	}
	return wrong
}

func TestABucketWithAStrayCopyOfEveryRunIsNotTheArchive(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(*node){
		"after a restart":                    func(*node) {},
		"to a leader that never knew it":     func(n *node) { _ = n.fs.Remove("archive-marker") },
		"with a marker that nobody has seen": nil,
	} {
		t.Run(name, func(t *testing.T) {
			h, proper, r := newHistory(1, 40), newMem(9), new(record)
			store := &volume{mem: proper}
			nodes := setWith(t, h, store, store)
			n := nodes[0]
			must(t, n.tryArchive(r, true))
			wrong := withoutMarkers(t, proper)
			for i, n := range nodes {
				if n.shut(); i == 0 && forget != nil {
					forget(n)
				}
			}
			if forget == nil {
				for _, half := range []string{"marker.9223372036854775808.1", "marker.9223372036854775808.2"} {
					must(t, archive.Folder{FS: wrong}.Put(t.Context(), half, io.NewSectionReader(strings.NewReader("x"), 0, 1)))
				}
			}
			store.swap(wrong)
			for _, n := range nodes {
				n.open()
			}
			h.grow(400)
			n.settle()
			committed := slices.Clone(r.runs)
			if err := n.tryArchive(r, true); err == nil || !slices.Equal(r.runs, committed) || store.uploads != len(committed) {
				t.Fatalf("%d runs were in the right bucket, %d are uploaded and %d committed (%v)", len(committed), store.uploads, len(r.runs), err)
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

func TestAnOperatorsMarkerMovesTheArchiveForGood(t *testing.T) {
	t.Parallel()
	h, first, r := newHistory(1, 40), newMem(9), new(record)
	store := &volume{mem: first}
	n := setWith(t, h, store)[0]
	must(t, n.tryArchive(r, true))
	second := withoutMarkers(t, first)
	must(t, disk.Replace(second, "marker", func(io.Writer) error { return nil }))
	for _, bucket := range []*disk.Mem{second, first} {
		store.swap(bucket)
		n.shut()
		n.open()
		h.grow(400)
		n.settle()
		if err := n.tryArchive(r, true); (err == nil) != (bucket == second) {
			t.Errorf("in the operator's bucket: %v, archiving gave %v", bucket == second, err)
		}
	}
}

func TestARunWithNoEventsDoesNotChooseTheArchive(t *testing.T) {
	t.Parallel()
	h, store, r := newHistory(1, 40), &volume{mem: newMem(8)}, new(record)
	n := setWith(t, h, store)[0]
	h.trimAll()
	n.settle()
	n.reclaim(true)
	must(t, n.tryArchive(r, true))
	store.swap(newMem(9))
	h.grow(400)
	n.settle()
	if must(t, n.tryArchive(r, true)); n.countRuns(isDue) > 0 {
		t.Errorf("the node is left with %v", n.catalog.Runs())
	}
	n.eraseDiskFirst()
	n.eraseArchive(r)
	n.check()
}
