package storage

import (
	"context"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// objectStates returns what a survey says of each archived run.
func (n *node) objectStates() (states []salvage.ObjectState, _ error) {
	var listed []run.Extent
	err := n.remote.Survey(n.t.Context(), 0, At{}, func(h salvage.Holding) {
		if h.Listed {
			listed = append(listed, h.Extent)
		}
	})
	if err != nil {
		return nil, err
	}
	read := map[run.Extent]salvage.ObjectState{}
	err = n.remote.SurveyRuns(n.t.Context(), 0, listed, func(h salvage.Holding) { read[h.Extent] = h.Object })
	for _, r := range n.runs() {
		if r.Archived {
			states = append(states, read[r.Extent])
		}
	}
	return states, err
}

func TestAReadThatFailsInTheArchiveIsReportedUntilTheSameBytesReadWell(t *testing.T) {
	t.Parallel()
	for _, want := range []salvage.ObjectState{salvage.ObjectMissing, salvage.ObjectDamaged} {
		h, objects, r := newHistory(7, 40), newMem(9), new(record)
		n := newNode(t, h, newMem(1), withBucket(archive.Folder{FS: objects}))
		h.grow(400)
		n.settle()
		must(t, n.tryArchive(r, true))
		name := objects.Files()[1]
		sound, err := disk.ReadFile(objects, name)
		must(t, err)
		if want == salvage.ObjectMissing {
			must(t, objects.Remove(name))
		} else {
			must(t, objects.Corrupt(name, 10, 1))
		}
		if n.readAll() == nil || n.tryArchive(r, false) != nil || !strings.Contains(n.problem(), strings.TrimSuffix(name, ".run")) {
			t.Fatalf("after a read of %s the problem is %q", name, n.problem())
		}
		if states, err := n.objectStates(); err != nil || states[1] != want || states[0] != salvage.ObjectFound {
			t.Errorf("a survey gave %v, %v", states, err)
		}
		must(t, disk.Replace(objects, name, func(w io.Writer) error { _, err := w.Write(sound); return err }))
		if must(t, n.tryArchive(r, true)); n.problem() != "" {
			t.Error(n.problem())
		}
		n.check()
	}
}

// failsLate is a bucket whose next read first does something else, and then fails for good.
type failsLate struct {
	archive.Bucket
	meanwhile atomic.Pointer[func()]
}

func (b *failsLate) Get(ctx context.Context, name string, data []byte, offset int64) error {
	if meanwhile := b.meanwhile.Swap(nil); meanwhile != nil {
		(*meanwhile)()
		return fs.ErrPermission
	}
	return b.Bucket.Get(ctx, name, data, offset)
}

func TestAFailureThatEndsAfterAnotherRetryHasSucceededIsRetriedToo(t *testing.T) {
	t.Parallel()
	h, bucket := newHistory(7, 40), &failsLate{Bucket: archive.Folder{FS: newMem(9)}}
	n := newNode(t, h, newMem(1), withBucket(bucket))
	h.grow(400)
	n.settle()
	must(t, n.tryArchive(new(record), true))
	n.archiver.NoteUnread(n.runs()[0], &run.Error{Run: n.runs()[0].Info, Err: io.ErrUnexpectedEOF})
	bucket.meanwhile.Store(new(func() { n.archiver.RetryUnread(t.Context()) }))
	if n.archiver.RetryUnread(t.Context()); n.problem() == "" {
		t.Error("the read that failed last is not reported")
	}
	if n.archiver.RetryUnread(t.Context()); n.problem() != "" {
		t.Errorf("the object reads well, and the problem is %q", n.problem())
	}
}

// swappable is a path at which a share may be mounted.
type swappable struct{ disk.FS }

func TestAnArchiveThatIsNotMountedTakesNoFirstUploadAndIsNotLost(t *testing.T) {
	t.Parallel()
	share, mountPoint := newMem(9), newMem(8)
	h, r, path := newHistory(1, 40), new(record), &swappable{mountPoint}
	n := newNode(t, h, newMem(1), withBucket(archive.Folder{FS: path, Dir: "cluster", Local: func() bool { return path.FS == mountPoint }}))
	if err := n.tryAttach(); err == nil || !strings.Contains(n.problem(), "mounted") {
		t.Fatalf("at the first start the problem is %q", n.problem())
	}
	path.FS = share
	must(t, n.tryArchive(r, true))
	path.FS = mountPoint
	n.shut()
	n.open()
	h.grow(300)
	n.settle()
	if err := n.tryArchive(r, true); err == nil || len(mountPoint.Files()) > 0 || !strings.Contains(n.problem(), "mounted") {
		t.Fatalf("the mount point has %v, and the problem is %q", mountPoint.Files(), n.problem())
	}
	path.FS = share
	if must(t, n.tryArchive(r, true)); len(r.runs) == 0 || n.problem() != "" {
		t.Fatalf("the ledger has %v, and the problem is %q", r.runs, n.problem())
	}
	path.FS = mountPoint
	if states, err := n.objectStates(); err == nil {
		t.Errorf("a survey gave %v", states)
	}
}

func TestAnObjectOfALostHistoryIsNotCollected(t *testing.T) {
	t.Parallel()
	h, objects, r := newHistory(3, 40), newMem(9), new(record)
	n := newNode(t, h, newMem(1), withBucket(archive.Folder{FS: objects}))
	h.grow(400)
	n.settle()
	first := n.runs()[0]
	lost := n.archiver.ObjectName(run.Info{Extent: run.Extent{After: first.After, Through: first.Through - 1, Level: 1, Digest: 7}, Events: 1, Bytes: 1})
	must(t, disk.Replace(objects, lost, func(io.Writer) error { return nil }))
	if must(t, n.tryArchive(r, true)); !slices.Contains(objects.Files(), lost) {
		t.Errorf("%s was deleted", lost)
	}
}

func TestAnyNodeThatStillHasALostObjectPutsItBack(t *testing.T) {
	t.Parallel()
	h, objects, r := newHistory(7, 40), newMem(9), new(record)
	nodes := newSet(t, h, withBucket(archive.Folder{FS: objects}), newMem(1), newMem(2))
	leader, follower := nodes[0], nodes[1]
	h.grow(400)
	leader.settle()
	must(t, leader.tryArchive(r, true))
	must(t, objects.Remove(objects.Files()[0]))
	must(t, follower.tryArchive(r, false))
	checkAll(nodes)

	// The index of a run with no events is all of it.
	h.trimAll()
	leader.settle()
	leader.reclaim(true)
	must(t, leader.tryArchive(r, true))
	empty := leader.runs()[0]
	must(t, objects.Remove(leader.archiver.ObjectName(empty.Info)))
	leader.archiver.NoteUnread(empty, &run.Error{Run: empty.Info}) // as the scrub does
	for _, n := range nodes {
		if must(t, n.tryArchive(r, n == leader)); n.problem() != "" || n.runs()[0] != empty {
			t.Errorf("a node has %v, and the problem %q", n.runs(), n.problem())
		}
	}
}

// Groups are counted off from a stand-in's end, so they need not be those from which the committed objects were made.
func TestNoMergeReachesIntoALostObjectFromOutside(t *testing.T) {
	t.Parallel()
	for name, expired := range map[string]bool{"sparse": false, "expired": true} {
		n, _, r := withManyObjects(t, 4)
		before := n.runs()
		lost := run.Info{Extent: before[2:4].Joined(topLevel), Bytes: 1}
		n.history.trimAll()
		n.apply()
		if !expired {
			for _, in := range before {
				_, err := n.rewrite(t.Context(), catalog.Runs{in}, in.Level, n.history.first)
				must(t, err)
			}
			must(t, n.tryArchive(r, true))
		}
		must(t, n.node.StandIn(t.Context(), 0, salvage.Holding{Extent: before[0].Extent}))
		n.archived = append(r.runs, lost.Name())
		n.poll()
		must(t, n.tidy(Trims{First: n.history.first, Last: n.history.lastTrim(), Lead: true}, JobReclaim))
		if own, _ := n.runs().Next(lost.After); own.After != lost.After {
			t.Errorf("%s: the run %s overlaps the committed %s in part", name, own.Name(), lost.Name())
		}
	}
}
