package storage

import (
	"context"
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
)

// tryArchive runs Archive until it has nothing left to do. r stands in for the state machine's list.
func (n *node) tryArchive(r *record, lead bool) error {
	if lead {
		_ = n.tryAttach() // the round fails if that matters
	}
	for idle := 0; idle < 2; idle++ {
		n.archived = r.runs
		n.poll()
		change, err := n.call().Archive(n.t.Context(), lead)
		if err != nil {
			return err
		}
		r.runs = slices.DeleteFunc(r.runs, func(name string) bool { return slices.Contains(change.GetRemove(), name) })
		for _, added := range change.GetAdd() {
			r.runs, idle = append(r.runs, added.GetName()), -1
		}
	}
	return nil
}

// tryAttach does what the leader does with its setting.
func (n *node) tryAttach() error {
	if n.places != nil || n.earlier || n.options.Bucket == nil {
		return nil
	}
	lone := len(n.members) == 1
	err := n.tryClaim(archiver.Offer{Address: n.node.archive.UnknownSetting(), BySetting: true, MayMakeFolder: !lone && len(n.archived) == 0})
	n.node.archive.Note(err, lone)
	return err
}

// tryClaim commits a place once a majority has found its claim.
func (n *node) tryClaim(o archiver.Offer) error {
	n.poll()
	n.poll() // so that the ledgers are current
	o.Nodes, o.Enough = n.finders(), func(found []uint64) bool { return 2*len(found) > len(n.members) }
	if n.claimer.Places != n.node.archive {
		n.claimer = archiver.Claimer{Places: n.node.archive}
	}
	place, err := n.claimer.Claim(n.t.Context(), o)
	if err == nil {
		n.commit(place)
	}
	return err
}

func (v *voter) finders() map[uint64]archiver.Finder {
	nodes := map[uint64]archiver.Finder{}
	for _, n := range v.up() {
		nodes[n.member.GetId()] = n.remote
	}
	return nodes
}

func (v *voter) commit(places ...*pb.ArchivePlace) {
	v.places = sets.MergePlaces(v.places, places...)
	v.poll()
}

func isClaim(name string) bool { return strings.HasPrefix(path.Base(name), "claim.") }

// objectsIn returns the files of an archive, but for its claims.
func objectsIn(archive interface{ Files() []string }) []string {
	return slices.DeleteFunc(archive.Files(), isClaim)
}

func (n *node) tryEndErasure() error { return n.archiver.EndErasure(n.t.Context(), 1, n.history.first) }

type record struct{ runs []string }

func (n *node) countRuns(match func(catalog.Run) bool) (count int) {
	for _, r := range n.catalog.Runs() {
		if match(r) {
			count++
		}
	}
	return count
}

func isArchived(r catalog.Run) bool { return r.Archived }
func isDue(r catalog.Run) bool      { return !r.Archived && r.Level >= archiver.Level }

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
		objects = slices.DeleteFunc(objects, func(name string) bool { return isClaim(name) || strings.HasPrefix(name, "index-") }) // a slow store gives time for locators
		for _, n := range nodes {
			if got := n.countRuns(isArchived); got == 0 || got != len(objects) || got != len(r.runs) || n.countRuns(isDue) > 0 {
				t.Fatalf("a node has %v, the ledger %v and the bucket %v", n.catalog.Runs(), r.runs, objects)
			}
		}
	}
	checkAll(leader, follower)

	copied := countingFS{newMem(3), new(atomic.Int64)}
	replacement := leader.voter.add(copied, options)
	leader.apply()
	if stats := leader.report(); uint64(copied.written.Load()) > stats.RunBytes-stats.ArchivedBytes*3/4 {
		t.Errorf("a replacement copied %d bytes of %+v", copied.written.Load(), stats)
	}
	replacement.settle()
	checkAll(replacement)

	for _, trim := range []func(){h.trimSome, h.trimAll} {
		before := leader.report().ArchivedBytes
		trim()
		for _, n := range []*node{leader, follower, replacement} {
			n.settle()
			n.reclaim(n == leader)
		}
		checkAll(leader, follower, replacement)
		if now := follower.report().ArchivedBytes; now >= before {
			t.Errorf("trimming left %d of %d archived bytes", now, before)
		}
	}
}

func TestArchivingToAFolder(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	bucket, err := archive.OpenBucket(dir, "test")
	must(t, err)
	must(t, os.Mkdir(filepath.Join(dir, "test"), 0o700))
	testArchiving(t, bucket)
}

func TestYoungRunsStayLocal(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	h, bucket, r := newHistory(3, 40), &faultyBucket{Bucket: archive.Folder{FS: newMem(9)}}, new(record)
	leader, follower := newNode(t, h, newMem(1), withBucket(bucket)), newNode(t, h, newMem(2), withBucket(bucket))
	h.grow(300)
	leader.settle()
	follower.settle()
	for _, fault := range []string{"down", "lost write", "short write", "short read", "wrong bytes"} {
		bucket.fault.Store(fault)
		if leader.tryArchive(r, true) == nil || len(r.runs) > 0 || !strings.Contains(leader.problem(), "archive") {
			t.Fatalf("%s: the ledger has %v, and the problem is %q", fault, r.runs, leader.problem())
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
		if n.check(); n.problem() != "" {
			t.Error(n.problem())
		}
	}
}

func TestADeposedLeaderDeletesNothingThatIsNeeded(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	h, fs, options, r := newHistory(5, 40), newMem(1), withBucket(archive.Folder{FS: newMem(9)}), new(record)
	nodes := newSet(t, h, options, fs, newMem(2))
	n, peer := nodes[0], nodes[1]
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
	t.Parallel()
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
	if archived := archiver.Counting(r.runs); len(objects.Files()) <= len(archived) {
		t.Fatalf("nothing was superseded: the bucket has %v", objects.Files())
	}
	h.grow(100)
	leader.settle()
	must(t, leader.tryArchive(r, true))
	if len(archiver.Counting(r.runs)) < len(r.runs) || len(objects.Files()) != len(r.runs) {
		t.Errorf("the bucket has %v for the runs %v", objects.Files(), r.runs)
	}
}

func TestTheScrubReportsALostObjectUntilItIsBack(t *testing.T) {
	t.Parallel()
	h, objects, r := newHistory(7, 40), newMem(9), new(record)
	options := withBucket(archive.Folder{FS: objects})
	options.ScrubPause = time.Millisecond
	n := newNode(t, h, newMem(1), options)
	h.grow(400)
	n.settle()
	must(t, n.tryArchive(r, true))
	name := objects.Files()[1]
	must(t, objects.Rename(name, "away"))
	eventually(t, "the loss is reported", func() bool { return strings.Contains(n.problem(), name) })
	must(t, objects.Rename("away", name))
	eventually(t, "the report ends", func() bool { return n.problem() == "" })
}

// mountable is a path at which there is either the share, or an empty folder of the node's own.
type mountable struct{ archive.Bucket }

func TestARunStaysUntilOthersFindItsObject(t *testing.T) {
	t.Parallel()
	h, r, share := newHistory(1, 40), new(record), newMem(9)
	mount := &swappable{newMem(8)}
	follower := newNode(t, h, newMem(2), withBucket(archive.Folder{FS: share}))
	leader := follower.voter.add(newMem(1), withBucket(archive.Folder{FS: mount}))
	h.grow(400)
	leader.settle()
	follower.settle()
	for range 2 {
		if leader.tryArchive(r, true) == nil || len(r.runs) > 0 || !strings.Contains(leader.problem(), "mounted") {
			t.Fatalf("the ledger has %v, and the problem is %q", r.runs, leader.problem())
		}
	}
	// Even a copy of the share, with its claim, will not do.
	mount.FS = share
	must(t, leader.tryAttach())
	mount.FS = share.Clone()
	must(t, leader.archiver.Put(t.Context(), leader.catalog.Runs()[0]))
	r.runs = []string{leader.catalog.Runs()[0].Name()}
	if leader.tryArchive(r, false) == nil || leader.countRuns(isArchived) > 0 {
		t.Fatal("a node dropped a committed run whose object only it can find")
	}

	// A leader that still has that run puts it where it belongs.
	mount.FS = share
	must(t, leader.tryArchive(r, true))
	must(t, follower.tryArchive(r, false))
	for _, n := range []*node{leader, follower} {
		if n.check(); n.countRuns(isDue) > 0 {
			t.Errorf("a node is left with %v", n.catalog.Runs())
		}
	}
}

func TestALoneNodeNoticesThatItsArchiveIsGone(t *testing.T) {
	t.Parallel()
	h, r, mount := newHistory(1, 40), new(record), &mountable{archive.Folder{FS: newMem(9)}}
	n := newNode(t, h, newMem(1), withBucket(mount))
	h.grow(300)
	n.settle()
	must(t, n.tryArchive(r, true))
	before := n.countRuns(isArchived)
	mount.Bucket = archive.Folder{FS: newMem(8)}
	h.grow(300)
	n.settle()
	if err := n.tryArchive(r, true); err == nil || n.countRuns(isArchived) != before || len(r.runs) != before {
		t.Errorf("%d runs were archived, and now %v are (%v)", before, r.runs, err)
	}
}
