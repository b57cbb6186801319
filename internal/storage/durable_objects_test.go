package storage

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// unsyncing is a share that can fail to sync a folder once an object has its name there.
type unsyncing struct {
	disk.FS
	fails atomic.Bool
}

func (u *unsyncing) SyncDir(dir string) error {
	if names, _ := u.List(dir); u.fails.Load() && slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".run") }) {
		return errors.New("input/output error")
	}
	return u.FS.SyncDir(dir)
}

func TestARunIsNotCommittedUntilItsObjectsNameIsSynced(t *testing.T) {
	t.Parallel()
	share, r := &unsyncing{FS: newMem(9)}, new(record)
	n := setWith(t, newHistory(1, 40), archive.Folder{FS: share})[0]
	share.fails.Store(true)
	for range 2 { // the second try finds the object that the first has left
		if err := n.tryArchive(r, true); err == nil || len(r.runs) > 0 {
			t.Fatalf("the ledger has %v (%v)", r.runs, err)
		}
	}
	share.fails.Store(false)
	must(t, n.tryArchive(r, true))
	n.check()
}

func copyFile(t *testing.T, from disk.FS, name string, to disk.FS, newName string) {
	t.Helper()
	data, err := disk.ReadFile(from, name)
	must(t, err)
	must(t, disk.Replace(to, newName, func(w io.Writer) error { _, err := w.Write(data); return err }))
}

func TestTheCollectorDeletesNothingWhoseSuccessorIsNotSound(t *testing.T) {
	t.Parallel()
	for _, harm := range []string{"damaged", "back under its temporary name"} {
		h, objects, r := newHistory(1, 40), newMem(9), new(record)
		n := setWith(t, h, archive.Folder{FS: objects})[0]
		must(t, n.tryArchive(r, true))
		nightly, lastCopy := objects.Clone(), n.archiver.ObjectName(n.runs()[0].Info)
		h.trim(0, h.streams[0].next())
		n.settle()
		_, err := n.rewrite(t.Context(), n.runs()[:1], n.runs()[0].Level, h.first)
		must(t, errors.Join(err, n.tryArchive(r, true)))
		sound, successor := objects.Clone(), n.archiver.ObjectName(n.runs()[0].Info)

		if n.shut(); harm == "damaged" {
			copyFile(t, nightly, lastCopy, objects, lastCopy)
			must(t, objects.Corrupt(successor, 10, 1))
		} else {
			lastCopy = successor + ".TEMPORARY"
			must(t, objects.Rename(successor, lastCopy))
		}
		n.open()
		n.apply()
		if _ = n.tryArchive(r, true); !slices.Contains(objects.Files(), lastCopy) {
			t.Errorf("the last copy of an object that is %s was deleted", harm)
		}
		copyFile(t, sound, successor, objects, successor)
		if must(t, n.tryArchive(r, true)); slices.Contains(objects.Files(), lastCopy) {
			t.Errorf("%s stays beside a sound successor", lastCopy)
		}
	}
}

// troubled is a bucket that asks a function before each read, listing and deletion.
type troubled struct {
	archive.Bucket
	before atomic.Pointer[func(ctx context.Context, request, name string) error]
}

func (b *troubled) ask(ctx context.Context, request, name string) error {
	if before := b.before.Load(); before != nil {
		return (*before)(ctx, request, name)
	}
	return nil
}

func (b *troubled) Get(ctx context.Context, name string, data []byte, offset int64) error {
	if err := b.ask(ctx, "get", name); err != nil {
		return err
	}
	return b.Bucket.Get(ctx, name, data, offset)
}

func (b *troubled) Delete(ctx context.Context, name string) error {
	if err := b.ask(ctx, "delete", name); err != nil {
		return err
	}
	return b.Bucket.Delete(ctx, name)
}

func (b *troubled) List(ctx context.Context) ([]string, error) {
	if err := b.ask(ctx, "list", ""); err != nil {
		return nil, err
	}
	return b.Bucket.List(ctx)
}

// leaveTroubled archives some runs at "a", and begins a move to "b".
func leaveTroubled(t *testing.T, r *record, trouble func(ctx context.Context, request, name string) error) (*node, shares) {
	at := shares{"a": newMem(8), "b": newMem(9)}
	old := &troubled{Bucket: archive.Folder{FS: at["a"], Dir: "c"}}
	n := setAt(t, newHistory(1, 40), r, func(address string, folder uint32) (archive.Bucket, error) {
		if address == "a" {
			return old, nil
		}
		return at.open(address, folder)
	}, "a")[0]
	n.moveTo("b")
	old.before.Store(&trouble)
	return n, at
}

func TestAnObjectThatTheOldStoreCannotReadOrDeleteHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	for _, refused := range []string{"get", "delete"} {
		r := new(record)
		n, at := leaveTroubled(t, r, func(_ context.Context, request, name string) error {
			if request == refused && strings.HasPrefix(name, r.runs[0]) {
				return fs.ErrPermission
			}
			return nil
		})
		if err := n.tryEmpty(func() {}); err == nil || !strings.Contains(err.Error(), r.runs[0]) || len(objectsIn(at["a"])) != 1 {
			t.Errorf("after a refused %s the old place has %v (%v)", refused, objectsIn(at["a"]), err)
		}
	}
}

func TestAnOldAddressThatHangsDoesNotStopArchiving(t *testing.T) {
	t.Parallel()
	r := new(record)
	n, _ := leaveTroubled(t, r, func(ctx context.Context, _, _ string) error {
		<-ctx.Done()
		return ctx.Err()
	})
	n.history.grow(200)
	n.settle()
	ctx, cancel := context.WithTimeout(t.Context(), 19*time.Second) // less than one request's time
	defer cancel()
	if change, err := n.archiver.Round(ctx, true); len(change.GetAdd()) == 0 || ctx.Err() != nil || !strings.Contains(n.problem(), `"a" does not answer`) {
		t.Errorf("the round gave %v and %v, and the problem is %q", change, err, n.problem())
	}
}

func TestANodesOwnMountPathIsTriedAgainAfterAMoveBack(t *testing.T) {
	t.Parallel()
	r, share := new(record), newMem(8)
	nodes := setAt(t, newHistory(1, 40), r, shares{"a": share, "own": share, "b": newMem(9)}.open, "a", "a", "own")
	leader, third := nodes[0], nodes[2]
	for _, step := range []struct{ to, reported string }{{"b", ""}, {"a", "own"}} {
		leader.moveTo(step.to)
		must(t, leader.tryEmpty(func() {}))
		if got := third.node.archive.UnknownSetting(); got != step.reported || third.tryArchive(r, false) != nil {
			t.Fatalf("after the move to %s the node reports the setting %q, and the problem %q", step.to, got, third.problem())
		}
	}
	leader.commit(leader.claimer.Aliases(t.Context(), sets.CurrentPlace(leader.places), map[uint64]archiver.Finder{3: third.remote}))
	if got := third.node.archive.UnknownSetting(); got != "" {
		t.Errorf("it still reports %q", got)
	}
}

func TestTheCollectorLooksForTheSuccessorBeforeEachDeletion(t *testing.T) {
	t.Parallel()
	objects, r := newMem(9), new(record)
	bucket := &troubled{Bucket: archive.Folder{FS: objects}}
	n := newNode(t, newHistory(1, 1), newMem(1), Options{FanIn: 2, SegmentBytes: small.SegmentBytes, Bucket: bucket})
	n.addWindows(4, 200)
	n.settle()
	must(t, n.tryArchive(r, true))
	parts := n.runs()[:2]
	merged, err := n.rewrite(t.Context(), parts, parts[0].Level+1, n.history.first)
	must(t, err)

	var deleted []string
	bucket.before.Store(new(func(ctx context.Context, request, name string) error {
		if request == "delete" && slices.ContainsFunc(parts, func(part catalog.Run) bool { return n.archiver.ObjectName(part.Info) == name }) {
			deleted = append(deleted, name)
			_ = objects.Remove(n.archiver.ObjectName(merged))
		}
		return ctx.Err()
	}))
	if _ = n.tryArchive(r, true); len(deleted) != 1 {
		t.Errorf("the successor was lost during the first deletion, and the collector deleted %v", deleted)
	}
}
