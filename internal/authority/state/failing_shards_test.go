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
		if !c.isEven() || c.m.Stats().Failing != 0 {
			t.Errorf("the loads are %v, and %d shards fail everywhere", c.loads(), c.m.Stats().Failing)
		}
	})
}

func TestShardsThatFailAtOneWorkerDoNotSendEachOtherBack(t *testing.T) {
	for _, block := range []uint32{1, 4} {
		c := newCrew(t, 2)
		c.m.BeginAt(version.V6)
		c.must(&pb.PoolSpec{Name: "p", Shards: 48 * block, Block: block})
		for i := range c.ids {
			c.join(i)
		}
		c.run(time.Minute, nothingFails)
		held := c.session(0).holdingIn(c.m.poolsBy["p"]).shards
		bad := []wire.ShardID{slices.Min(held), slices.Max(held)}
		fails := func(i int, id wire.ShardID) bool { return i == 0 && slices.Contains(bad, id) }
		c.runReloading(3*time.Second, func(i int, id wire.ShardID) bool { return i == 0 && id == bad[0] })
		c.runReloading(3*time.Second, fails)
		grants := c.m.totals.Grants
		if c.runReloading(time.Minute, fails); c.m.totals.Grants != grants || !c.isEven() || c.m.Stats().Failing != 0 {
			t.Errorf("after %d more grants the loads are %v, and %d shards fail everywhere", c.m.totals.Grants-grants, c.loads(), c.m.Stats().Failing)
		}
	}
}

func TestAPoolWithProbationSendsNoShardBackToWhereItFails(t *testing.T) {
	c := newCrew(t, 2)
	c.m.BeginAt(version.V6)
	c.must(&pb.PoolSpec{Name: "p", Shards: 6})
	c.join(0)
	c.join(1)
	for round := range 12 {
		c.run(time.Minute, nothingFails)
		p := c.m.poolsBy["p"]
		p.probationUntil = c.m.clock.now + time.Minute // as after a young member's crash
		p.grants += uint64(round)                      // which varies the block that is picked
		c.twin = reload(t, snapshotOf(c.m))
		bad, failures := c.session(0).holdingIn(p).shards[0], 0
		c.run(20*time.Second, func(i int, id wire.ShardID) bool {
			fails := i == 0 && id == bad
			failures += one(fails)
			return fails
		})
		if failures > suspectStrikes {
			t.Errorf("in round %d, shard %d failed %d times at one worker", round, bad, failures)
		}
	}
}

func TestBalancingByLoadDoesNotSendAShardStraightBackToWhereItFails(t *testing.T) {
	c := newCrew(t, 2)
	c.m.BeginAt(version.V6)
	c.must(&pb.PoolSpec{Name: "p", Shards: 8})
	c.join(0)
	c.join(1)
	c.run(time.Minute, nothingFails)
	c.must(&pb.Rebalance{Pool: "p", Blocks: []*pb.Rebalance_Block{{Block: 0, Weight: 100}}})
	c.run(5*time.Second, nothingFails)
	const bad = wire.ShardID(1)
	sick, served := c.m.shard(bad).holder, 0
	for range 300 {
		c.run(time.Second, func(i int, id wire.ShardID) bool { return id == bad && c.session(i).id == sick })
		if served += one(c.m.shard(bad).holder != sick); c.m.Stats().Failing != 0 {
			t.Fatal("it is said to fail everywhere")
		}
	}
	if served < 280 {
		t.Errorf("it was at the sound worker for %d s of 300", served)
	}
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
			if c.runReloading(10*time.Second, fails); c.m.Stats().Failing != 1 {
				t.Fatalf("%d shards are reported", c.m.Stats().Failing)
			}
		}
		if others() != before {
			t.Errorf("other shards were granted %d times", others()-before)
		}
		if c.runReloading(curedAfter+forgiveSeconds*time.Second, nothingFails); c.m.Stats().Failing != 0 || !c.isEven() {
			t.Errorf("after the repair %d shards are reported, and the loads are %v", c.m.Stats().Failing, c.loads())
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
	if c.m.shard(1).holder == last || c.m.Stats().Failing != 0 {
		t.Errorf("it has not moved, or %d shards are still reported", c.m.Stats().Failing)
	}
}

func TestFailuresThatAllWorkersShareMoveNothing(t *testing.T) {
	eachCrew(t, func(t *testing.T, c *crew) {
		loads := c.loads()
		c.runReloading(40*time.Second, func(int, wire.ShardID) bool { return true })
		if !c.isEven() || c.m.Stats().Failing != c.m.Shards() {
			t.Errorf("the loads went from %v to %v, and %d shards are reported", loads, c.loads(), c.m.Stats().Failing)
		}
	})
}

func TestAStreamLeavesItsFailuresInADeletedPool(t *testing.T) {
	c := newCrew(t, 1)
	c.m.BeginAt(version.V5)
	c.acquire(0, "p/0")
	c.release(0, func(wire.ShardID) bool { return true })
	c.must(&pb.PoolSpec{Name: "p", Shards: 1, Adopt: true})
	c.join(0)
	c.run(40*time.Second, func(int, wire.ShardID) bool { return true })
	c.must(&pb.CloseSessionRequest{Session: c.ids[0]})
	if c.deal(); c.m.Stats().Failing != 1 {
		t.Fatal("the shard is not reported")
	}
	c.must(&pb.DeletePoolRequest{Name: "p"})
	c.twin = reload(t, snapshotOf(c.m))
	if c.must(&pb.PoolSpec{Name: "q", Shards: 1}); c.m.Stats().Failing != 0 {
		t.Error("it is still reported")
	}
}

// With a long lease, the shard has used up its tries before any other member has shown that it can work.
func TestAShardThatFailsFromTheStartIsStillTriedElsewhere(t *testing.T) {
	c := newCrew(t, 2)
	c.m.BeginAt(version.V5)
	c.must(&pb.PoolSpec{Name: "p", Shards: 8})
	for i := range c.ids {
		c.ids[i] = c.must(&pb.OpenSessionRequest{Secret: c.index + 1, LeaseMs: 60_000}).GetUpdate().GetSession()
		c.join(i)
	}
	c.run(5*time.Second, nothingFails)
	const bad = wire.ShardID(1)
	first := c.m.shard(bad).holder
	c.run(90*time.Second, func(i int, id wire.ShardID) bool { return id == bad && c.session(i).id == first })
	if sh := c.m.shard(bad); sh.phase != held || sh.holder == first || c.m.Stats().Failing != 0 {
		t.Errorf("it is in phase %d at session %d, and %d shards fail everywhere", sh.phase, sh.holder, c.m.Stats().Failing)
	}
}

// While one block is recalled, most of the worker's other shards fail. Once it has both again, only half do.
func TestAWorkerThatFailsOnHalfOfItsShardsDoesNotKeepThem(t *testing.T) {
	c := newCrew(t, 3)
	c.m.BeginAt(version.V6)
	c.must(&pb.PoolSpec{Name: "p", Shards: 18, Block: 3})
	for i := range c.ids {
		c.join(i)
	}
	c.run(time.Minute, nothingFails)
	held := slices.Sorted(slices.Values(c.session(0).holdingIn(c.m.poolsBy["p"]).shards))
	first, later := held[0], held[4:]
	for c.m.shard(held[1]).phase != recalled {
		c.release(0, func(id wire.ShardID) bool { return id == first })
		c.apply(wire.TickEntry(tickEvery))
	}
	r := &pb.ReleaseRequest{Session: c.ids[0], Counter: c.session(0).counter + 1}
	for _, id := range later {
		r.Leases = append(r.Leases, &pb.LeaseRef{ShardId: uint32(id), Token: uint64(c.m.Token(id))})
	}
	c.must(r)
	c.runReloading(35*time.Second, func(i int, id wire.ShardID) bool { return i == 0 && (id == first || slices.Contains(later, id)) })
	if n := c.m.Stats().Failing; n != 0 {
		t.Errorf("%d shards count as failing everywhere, and the loads are %v", n, c.loads())
	}
}
