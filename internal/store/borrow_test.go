package store

import (
	"testing"

	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/store/catalog"
)

// unmerging is for a node that seals like any other, and finds no group to merge.
var unmerging = Options{WindowBytes: small.WindowBytes, FanIn: 1000}

// oneGroup returns a history that is long enough for one merge, and too short for two.
func oneGroup(t *testing.T) *history {
	h := newHistory(1, 40)
	for n := newNode(t, h, newMem(9), unmerging); len(n.catalog.Runs()) < small.FanIn; n.settle() {
		h.grow(1)
	}
	return h
}

func leaderOf(t *testing.T, h *history, options Options, followers ...*node) *node {
	n := newNode(t, h, newMem(1), options, followers...)
	n.leading.Store(true)
	n.apply()
	must(t, n.WaitSealed(patience(t), n.cut))
	return n
}

func TestALeaderWaitsForAFollowersMergeAndCopiesIt(t *testing.T) {
	h := oneGroup(t)
	slow, follower := newNode(t, h, newMem(2), unmerging), newNode(t, h, newMem(3), small)
	slow.settle()
	leader := leaderOf(t, h, unmerging, slow, follower)
	borrowed := make(chan bool)
	go func() { borrowed <- leader.borrow(leader.catalog.Runs()) }()
	follower.settle()
	if !<-borrowed || len(leader.catalog.Runs()) != 1 || leader.catalog.Runs()[0] != follower.catalog.Runs()[0] {
		t.Errorf("the leader has %v and the follower %v", leader.catalog.Runs(), follower.catalog.Runs())
	}
	leader.check()
}

func TestALeaderTakesOnlyAWholeAndSoundRun(t *testing.T) {
	for name, spoil := range map[string]func(*testing.T, *node){
		"damaged": func(t *testing.T, n *node) {
			must(t, n.fs.(*disk.Mem).Corrupt(fileOf(n.catalog.Runs()[0]), 100, 1))
		},
		"trimmed": func(_ *testing.T, n *node) {
			n.history.trimSome()
			n.reclaim(false)
		},
		"stopped": func(_ *testing.T, n *node) { n.net.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			h := oneGroup(t)
			follower := newNode(t, h, newMem(2), small)
			follower.settle()
			leader := leaderOf(t, h, unmerging, follower)
			spoil(t, follower)
			if leader.borrow(leader.catalog.Runs()) || len(leader.catalog.Runs()) != small.FanIn {
				t.Errorf("the leader took %v", leader.catalog.Runs())
			}
			must(t, leader.readAll())
		})
	}
}

func TestALeaderMergesWhenItsFollowersDoNot(t *testing.T) {
	h := oneGroup(t)
	stuck := newNode(t, h, newMem(2), unmerging)
	stuck.settle()
	leader := leaderOf(t, h, small, stuck)
	h.grow(borrowGroups * int(h.last()))
	leader.apply()
	eventually(t, "the oldest group is merged", func() bool {
		oldest, _ := leader.catalog.Runs().Next(catalog.Origin)
		return oldest.Level > 0
	})
	leader.leading.Store(false)
	leader.settle()
	leader.check()
}
