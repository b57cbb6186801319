package storage

import (
	"context"
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestASweepBySizeDoesNotWaitForASilentArchive(t *testing.T) {
	t.Parallel()
	bucket := &troubled{Bucket: archive.Folder{FS: newMem(9)}}
	n := setWith(t, newHistory(1, 40), bucket)[0]
	must(t, n.tryArchive(new(record), true))
	n.node.archive.Forget()
	bucket.before.Store(new(func(ctx context.Context, _, _ string) error {
		<-ctx.Done()
		return ctx.Err()
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	err := n.node.Set(0).Expire(ctx, n.latest(), Retention{Streams: 40, First: n.history.first, Limit: func(wire.ShardID) Limit { return Limit{Bytes: 100} },
		Trim: func(wire.ShardID, wire.Seq) error { return nil }})
	if err == nil || ctx.Err() != nil {
		t.Errorf("the sweep gave %v", err)
	}
}

// slowLister is a bucket whose listings take a while once it is told so.
type slowLister struct {
	archive.Bucket
	slow atomic.Bool
}

func (b *slowLister) List(ctx context.Context) ([]string, error) {
	if b.slow.Load() {
		if err := clock.Sleep(ctx, clock.System{}, 4*time.Second); err != nil {
			return nil, err
		}
	}
	return b.Bucket.List(ctx)
}

func TestAPlaceWithALongListingIsNotOutOfReach(t *testing.T) {
	t.Parallel()
	at := shares{"a": newMem(8), "b": newMem(9)}
	old := &slowLister{Bucket: archive.Folder{FS: at["a"], Dir: "c"}}
	n := setAt(t, newHistory(1, 40), new(record), func(address string, folder uint32) (archive.Bucket, error) {
		if address == "a" {
			return old, nil
		}
		return at.open(address, folder)
	}, "a")[0]
	n.moveTo("b")
	old.slow.Store(true)
	if n.node.archive.CheckOutOfReach(t.Context(), sets.LeftPlaces(n.places)[0], sets.CurrentPlace(n.places), archiver.CommittedObjects(0, n.archived)) == nil {
		t.Error("it could be forgotten with its objects")
	}
}

func TestAPlaceThatIsSlowOrCannotBeListedIsNotOutOfReach(t *testing.T) {
	t.Parallel()
	var waited atomic.Bool
	for name, fault := range map[string]func(context.Context, string, string) error{
		"is slow": func(ctx context.Context, _, _ string) error {
			if waited.Swap(true) {
				return nil
			}
			return clock.Sleep(ctx, clock.System{}, 4*time.Second)
		},
		"cannot be listed": func(_ context.Context, request, _ string) error {
			if request == "list" {
				return fs.ErrPermission
			}
			return nil
		},
	} {
		n, _ := leaveTroubled(t, new(record), fault)
		if n.node.archive.CheckOutOfReach(t.Context(), sets.LeftPlaces(n.places)[0], sets.CurrentPlace(n.places), archiver.CountingObjects(0, n.archived)) == nil {
			t.Errorf("a place that %s could be forgotten with its objects", name)
		}
	}
}

func TestAFeedThatNeedsNoArchivedEventDoesNotWaitForTheArchive(t *testing.T) {
	t.Parallel()
	bucket := &troubled{Bucket: archive.Folder{FS: newMem(9)}}
	n := setWith(t, newHistory(1, 40), bucket)[0]
	must(t, n.tryArchive(new(record), true))
	late := wire.ShardID(len(n.history.streams))
	n.history.streams = append(n.history.streams, newHistory(1, 1).streams...)
	n.history.bundle(1, func() (wire.ShardID, [][]byte) { return late, [][]byte{[]byte("first")} })
	n.apply()
	n.node.archive.Forget()
	bucket.before.Store(new(func(ctx context.Context, _, name string) error {
		if strings.HasSuffix(name, ".run") {
			<-ctx.Done()
		}
		return ctx.Err()
	}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var got sought
	for q := (PageQuery{Goal: n.applied.Load(), Ranges: []wire.ShardID{late, late + 1}}); q.From.GetAfter() < q.Goal; {
		var err error
		q.From, err = n.call().Page(ctx, n.latest(), q, &got)
		must(t, err)
	}
	if len(got.events) != 1 {
		t.Errorf("it gave %d events", len(got.events))
	}
}

func TestRunsOnTheDiskAreRewrittenWhileTheArchiveIsSilent(t *testing.T) {
	t.Parallel()
	for name, job := range map[string]Job{"after a trim": JobReclaim, "for an erasure": JobErase} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bucket := &troubled{Bucket: archive.Folder{FS: newMem(9)}}
			options := withBucket(bucket)
			options.IndexCache, options.Locators.LeafRuns = 1, 1000
			n := newNode(t, newHistory(5, 30), newMem(1), options)
			n.history.grow(300)
			n.settle()
			must(t, n.tryArchive(new(record), true))
			n.until("the indexes are evicted", func() bool { return n.countRuns(n.isCached) == 0 })
			bucket.before.Store(new(func(ctx context.Context, _, _ string) error {
				<-ctx.Done()
				return ctx.Err()
			}))
			n.shut()
			n.open()
			n.history.grow(60)
			n.history.cut()
			n.seal()
			for id := range wire.ShardID(len(n.history.streams)) {
				_, next := n.bounds(id)
				n.history.trim(id, next)
			}
			n.apply()
			trims := Trims{First: n.history.first, Last: n.history.lastTrim(), Lead: true, Streams: len(n.history.streams)}
			if job == JobErase {
				trims.Erase, n.voter.erasure = trims.Last, &pb.ErasureState{Index: trims.Last}
				n.poll()
			}
			onDisk := func(r catalog.Run) bool { return !r.Archived && r.Events > 0 }
			if n.countRuns(onDisk) == 0 {
				t.Fatal("no events are on the disk")
			}
			ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second) // a read of the archive is tried for a minute
			defer cancel()
			for n.countRuns(onDisk) > 0 && ctx.Err() == nil {
				_ = n.node.Set(0).Tidy(ctx, n.history.at(n.sealed), job, trims) // it fails for the archived runs
			}
			if ctx.Err() != nil {
				t.Errorf("a round waits for the archive, and %d runs on the disk keep their events", n.countRuns(onDisk))
			}
		})
	}
}
