package storage

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/plan"
)

// ledSet has two groups of windows that are due for the archive, and a ledger that names its leader.
type ledSet struct {
	*record
	t                     *testing.T
	leader, first, second *node
	store                 *volume
}

func newLedSet(t *testing.T) ledSet {
	s := ledSet{record: new(record), t: t, store: &volume{mem: newMem(9)}}
	v := newVoter(t, newHistory(4, 20))
	s.leader, s.first, s.second = v.add(newMem(1), withBucket(s.store)), v.add(newMem(2), withBucket(s.store)), v.add(newMem(3), withBucket(s.store))
	v.leader = s.leader.cfg.ID
	v.poll()
	v.addWindows(6, 200)
	must(t, s.leader.tryAttach())
	s.followersRounds()
	return s
}

func (s ledSet) followersRounds() {
	s.t.Helper()
	must(s.t, errors.Join(s.first.tryArchive(s.record, false), s.second.tryArchive(s.record, false)))
}

func (s ledSet) merge(n *node, group int) {
	s.t.Helper()
	_, err := n.rewrite(s.t.Context(), n.runs()[3*group:][:3], archiver.Level, nil)
	must(s.t, err)
}

// awaitViews waits until each node has heard from both peers since now.
func (s ledSet) awaitViews() {
	s.leader.addWindows(1, 200)
	for _, n := range s.leader.nodes {
		n.until("it has heard from its peers", func() bool {
			n.mu.Lock()
			defer n.mu.Unlock()
			views := n.watcher.peerViews(n.cfg.Clock.Now())
			return len(views) == 2 && !slices.ContainsFunc(views, func(p plan.Peer) bool { return p.Sealed < s.leader.sealed })
		})
	}
}

// commit has the first follower merge the first group, and the leader commit it. No node has given up its runs yet.
func (s ledSet) commit() {
	s.t.Helper()
	s.merge(s.first, 0)
	s.leader.until("the group is committed", func() bool {
		must(s.t, errors.Join(s.leader.tidy(Trims{}, JobMergeWindows), s.second.tidy(Trims{}, JobMergeWindows)))
		s.followersRounds()
		change, err := s.leader.archiver.Round(s.t.Context(), true)
		for _, added := range change.GetAdd() {
			s.runs = append(s.runs, added.GetName())
		}
		must(s.t, err)
		return len(s.runs) > 0
	})
}

func TestTheLeaderLeavesNoUploadToAFollower(t *testing.T) {
	t.Parallel()
	s := newLedSet(t)
	s.merge(s.first, 0)
	s.merge(s.leader, 0)
	s.awaitViews()
	if must(t, s.leader.tryArchive(s.record, true)); s.leader.countRuns(isArchived) != 1 {
		t.Errorf("while its followers do nothing, the leader is left with %v", s.leader.runs())
	}
}

func TestAFollowersRoundEndsWhileItsPeerDoesNothing(t *testing.T) {
	t.Parallel()
	s := newLedSet(t)
	s.merge(s.first, 0)
	s.merge(s.second, 1)
	s.awaitViews()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := s.second.archiver.Round(ctx, false); err != nil || ctx.Err() != nil {
		t.Fatalf("the round has ended with %v, and its context with %v", err, ctx.Err())
	}
	s.leader.leader = s.second.cfg.ID
	s.merge(s.second, 0)
	if must(t, s.second.tryArchive(s.record, true)); s.second.countRuns(isArchived) != 2 {
		t.Errorf("the new leader is left with %v", s.second.runs())
	}
}

func TestASlowerPeerPutsBackAnObjectThatItsMergerHasGivenUp(t *testing.T) {
	t.Parallel()
	s := newLedSet(t)
	s.commit()
	object := s.first.runs()[0].File()
	must(t, errors.Join(s.first.tryArchive(s.record, false), s.leader.tryArchive(s.record, true)))
	if !s.first.runs()[0].Archived || !s.leader.runs()[0].Archived {
		t.Fatalf("the merger has %v, and the leader %v", s.first.runs(), s.leader.runs())
	}
	must(t, s.store.Delete(t.Context(), object))
	must(t, s.second.tryArchive(s.record, false))
	checkAll(s.leader.nodes)
}

func TestTheLeaderReadsAnObjectAgainBeforeItGivesUpItsRun(t *testing.T) {
	t.Parallel()
	s := newLedSet(t)
	s.commit()
	s.store.spoilNext = true
	must(t, s.first.archiver.Put(t.Context(), s.first.runs()[0]))
	must(t, s.leader.tryArchive(s.record, true))
	must(t, s.leader.archiver.Verify(t.Context(), s.leader.runs()[0].Info))
}
