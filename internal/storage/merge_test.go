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
	release()
	first()
	second()
	if n.check(); levelsOf(n.runs()) != "111" {
		t.Errorf("the runs have the levels %s", levelsOf(n.runs()))
	}
}

type stoppableClock struct {
	clock.System
	stoppedAt atomic.Int64
}

func (c *stoppableClock) Now() clock.Instant {
	return cmp.Or(clock.Instant(c.stoppedAt.Load()), c.System.Now())
}

func TestANodeStepsInOnlyForAMergeThatGetsNowhere(t *testing.T) {
	t.Parallel()
	disks := []*heldCreates{{FS: newMem(1)}, {FS: newMem(2)}}
	nodes := newSet(t, newHistory(1, 1), Options{FanIn: 2}, disks[0], disks[1])
	owner, other := nodes[0], nodes[1]
	clk := new(stoppableClock)
	other.shut()
	other.clock = clk
	other.open()
	owner.addWindows(2, 1000)
	clk.stoppedAt.Store(int64(clk.Now())) // or else a busy machine could make it count the first node as down
	eventually(t, "it hears its peer", func() bool { _, up := other.watcher.peersInOrder(); return up == 1 })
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
