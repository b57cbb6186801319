package storage

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/plan"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/version"
)

// ownWay is one node's way to a bucket. It counts the reads of objects' first blocks.
type ownWay struct {
	archive.Bucket
	reads atomic.Int64
}

func (w *ownWay) Get(ctx context.Context, name string, b []byte, offset int64) error {
	if objectHasEvents(name) && offset == 0 {
		w.reads.Add(1)
	}
	return w.Bucket.Get(ctx, name, b, offset)
}

// sendingSet has two groups of windows that are due, and followers that have said that they upload.
type sendingSet struct {
	*record
	t                     *testing.T
	leader, first, second *node
	store                 *volume
	bucket                *faultyBucket
	leadersWay            *ownWay
}

func newSendingSet(t *testing.T) sendingSet { return sendingSetAt(t, version.Newest) }

func sendingSetAt(t *testing.T, clusterVersion uint8) sendingSet {
	s := sendingSet{record: new(record), t: t, store: &volume{mem: newMem(9)}}
	s.bucket = &faultyBucket{Bucket: s.store}
	s.leadersWay = &ownWay{Bucket: s.bucket}
	v := newVoter(t, newHistory(4, 20))
	v.version = clusterVersion
	s.leader = v.add(newMem(1), withBucket(s.leadersWay))
	s.first, s.second, v.leader = v.add(newMem(2), withBucket(s.bucket)), v.add(newMem(3), withBucket(s.bucket)), s.leader.cfg.ID
	v.poll()
	v.addWindows(6, 200)
	must(t, s.leader.tryAttach())
	must(t, errors.Join(s.first.tryArchive(s.record, false), s.second.tryArchive(s.record, false)))
	s.awaitWord()
	return s
}

// awaitWord waits until each node has heard what the others now say.
func (s sendingSet) awaitWord() {
	for _, n := range s.leader.nodes {
		for _, peer := range s.leader.nodes {
			n.until("it has heard from its peer", func() bool {
				sends, sent := peer.archiver.Sends()
				n.mu.Lock()
				defer n.mu.Unlock()
				return peer == n || slices.ContainsFunc(n.watcher.peerViews(n.cfg.Clock.Now()), func(p plan.Peer) bool {
					return p.ID == peer.cfg.ID && p.Sends == sends && len(p.Sent) == len(sent)
				})
			})
		}
	}
}

func (s sendingSet) merge(n *node, group int) {
	_, err := n.rewrite(s.t.Context(), n.runs()[3*group:][:3], archiver.Level, nil)
	must(s.t, err)
}

func (s sendingSet) mergeAndSend(n *node) {
	s.merge(n, 0)
	must(s.t, n.tryArchive(s.record, false))
	s.awaitWord()
}

// pass lets service time go by, with the followers' rounds.
func (s sendingSet) pass(d time.Duration) {
	s.leader.later += d
	must(s.t, errors.Join(s.first.tryArchive(s.record, false), s.second.tryArchive(s.record, false)))
	s.awaitWord()
}

// finish demands that the first group gets into the archive, and that every node then reads all events.
func (s sendingSet) finish() {
	s.t.Helper()
	s.leader.until("the first group is archived", func() bool {
		for _, n := range s.leader.nodes {
			must(s.t, errors.Join(n.tidy(Trims{}, JobMergeWindows), n.tryArchive(s.record, n == s.leader)))
		}
		return !slices.ContainsFunc(s.leader.nodes, func(n *node) bool { return !n.runs()[0].Archived })
	})
	checkAll(s.leader.nodes)
}

func TestAGroupIsUploadedByItsMergerAndCopiedByNobody(t *testing.T) {
	t.Parallel()
	s := newSendingSet(t)
	s.merge(s.first, 0)
	s.merge(s.second, 1)
	if must(t, s.leader.tidy(Trims{}, JobMergeWindows)); s.leader.countRuns(isDue) > 0 {
		t.Fatalf("the leader has copied a run: %v", s.leader.runs())
	}
	must(t, errors.Join(s.first.tryArchive(s.record, false), s.second.tryArchive(s.record, false)))
	if s.awaitWord(); s.store.uploads != 2 || s.first.countRuns(isArchived) > 0 {
		t.Fatalf("after %d uploads, the merger has %v", s.store.uploads, s.first.runs())
	}
	must(t, s.leader.tryArchive(s.record, true))
	// These objects are so small that the first chunk is all of one, and it is fetched for the index too.
	if reads := s.leadersWay.reads.Load(); s.leader.countRuns(isArchived) != 2 || s.store.uploads != 2 || reads != 4 {
		t.Fatalf("after %d uploads and %d reads, the leader has %v", s.store.uploads, reads, s.leader.runs())
	}
	s.finish()
}

func TestAFollowerStoresNoRunBeforeItsPeerHasStoredTheOneBefore(t *testing.T) {
	t.Parallel()
	s := newSendingSet(t)
	s.merge(s.second, 1)
	if must(t, s.second.tryArchive(s.record, false)); s.store.uploads > 0 {
		t.Fatal("a run was uploaded before the earlier group was merged")
	}
	s.merge(s.first, 0)
	ended := make(chan error)
	go func() {
		_, err := s.second.archiver.Round(t.Context(), false)
		ended <- err
	}()
	select {
	case err := <-ended:
		t.Fatalf("the later run's round has ended first, with %v", err)
	case <-time.After(200 * time.Millisecond):
	}
	_, err := s.first.archiver.Round(t.Context(), false)
	if must(t, errors.Join(err, <-ended)); s.store.uploads != 2 {
		t.Errorf("there were %d uploads", s.store.uploads)
	}
}

func TestAFollowersUploadThatChangedAnEventIsNotCommitted(t *testing.T) {
	t.Parallel()
	s := newSendingSet(t)
	faulty := s.first
	must(t, faulty.withContents(t.Context(), withAFlip(faulty.runs()[:3]), func(c run.Contents) error {
		draft, err := faulty.write(t.Context(), c, func() {})
		must(t, err)
		return faulty.install(draft)
	}))
	must(t, faulty.tryArchive(s.record, false))
	s.awaitWord()
	if err := s.leader.tryArchive(s.record, true); err == nil || !strings.Contains(err.Error(), run.ErrDiffers.Error()) || len(s.runs) > 0 {
		t.Fatalf("the leader has committed %v, with %v", s.runs, err)
	}
	s.pass(20 * time.Second)
	s.merge(s.leader, 0) // as it does once it has refused the copy
	must(t, s.leader.tryArchive(s.record, true))
	s.finish()
}

func TestTheLeaderReplacesAFollowersSpoiledUpload(t *testing.T) {
	t.Parallel()
	s := newSendingSet(t)
	s.store.spoilNext = true
	s.mergeAndSend(s.first)
	if s.leader.tryArchive(s.record, true) == nil || len(s.runs) > 0 {
		t.Fatalf("the leader has committed %v", s.runs)
	}
	s.pass(20 * time.Second)
	s.finish()
}

func TestTheLeaderLooksForAComparedObjectAgainBeforeItGivesUpItsWindows(t *testing.T) {
	t.Parallel()
	s := newSendingSet(t)
	s.mergeAndSend(s.first)
	change, err := s.leader.archiver.Round(t.Context(), true)
	if must(t, err); len(change.GetAdd()) != 1 {
		t.Fatalf("the round gave %v", change)
	}
	s.runs = []string{change.GetAdd()[0].GetName()}
	object := s.first.runs()[0]
	must(t, s.store.Delete(t.Context(), object.File()))
	if s.leader.archiver.CheckTakesOver(t.Context(), object.Info) == nil || s.leader.tryArchive(s.record, true) == nil || s.leader.countRuns(isArchived) > 0 {
		t.Fatalf("the leader is left with %v", s.leader.runs())
	}
	must(t, s.first.tryArchive(s.record, false)) // which puts it back
	s.finish()
}

func TestAComparisonDoesNotVouchForALaterUpload(t *testing.T) {
	t.Parallel()
	s := newSendingSet(t)
	s.mergeAndSend(s.first)
	_, err := s.leader.archiver.Round(t.Context(), true)
	must(t, err)
	s.merge(s.leader, 0)
	own := s.leader.runs()[0]
	s.store.spoilNext = true
	if must(t, s.leader.archiver.Put(t.Context(), own)); own != s.first.runs()[0] || s.leader.archiver.CheckTakesOver(t.Context(), own.Info) == nil {
		t.Errorf("%v may go for a spoiled object", own)
	}
}

func TestPeersCopyAMergedRunWhileTheArchiveIsDown(t *testing.T) {
	t.Parallel()
	s := newSendingSet(t)
	s.bucket.fault.Store("down")
	if s.merge(s.first, 0); s.first.tryArchive(s.record, false) == nil {
		t.Fatal("the upload has not failed")
	}
	s.leader.until("the peers have the run", func() bool {
		must(t, errors.Join(s.leader.tidy(Trims{}, JobMergeWindows), s.second.tidy(Trims{}, JobMergeWindows)))
		return isDue(s.leader.runs()[0]) && isDue(s.second.runs()[0])
	})
	must(t, errors.Join(s.leader.readAll(), s.second.readAll()))
	s.bucket.fault.Store("")
	s.finish()
}

func TestTheLeaderUploadsARunOnceTheWordOfItsFollowerHasLapsed(t *testing.T) {
	t.Parallel()
	s := newSendingSet(t)
	s.merge(s.first, 0)
	s.merge(s.leader, 0)
	if must(t, s.leader.tryArchive(s.record, true)); len(s.runs) > 0 {
		t.Fatal("the leader has not left the run to its follower")
	}
	s.leader.later += 6 * time.Second
	s.awaitWord()
	if must(t, s.leader.tryArchive(s.record, true)); len(s.runs) != 1 {
		t.Errorf("the archive has %v", s.runs)
	}
}

func TestFollowersUploadOnlyInCalm(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(sendingSet){
		"an erasure":          func(s sendingSet) { s.leader.voter.erasure = &pb.ErasureState{Index: catalog.Origin} },
		"a change of members": func(s sendingSet) { s.leader.changing = true },
		"a leader elsewhere":  func(s sendingSet) { s.leader.leader = 9 },
	} {
		s := newSendingSet(t)
		s.merge(s.first, 0)
		disturb(s)
		must(t, s.first.tryArchive(s.record, false))
		if sends, _ := s.first.archiver.Sends(); sends || s.store.uploads > 0 {
			t.Errorf("a follower uploads during %s", name)
		}
	}
}

func TestOnlyTheLeaderUploadsBeforeVersion8(t *testing.T) {
	t.Parallel()
	s := sendingSetAt(t, version.V7)
	s.mergeAndSend(s.first)
	if sends, _ := s.first.archiver.Sends(); sends || s.store.uploads > 0 {
		t.Error("a follower uploads")
	}
	s.finish()
}
