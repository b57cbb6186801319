package storage

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/storage/archive"
)

func TestFollowersSlowNoWriterWhileTheLeadersUploadsFail(t *testing.T) {
	t.Parallel()
	free, bucket := new(atomic.Uint64), &faultyBucket{Bucket: archive.Folder{FS: newMem(9), Dir: "cluster"}}
	free.Store(1 << 40)
	nodes := newSet(t, newHistory(1, 1), Options{FanIn: 2, Bucket: bucket}, crowdedFS{newMem(1), free}, crowdedFS{newMem(2), free})
	leader, follower := nodes[0], nodes[1]
	leader.addWindows(2, 1000)
	must(t, leader.tryAttach())
	leader.settle()
	leader.later += time.Second
	var archived record
	must(t, leader.tryArchive(&archived, true))

	leader.addWindows(8, 100_000)
	leader.settle()
	leader.later += time.Hour
	leader.until("archiving is late", follower.archivingIsLate)
	free.Store(700_000)
	follower.noteLateness()
	free.Store(200_000)
	leader.until("the follower slows writers", func() bool { return follower.report().GetMergeBacklog() > 100 })

	bucket.fault.Store("down")
	if leader.tryArchive(&archived, true) == nil {
		t.Fatal("the archive took a run")
	}
	leader.until("it slows nobody", func() bool { return follower.report().GetMergeBacklog() == 0 })
}
