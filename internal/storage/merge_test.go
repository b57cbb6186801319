package storage

import (
	"cmp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/plan"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// mergeAside begins a call that merges windows, and returns a function that waits for its end.
func (n *node) mergeAside(trims Trims) (wait func()) {
	sealed, ended := n.history.at(n.sealed), make(chan error, 1)
	go func() { ended <- n.node.Set(0).Tidy(n.t.Context(), sealed, JobMergeWindows, trims) }()
	return func() { must(n.t, <-ended) }
}

// inQueue runs f under the lock of the queue of windows.
func (n *node) inQueue(f func(q *mergeQueue)) {
	q := &n.merges[0]
	q.mu.Lock()
	defer q.mu.Unlock()
	f(q)
}

func TestLaterGroupsAreMergedBesideASlowMerge(t *testing.T) {
	t.Parallel()
	n := newNode(t, newHistory(1, 1), newMem(1), Options{FanIn: 2})
	n.addWindows(2, plan.TinyGroup/2+100)
	stuck, resume := make(chan struct{}), make(chan struct{})
	stall, release := sync.OnceFunc(func() { close(stuck); <-resume }), sync.OnceFunc(func() { close(resume) })
	defer release()
	first := n.mergeAside(Trims{Last: 1, First: func(wire.ShardID) wire.Seq { stall(); return 0 }})
	<-stuck
	n.addWindows(4, plan.TinyGroup/2+100)
	second := n.mergeAside(Trims{})
	eventually(t, "the later groups are merged", func() bool { return levelsOf(n.runs()) == "0011" })
	// A node that has left its set removes its runs during such a pause, and no merge may put one back.
	time.AfterFunc(50*time.Millisecond, release)
	n.pauseUpkeep()()
	if levels := levelsOf(n.runs()); levels != "111" {
		t.Errorf("upkeep counts as paused while the runs have the levels %s", levels)
	}
	first()
	second()
	n.check()
}

type stoppableClock struct {
	clock.System
	stoppedAt atomic.Int64
}

func (c *stoppableClock) Now() clock.Instant {
	return cmp.Or(clock.Instant(c.stoppedAt.Load()), c.System.Now())
}

// hearPeerForGood restarts a node and stops its clock, so that no busy machine can make it count its peer as down.
func (n *node) hearPeerForGood() *stoppableClock {
	clk := new(stoppableClock)
	n.shut()
	n.clock = clk
	n.open()
	n.seal()
	clk.stoppedAt.Store(int64(clk.Now()))
	n.until("it hears its peer", func() bool { _, up := n.watcher.peersInOrder(); return up == 1 })
	return clk
}

func TestWindowsThatAPeerMergesInTwoStepsAreNotMergedInOneToo(t *testing.T) {
	t.Parallel()
	nodes := newSet(t, newHistory(1, 1), large, newMem(1), newMem(2))
	n, peer := nodes[0], nodes[1]
	n.addWindows(8, 3000)
	n.addWindows(4, 2000)
	n.hearPeerForGood()
	if saved := n.stock().SavedUp(n.runs()); len(saved) != 4 {
		t.Fatalf("it saves up %v", saved)
	}
	_, err := peer.rewrite(t.Context(), peer.runs()[8:10], 1, nil)
	must(t, err)
	must(t, n.tidy(Trims{}, JobMergeRuns))
	if saved := n.stock().SavedUp(n.runs()); len(saved) > 0 || len(n.runs()) != 12 {
		t.Errorf("it saves up %d runs, and has the levels %s", len(saved), levelsOf(n.runs()))
	}
}

func TestANodeStepsInOnlyForAMergeThatGetsNowhere(t *testing.T) {
	t.Parallel()
	disks := []*heldCreates{{FS: newMem(1)}, {FS: newMem(2)}}
	nodes := newSet(t, newHistory(1, 1), Options{FanIn: 2}, disks[0], disks[1])
	owner, other := nodes[0], nodes[1]
	owner.addWindows(2, 1000)
	clk := other.hearPeerForGood()
	for _, d := range disks {
		d.hold.Lock()
	}
	release := sync.OnceFunc(func() { disks[0].hold.Unlock(); disks[1].hold.Unlock() })
	defer release()
	var calls []func()
	// begins reports whether a node begins the merge in a call, once the group has waited for an hour.
	begins := func(n *node) (began bool) {
		var before *merger
		n.inQueue(func(q *mergeQueue) {
			before = q.newest
			for _, g := range q.due {
				g.Waited = time.Hour
			}
		})
		calls = append(calls, n.mergeAside(Trims{}))
		eventually(t, "the call has begun", func() (done bool) {
			n.inQueue(func(q *mergeQueue) { done, began = q.newest != before, len(q.busy) > 0 })
			return done
		})
		return began
	}
	lastProgress := func(ago time.Duration) {
		owner.mu.Lock()
		defer owner.mu.Unlock()
		owner.claims[0].merging.latest = owner.cfg.Clock.Now().Add(-ago)
	}
	owner.until("the first node has begun", func() bool { return begins(owner) })
	eventually(t, "it writes", func() bool { return disks[0].waiting.Load() == 1 })
	lastProgress(-time.Hour)
	other.until("the second node has heard of that", func() (heard bool) {
		if begins(other) {
			t.Fatal("it merges the same group")
		}
		other.inQueue(func(q *mergeQueue) {
			for _, g := range q.due {
				heard = g.Begun
			}
		})
		return heard
	})
	if begins(other) {
		t.Fatal("it stepped in, only because the group has waited long")
	}
	lastProgress(mergeStalls)
	other.until("it steps in", func() bool { return begins(other) })
	release()
	for _, wait := range calls {
		wait()
	}
	clk.stoppedAt.Store(0)
	owner.settle()
	other.check()
}
