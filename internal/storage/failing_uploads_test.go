package storage

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/version"
)

// behindASlowArchive returns a set whose overdue runs take more of its disks than is free.
func behindASlowArchive(t *testing.T, at uint8) (leader, follower *node, bucket *faultyBucket, archived *record) {
	free := new(atomic.Uint64)
	bucket = &faultyBucket{Bucket: archive.Folder{FS: newMem(9), Dir: "cluster"}}
	free.Store(1 << 40)
	h := newHistory(1, 1)
	h.version = at
	nodes := newSet(t, h, Options{FanIn: 2, Bucket: bucket}, crowdedFS{newMem(1), free}, crowdedFS{newMem(2), free})
	leader, follower = nodes[0], nodes[1]
	leader.addWindows(2, 1000)
	must(t, leader.tryAttach())
	leader.settle()
	leader.later += time.Second
	archived = new(record)
	must(t, leader.tryArchive(archived, true))

	leader.addWindows(8, 100_000)
	leader.settle()
	leader.later += time.Hour
	leader.until("archiving is late", follower.archivingIsLate)
	free.Store(700_000)
	follower.noteLateness()
	free.Store(200_000)
	return leader, follower, bucket, archived
}

func TestFollowersSlowNoWriterWhileTheLeadersUploadsFail(t *testing.T) {
	t.Parallel()
	leader, follower, bucket, archived := behindASlowArchive(t, version.Newest)
	leader.until("the follower slows writers", func() bool { return follower.report().GetMergeBacklog() > 100 })

	bucket.fault.Store("down")
	if leader.tryArchive(archived, true) == nil {
		t.Fatal("the archive took a run")
	}
	leader.until("it slows nobody", func() bool { return follower.report().GetMergeBacklog() == 0 })
}

func TestTheArchiveSlowsNoWriterWhileNodesCannotTellOfTheirUploads(t *testing.T) {
	t.Parallel()
	_, follower, _, _ := behindASlowArchive(t, version.V7)
	if follower.noteLateness(); follower.report().GetMergeBacklog() != 0 {
		t.Errorf("it reports a backlog of %d", follower.report().GetMergeBacklog())
	}
}

func TestAFollowersOwnFailureIsNoFailedUpload(t *testing.T) {
	t.Parallel()
	n := newNode(t, newHistory(1, 1), newMem(1), Options{Bucket: archive.Folder{FS: newMem(9), Dir: "cluster"}})
	for _, leads := range []bool{false, true} {
		_, _ = n.archiver.Round(t.Context(), leads) // only to give it the role
		_ = n.problems.report(archiving, errors.New("access denied"))
		if said := n.listNow(new(pb.ListRuns)).GetUploadsFail(); said != leads {
			t.Errorf("it leads: %v, and says that uploads fail: %v", leads, said)
		}
	}
}
