package storage

import (
	"context"
	"sync"
	"testing"

	"github.com/driftproof/driftproof/internal/storage/archive"
)

// watchedBucket notes which objects are read.
type watchedBucket struct {
	archive.Bucket
	read *sync.Map
}

func (b watchedBucket) Get(ctx context.Context, name string, p []byte, offset int64) error {
	b.read.Store(name, nil)
	return b.Bucket.Get(ctx, name, p, offset)
}

func (b watchedBucket) objectsRead() (count int) {
	for name := range b.read.Range {
		if !isClaim(name.(string)) {
			count++
		}
	}
	return count
}

// withManyObjects returns a set of one that has archived so many runs of two windows.
func withManyObjects(t *testing.T, objects int) (*node, watchedBucket, *record) {
	bucket, r := watchedBucket{archive.Folder{FS: newMem(9), Dir: "cluster"}, new(sync.Map)}, new(record)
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
	if n.until("it is complete", complete); bucket.objectsRead() != 64 {
		t.Errorf("a start has opened %d objects", bucket.objectsRead())
	}
	n.changing = true
	if n.until("it is complete for the change", complete); bucket.objectsRead() != objects {
		t.Errorf("it is complete with %d objects opened", bucket.objectsRead())
	}
}
