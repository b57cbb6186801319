package store

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store/archive"
	"github.com/driftproof/driftproof/internal/store/catalog"
)

// record stands in for the state machine's list of archived runs.
type record struct{ runs []string }

func (r *record) ledger(leading bool) Ledger {
	l := Ledger{Runs: slices.Clone(r.runs)}
	if leading {
		l.Commit = func(_ context.Context, add, remove []string) error {
			r.runs = append(slices.DeleteFunc(r.runs, func(name string) bool { return slices.Contains(remove, name) }), add...)
			return nil
		}
	}
	return l
}

// tryArchive runs Archive until it has nothing left to do.
func (n *node) tryArchive(r *record, leading bool) error {
	for idle := 0; idle < 2; idle++ {
		uploaded, err := n.Archive(n.t.Context(), r.ledger(leading))
		if err != nil {
			return err
		}
		if uploaded {
			idle = -1
		}
	}
	return nil
}

func (n *node) countRuns(match func(catalog.Run) bool) (count int) {
	for _, r := range n.catalog.Runs() {
		if match(r) {
			count++
		}
	}
	return count
}

func isArchived(r catalog.Run) bool { return r.Archived }
func isDue(r catalog.Run) bool      { return !r.Archived && r.Level >= topLevel }

func withBucket(b archive.Bucket) Options {
	o := small
	o.Bucket = b
	return o
}

// testArchiving tells the whole story of old runs, for any kind of bucket.
func testArchiving(t *testing.T, bucket archive.Bucket) {
	h, options, r := newHistory(1, 40), withBucket(bucket), new(record)
	leader, follower := newNode(t, h, newMem(1), options), newNode(t, h, newMem(2), options)
	h.grow(800)
	leader.settle()
	follower.settle()
	must(t, follower.tryArchive(r, false))
	if follower.countRuns(isArchived) > 0 {
		t.Fatal("a follower dropped a run that was not committed")
	}
	checkAll := func(nodes ...*node) {
		t.Helper()
		for _, n := range nodes {
			must(t, n.tryArchive(r, n == leader))
			n.check()
		}
		objects, err := bucket.List(t.Context())
		must(t, err)
		for _, n := range nodes {
			if got := n.countRuns(isArchived); got == 0 || got != len(objects) || got != len(r.runs) || n.countRuns(isDue) > 0 {
				t.Fatalf("a server has %v, the ledger %v and the bucket %v", n.catalog.Runs(), r.runs, objects)
			}
		}
	}
	checkAll(leader, follower)

	copied := countingFS{newMem(3), new(atomic.Int64)}
	replacement := newNode(t, h, copied, options)
	must(t, replacement.Fetch(t.Context(), leader.member, leader.snapshot))
	if stats := leader.Stats(); uint64(copied.written.Load()) > stats.SealedBytes-stats.ArchivedBytes*3/4 {
		t.Errorf("a replacement copied %d bytes of %+v", copied.written.Load(), stats)
	}
	replacement.resume(leader.snapshot)
	replacement.settle()
	checkAll(replacement)

	for _, trim := range []func(){h.trimSome, h.trimAll} {
		before := leader.Stats().ArchivedBytes
		trim()
		for _, n := range []*node{leader, follower, replacement} {
			n.settle()
			n.reclaim(n == leader)
		}
		checkAll(leader, follower, replacement)
		if now := follower.Stats().ArchivedBytes; now >= before {
			t.Errorf("trimming left %d of %d archived bytes", now, before)
		}
	}
}

func TestArchivingToAFolder(t *testing.T) {
	bucket, err := archive.OpenBucket(t.TempDir(), "test")
	must(t, err)
	testArchiving(t, bucket)
}

func TestYoungRunsStayLocal(t *testing.T) {
	h, options, r := newHistory(2, 40), withBucket(archive.Folder{FS: newMem(9)}), new(record)
	options.KeepLocal = 5 * time.Second
	n := newNode(t, h, newMem(1), options)
	h.grow(800)
	n.settle()
	must(t, n.tryArchive(r, true))
	for _, run := range n.catalog.Runs() {
		header, err := n.header(run)
		must(t, err)
		if old := header.EndMilli <= (h.now - options.KeepLocal).Milliseconds(); run.Archived != old {
			t.Errorf("%s, archived: %v, ended at %d ms of %v", run.Name(), run.Archived, header.EndMilli, h.now)
		}
	}
}

// faultyBucket fails in the way that is set.
type faultyBucket struct {
	archive.Bucket
	fault atomic.Value
}

var errOutage = errors.New("outage")

func (b *faultyBucket) Put(ctx context.Context, name string, data *io.SectionReader) error {
	switch b.fault.Load() {
	case "down":
		return errOutage
	case "short write":
		return b.Bucket.Put(ctx, name, io.NewSectionReader(data, 0, data.Size()-1))
	case "lost write":
		return nil
	}
	return b.Bucket.Put(ctx, name, data)
}

func (b *faultyBucket) Get(ctx context.Context, name string, p []byte, offset int64) error {
	switch b.fault.Load() {
	case "down":
		return errOutage
	case "short read":
		return io.ErrUnexpectedEOF
	case "wrong bytes":
		defer func() { p[len(p)/3] ^= 1 }()
	}
	return b.Bucket.Get(ctx, name, p, offset)
}

func TestAFaultyBucketLosesNothing(t *testing.T) {
	h, bucket, r := newHistory(3, 40), &faultyBucket{Bucket: archive.Folder{FS: newMem(9)}}, new(record)
	leader, follower := newNode(t, h, newMem(1), withBucket(bucket)), newNode(t, h, newMem(2), withBucket(bucket))
	h.grow(300)
	leader.settle()
	follower.settle()
	for _, fault := range []string{"down", "lost write", "short write", "short read", "wrong bytes"} {
		bucket.fault.Store(fault)
		if leader.tryArchive(r, true) == nil || len(r.runs) > 0 || !strings.Contains(leader.Stats().Problem, "archive") {
			t.Fatalf("%s: the ledger has %v, and the problem is %q", fault, r.runs, leader.Stats().Problem)
		}
		leader.check()
	}
	bucket.fault.Store("")
	must(t, leader.tryArchive(r, true))

	for _, fault := range []string{"down", "short read", "wrong bytes"} {
		bucket.fault.Store(fault)
		if err := leader.readAll(); pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
			t.Errorf("%s: a read gave %v", fault, err)
		}
		h.grow(20)
		leader.settle()
	}
	bucket.fault.Store("down")
	follower.apply()
	if follower.tryArchive(r, false) == nil || follower.countRuns(isArchived) > 0 {
		t.Error("a follower that cannot reach the bucket dropped its copy")
	}
	follower.check()
	bucket.fault.Store("")
	for _, n := range []*node{leader, follower} {
		must(t, n.tryArchive(r, n == leader))
		if n.check(); n.Stats().Problem != "" {
			t.Error(n.Stats().Problem)
		}
	}
}

func TestADeposedLeaderDeletesNothingThatIsNeeded(t *testing.T) {
	h, options, r := newHistory(4, 40), withBucket(archive.Folder{FS: newMem(9)}), new(record)
	old, leader := newNode(t, h, newMem(1), options), newNode(t, h, newMem(2), options)
	h.grow(500)
	old.settle()
	leader.settle()
	must(t, leader.tryArchive(r, true))
	stale := &record{slices.Clone(r.runs)}

	h.trimSome()
	leader.settle()
	leader.reclaim(true)
	must(t, leader.tryArchive(r, true))
	_ = old.tryArchive(stale, true)        // the objects that it knows of are gone
	r.runs = append(r.runs, stale.runs...) // and its old commits arrive late
	must(t, leader.tryArchive(r, true))
	must(t, old.tryArchive(r, false))
	for _, n := range []*node{old, leader} {
		n.apply()
		n.check()
	}
}

func TestADamagedIndexOfAnArchivedRunIsRepaired(t *testing.T) {
	h, fs, options, r := newHistory(5, 40), newMem(1), withBucket(archive.Folder{FS: newMem(9)}), new(record)
	peer := newNode(t, h, newMem(2), options)
	n := newNode(t, h, fs, options, peer)
	h.grow(200)
	peer.settle()
	n.settle()
	must(t, peer.tryArchive(r, true))
	must(t, n.tryArchive(r, false))
	must(t, fs.Corrupt(fileOf(n.catalog.Runs()[0]), 10, 1))
	eventually(t, "the index is repaired", func() bool { return n.readAll() == nil })
	n.check()
}

func TestASupersededObjectOutlivesItsReaders(t *testing.T) {
	h, objects, r := newHistory(6, 40), newMem(9), new(record)
	options := withBucket(archive.Folder{FS: objects})
	options.KeepLocal = time.Second
	leader, follower := newNode(t, h, newMem(1), options), newNode(t, h, newMem(2), options)
	h.grow(400)
	for _, n := range []*node{leader, follower} {
		n.settle()
		must(t, n.tryArchive(r, n == leader))
	}
	h.trimSome()
	leader.settle()
	leader.reclaim(true)
	must(t, leader.tryArchive(r, true))
	follower.apply()
	follower.check() // from the old objects
	if len(objects.Files()) <= len(r.runs) {
		t.Fatalf("nothing was superseded: the bucket has %v", objects.Files())
	}
	h.grow(100)
	leader.settle()
	must(t, leader.tryArchive(r, true))
	if len(objects.Files()) != len(r.runs) {
		t.Errorf("the bucket has %v for the runs %v", objects.Files(), r.runs)
	}
}

func TestTheScrubReportsALostObjectUntilItIsBack(t *testing.T) {
	h, objects, r := newHistory(7, 40), newMem(9), new(record)
	options := withBucket(archive.Folder{FS: objects})
	options.ScrubPause = time.Millisecond
	n := newNode(t, h, newMem(1), options)
	h.grow(400)
	n.settle()
	must(t, n.tryArchive(r, true))
	name := objects.Files()[1]
	must(t, objects.Rename(name, "away"))
	eventually(t, "the loss is reported", func() bool { return strings.Contains(n.Stats().Problem, name) })
	must(t, objects.Rename("away", name))
	eventually(t, "the report ends", func() bool { return n.Stats().Problem == "" })
}
