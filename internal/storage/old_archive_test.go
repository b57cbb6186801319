package storage

import (
	"bytes"
	"context"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/archive"
)

// watchedBucket notes which objects are read and written.
type watchedBucket struct {
	archive.Bucket
	read, written *sync.Map
}

func (b watchedBucket) Get(ctx context.Context, name string, p []byte, offset int64) error {
	b.read.Store(name, nil)
	return b.Bucket.Get(ctx, name, p, offset)
}

func (b watchedBucket) Put(ctx context.Context, name string, data *io.SectionReader) error {
	b.written.Store(name, nil)
	return b.Bucket.Put(ctx, name, data)
}

func countRuns(names *sync.Map) (count int) {
	for name := range names.Range {
		if !isClaim(name.(string)) {
			count++
		}
	}
	return count
}

// withManyObjects returns a set of one that has archived so many runs of two windows.
func withManyObjects(t *testing.T, objects int) (*node, watchedBucket, *record) {
	bucket, r := watchedBucket{archive.Folder{FS: newMem(9), Dir: "cluster"}, new(sync.Map), new(sync.Map)}, new(record)
	n := newNode(t, newHistory(1, 1), newMem(1), Options{FanIn: 2, SegmentBytes: small.SegmentBytes, Bucket: bucket})
	n.addWindows(2*objects, 200)
	n.settle()
	if must(t, n.tryArchive(r, true)); n.countRuns(isArchived) != objects {
		t.Fatalf("it has archived %d runs", n.countRuns(isArchived))
	}
	return n, bucket, r
}

func TestAStartOpensOnlySomeObjectsAndAChangeOfMembersAll(t *testing.T) {
	t.Parallel()
	const objects = 80
	n, bucket, _ := withManyObjects(t, objects)
	n.shut()
	bucket.read.Clear()
	n.open()
	complete := func() bool { return n.report().GetComplete() >= n.sealed }
	if n.until("it is complete", complete); countRuns(bucket.read) != 64 {
		t.Errorf("a start has opened %d objects", countRuns(bucket.read))
	}
	n.changing = true
	if n.until("it is complete for the change", complete); countRuns(bucket.read) != objects {
		t.Errorf("it is complete with %d objects opened", countRuns(bucket.read))
	}
}

// busyArchive has a set archive runs of four windows, once its history is long.
func busyArchive() Options {
	o := large
	o.Bucket, o.KeepLocal = archive.Folder{FS: newMem(9), Dir: "cluster"}, time.Minute
	return o
}

func TestABusySetArchivesRunsOfTheTopLevelAndAQuietOneDoesNot(t *testing.T) {
	t.Parallel()
	for keepLocal, want := range map[time.Duration]string{time.Minute: "1111221", time.Millisecond: "111111111"} {
		options, r := busyArchive(), new(record)
		options.KeepLocal = keepLocal
		n := newNode(t, newHistory(1, 1), newMem(1), options)
		n.addWindows(8, 3000)
		n.addWindows(10, 2000)
		n.later = time.Hour // so the last group never fills
		n.until("all is archived", func() bool {
			must(t, n.tidy(Trims{}))
			must(t, n.tryArchive(r, true))
			return n.countRuns(isArchived) == len(n.runs())
		})
		if n.check(); levelsOf(n.runs()) != want || len(r.runs) != len(want) {
			t.Errorf("with %v it has the levels %s, in %d objects", keepLocal, levelsOf(n.runs()), len(r.runs))
		}
	}
}

func TestARunGivesWayToItsArchivedPartsOnlyIfAllReadBack(t *testing.T) {
	t.Parallel()
	h, options, r := newHistory(1, 1), busyArchive(), new(record)
	follower := newNode(t, h, newMem(1), options)
	follower.addWindows(8, 3000)
	follower.addWindows(4, 2000)
	options.SmallGroup = 1 << 20 // so it saves nothing up, as on a disk with little room
	leader := newNode(t, h, newMem(2), options)
	leader.later, follower.later = time.Hour, time.Hour
	leader.settle()
	must(t, leader.tryArchive(r, true))
	follower.commit(leader.places.GetPlaces()...)
	follower.settle()

	name := leader.archiver.ObjectName(leader.runs()[5].Info)
	object := make([]byte, leader.runs()[5].Bytes)
	must(t, options.Bucket.Get(t.Context(), name, object, 0))
	for _, want := range []string{"11112", "111111"} {
		object[5] ^= 1
		must(t, options.Bucket.Put(t.Context(), name, io.NewSectionReader(bytes.NewReader(object), 0, int64(len(object)))))
		err := follower.tryArchive(r, false)
		if follower.check(); levelsOf(follower.runs()) != want || (err == nil) != (want == "111111") {
			t.Errorf("it has the levels %s, and not %s: %v", levelsOf(follower.runs()), want, err)
		}
	}
}

func TestAGroupOfExpiredObjectsTakesOneUploadWithNoEvent(t *testing.T) {
	t.Parallel()
	n, bucket, r := withManyObjects(t, 8)
	bucket.read.Clear()
	bucket.written.Clear()
	n.history.trim(0, 1+6*2*20) // all events of six objects
	n.apply()
	must(t, n.tidy(Trims{First: n.history.first, Last: n.history.lastTrim(), Lead: true}, JobReclaim))
	if got := levelsOf(n.runs()); got != "3211" {
		t.Errorf("one round leaves the levels %s", got)
	}
	must(t, n.tryArchive(r, true))
	objects, err := bucket.List(t.Context())
	must(t, err)
	if n.check(); countRuns(bucket.written) != 2 || len(r.runs) != 4 || len(slices.DeleteFunc(objects, isClaim)) != 4 {
		t.Errorf("after %d uploads the ledger has %v, and the bucket %v", countRuns(bucket.written), r.runs, objects)
	}
}

func TestAVerificationOfSomeTimesReadsOnlyTheirObjects(t *testing.T) {
	t.Parallel()
	n, bucket, r := withManyObjects(t, 20)
	n.until("it has opened them", func() bool { return n.report().GetComplete() >= n.sealed })
	within := func(first, last int) error {
		from, err := n.header(n.runs()[first])
		must(t, err)
		until, err := n.header(n.runs()[last])
		must(t, err)
		bucket.read.Clear()
		_, err = n.remote.Set(0).Digest(t.Context(), n.latest(), Checkpoint{Index: n.sealed, Archived: r.runs, Within: []int64{from.EndMilli, until.EndMilli - 1},
			Stream: func(wire.ShardID) (wire.Token, wire.Seq) { return 1, 1 }})
		return err
	}
	must(t, bucket.Delete(t.Context(), n.archiver.ObjectName(n.runs()[9].Info)))
	if err := within(5, 8); err != nil || countRuns(bucket.read) != 4 {
		t.Errorf("it has read %d objects: %v", countRuns(bucket.read), err)
	}
	if within(9, 11) == nil || within(7, 9) == nil {
		t.Error("it passed though an object is missing")
	}
}

func TestAnErasureTellsHowMuchOfTheArchiveItHasSeenTo(t *testing.T) {
	t.Parallel()
	n, _, _ := withManyObjects(t, 4)
	index := n.sealed
	n.set.erasure.markClean(index, n.runs()[0].Info)
	must(t, n.archiver.EndErasure(t.Context(), index, n.history.first))
	if r := n.report(); r.GetArchiveErasing() != index || r.GetArchiveErasingPercent() < 20 || r.GetArchiveErasingPercent() > 30 || r.GetArchiveErased() != 0 {
		t.Errorf("it reports %v", r)
	}
}

func TestANewDiskTakesTheOldArchivedRunsFromTheLedger(t *testing.T) {
	t.Parallel()
	const objects = 100
	n, bucket, r := withManyObjects(t, objects)
	for _, archived := range n.runs() {
		must(t, n.archiver.KeepIndexTwice(t.Context(), archived.Info))
	}
	n.shut()
	fs := newMem(2)
	n.fs, n.options.IndexCache = fs, 1
	bucket.read.Clear()
	n.open()
	n.until("it is complete", func() bool { return n.tryArchive(r, false) == nil && n.report().GetComplete() >= n.sealed })
	if countRuns(bucket.read) > 64 || n.countRuns(isArchived) != objects {
		t.Errorf("it has read %d objects, and has %d runs", countRuns(bucket.read), n.countRuns(isArchived))
	}
	n.shut()
	fs.Crash()
	if n.open(); n.countRuns(isArchived) != objects {
		t.Errorf("after a power cut it has %d runs", n.countRuns(isArchived))
	}
	n.apply()
	n.check()
}

// Service time stands still in an outage, so earlier events seem younger than their labels say.
func TestAVerificationUntilATimeReadsTheObjectsFromBeforeAnOutage(t *testing.T) {
	t.Parallel()
	n, bucket, r := withManyObjects(t, 20)
	n.until("it has opened them", func() bool { return n.report().GetComplete() >= n.sealed })
	early, err := n.header(n.runs()[5])
	must(t, err)
	spans, err := n.seek(t.Context(), n.runs()[9], 0, 0)
	must(t, err)
	defer spans.Close()
	spans.Next()
	events, err := spans.Events()
	must(t, err)
	must(t, bucket.Delete(t.Context(), n.archiver.ObjectName(n.runs()[9].Info)))
	n.node.archive.Forget()
	for label, fails := range map[int64]bool{events[0].UnixMilli: true, 0: false} {
		_, err = n.remote.Set(0).Digest(t.Context(), n.latest(), Checkpoint{Index: n.sealed, Archived: r.runs, Within: []int64{0, early.EndMilli, label},
			Stream: func(wire.ShardID) (wire.Token, wire.Seq) { return 1, 1 }})
		if (err != nil) != fails {
			t.Errorf("until the label %d, it gave %v", label, err)
		}
	}
}

// unlisted is a bucket that can refuse every listing.
type unlisted struct {
	archive.Bucket
	refuses atomic.Bool
}

func (u *unlisted) List(ctx context.Context) ([]string, error) {
	if u.refuses.Load() {
		return nil, os.ErrPermission
	}
	return u.Bucket.List(ctx)
}

func TestANewDiskCopiesItsPeersIndexesWhileTheArchiveIsDown(t *testing.T) {
	t.Parallel()
	n, _, r := withManyObjects(t, 40)
	bucket, options := &unlisted{Bucket: n.options.Bucket}, n.options
	bucket.refuses.Store(true)
	options.Bucket = bucket
	fresh := n.voter.add(newMem(2), options)
	fresh.until("it has copied everything", func() bool {
		_ = fresh.tryArchive(r, false) // which fails
		return fresh.report().GetCopied() >= n.sealed
	})
}
