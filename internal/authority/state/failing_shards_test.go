package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

// eachCrew runs a test for pools of several shapes, once they are dealt.
func eachCrew(t *testing.T, test func(t *testing.T, c *crew)) {
	for _, shape := range []struct{ workers, shards, block uint32 }{{2, 8, 1}, {4, 14, 1}, {6, 24, 1}, {3, 24, 4}, {4, 8, 1}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			t.Parallel()
			c := newCrew(t, int(shape.workers))
			c.m.BeginAt(version.V5)
			c.must(&pb.PoolSpec{Name: "p", Shards: shape.shards, Block: shape.block})
			for i := range c.ids {
				c.join(i)
			}
			c.run(5*time.Second, nothingFails)
			test(t, c)
		})
	}
}

// runReloading is run, with a twin from a new snapshot in each second.
func (c *crew) runReloading(d time.Duration, fails func(int, wire.ShardID) bool) {
	for range d / time.Second {
		c.twin = reload(c.tb, snapshotOf(c.m))
		c.run(time.Second, fails)
		if c.twin.FailingShards() != c.m.FailingShards() {
			c.tb.Fatalf("%d shards fail, and %d after a snapshot", c.m.FailingShards(), c.twin.FailingShards())
		}
	}
}

func (c *crew) isEven() bool {
	loads := c.loads()
	return slices.Max(loads)-slices.Min(loads) <= int(c.m.poolsBy["p"].block)
}

func TestAShardLeavesTheOneWorkerAtWhichItFails(t *testing.T) {
	eachCrew(t, func(t *testing.T, c *crew) {
		const bad = wire.ShardID(1)
		first := c.m.shard(bad).holder
		fails := func(i int, id wire.ShardID) bool { return id == bad && c.session(i).id == first }
		c.runReloading(3*time.Second, fails)
		token := c.m.Token(bad)
		c.runReloading(time.Minute, fails)
		if sh := c.m.shard(bad); sh.phase != held || sh.holder == first || sh.token != token {
			t.Errorf("its token went from %d to %d, and it is in phase %d at session %d", token, sh.token, sh.phase, sh.holder)
		}
		if !c.isEven() || c.m.FailingShards() != 0 {
			t.Errorf("the loads are %v, and %d shards fail everywhere", c.loads(), c.m.FailingShards())
		}
	})
}

func TestAShardThatFailsEverywhereIsReportedAndStays(t *testing.T) {
	eachCrew(t, func(t *testing.T, c *crew) {
		const bad = wire.ShardID(1)
		tried := map[int]bool{}
		fails := func(i int, id wire.ShardID) bool {
			if id == bad {
				tried[i] = true
			}
			return id == bad
		}
		c.runReloading(40*time.Second, fails)
		if len(tried) < min(len(c.ids), 3) {
			t.Errorf("it was tried at %d workers", len(tried))
		}
		others := func() uint64 { return c.m.totals.Grants - uint64(c.m.Token(bad)) }
		before := others()
		for range 30 {
			if c.runReloading(10*time.Second, fails); c.m.FailingShards() != 1 {
				t.Fatalf("%d shards are reported", c.m.FailingShards())
			}
		}
		if others() != before {
			t.Errorf("other shards were granted %d times", others()-before)
		}
		if c.runReloading(curedAfter+forgiveSeconds*time.Second, nothingFails); c.m.FailingShards() != 0 || !c.isEven() {
			t.Errorf("after the repair %d shards are reported, and the loads are %v", c.m.FailingShards(), c.loads())
		}
	})
}

func TestAShardThatFailedEverywhereStillMovesInTheEnd(t *testing.T) {
	c := newCrew(t, 2)
	c.m.BeginAt(version.V5)
	c.must(&pb.PoolSpec{Name: "p", Shards: 8})
	c.join(0)
	c.join(1)
	c.run(time.Minute, func(_ int, id wire.ShardID) bool { return id == 1 })
	last := c.m.shard(1).holder
	c.run(moveAgainEvery*forgiveSeconds*time.Second+curedAfter, func(i int, id wire.ShardID) bool { return id == 1 && c.session(i).id == last })
	if c.m.shard(1).holder == last || c.m.FailingShards() != 0 {
		t.Errorf("it has not moved, or %d shards are still reported", c.m.FailingShards())
	}
}

func TestFailuresThatAllWorkersShareMoveNothing(t *testing.T) {
	eachCrew(t, func(t *testing.T, c *crew) {
		loads := c.loads()
		c.runReloading(40*time.Second, func(int, wire.ShardID) bool { return true })
		if !c.isEven() || c.m.FailingShards() != c.m.Shards() {
			t.Errorf("the loads went from %v to %v, and %d shards are reported", loads, c.loads(), c.m.FailingShards())
		}
	})
}
