package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// crew is some sessions that renew on time.
type crew struct {
	*rig
	ids []*pb.Session
}

func newCrew(t *testing.T, n int) *crew {
	c := &crew{rig: newRig(t), ids: make([]*pb.Session, n)}
	for i := range n {
		c.open(i)
	}
	return c
}

func (c *crew) open(i int) {
	c.ids[i] = c.must(&pb.OpenSessionRequest{Secret: c.index + 1, LeaseMs: 2000}).GetUpdate().GetSession()
}

func (c *crew) session(i int) *session { return c.m.bySecret[wire.Secret(c.ids[i].Secret)] }

func (c *crew) join(i int) {
	c.must(&pb.JoinPoolRequest{Session: c.ids[i], Counter: c.session(i).counter + 1, Pool: "p"})
}

func (c *crew) acquire(i int, name string) {
	c.must(&pb.AcquireRequest{Session: c.ids[i], Counter: c.session(i).counter + 1, Shards: []string{name}, Wait: true})
}

// release gives back the shards that a session is asked for, and those of the others that it wants to.
func (c *crew) release(i int, wants func(wire.ShardID) bool) {
	r := &pb.ReleaseRequest{Session: c.ids[i], Counter: c.session(i).counter + 1}
	for id := range wire.ShardID(c.m.Shards()) {
		if sh := c.m.shard(id); sh.holder == c.session(i).id && (sh.phase == recalled || sh.phase == held && wants(id)) {
			r.Leases = append(r.Leases, &pb.LeaseRef{ShardId: uint32(id), Token: uint64(sh.token)})
		}
	}
	c.must(r)
}

// run passes time, in which a session's handler fails at once for the shards that fails names.
func (c *crew) run(d time.Duration, fails func(session int, id wire.ShardID) bool) {
	for range d / tickEvery {
		c.apply(wire.TickEntry(tickEvery))
		for i, id := range c.ids {
			s := c.session(i)
			c.must(&pb.RenewRequest{Session: id, Number: s.number + 1, Heard: s.number, Have: s.log.version()})
			c.release(i, func(id wire.ShardID) bool { return fails(i, id) })
		}
		c.deal()
	}
}

func (c *crew) loads() (loads []int) {
	for i := range c.ids {
		loads = append(loads, len(c.session(i).holdingIn(c.m.poolsBy["p"]).shards))
	}
	return loads
}

func nothingFails(int, wire.ShardID) bool { return false }

func TestOnlyAWorkersOwnFailuresCostItsShards(t *testing.T) {
	for name, c := range map[string]struct {
		fails func(int, wire.ShardID) bool
		want  []int
	}{
		"one worker":   {func(i int, _ wire.ShardID) bool { return i == 0 }, []int{0, 4, 4, 4}},
		"most workers": {func(i int, _ wire.ShardID) bool { return i != 3 }, []int{0, 0, 0, 12}},
		"every worker": {func(int, wire.ShardID) bool { return true }, []int{3, 3, 3, 3}},
		"one shard":    {func(_ int, id wire.ShardID) bool { return id == 5 }, []int{3, 3, 3, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			crew := newCrew(t, 4)
			crew.must(&pb.PoolSpec{Name: "p", Shards: 12})
			for i := range 4 {
				crew.join(i)
			}
			crew.run(5*time.Second, nothingFails)
			crew.run(2*time.Second, c.fails)
			crew.twin = reload(t, snapshotOf(crew.m))
			right := 0
			for range 600 {
				crew.run(time.Second, c.fails)
				right += one(slices.Equal(crew.loads(), c.want))
			}
			if t.Log(right); right < 570 {
				t.Errorf("the loads were %v for only %d s of 600, and are now %v", c.want, right, crew.loads())
			}
			if crew.run(longestPenalty+time.Minute, nothingFails); !slices.Equal(crew.loads(), []int{3, 3, 3, 3}) {
				t.Errorf("after the repair the loads are %v", crew.loads())
			}
		})
	}
}

// Whatever comes between an adoption and the last resume, tokens only grow, snapshots load, and every shard is dealt in the end.
func TestRandomPausesAndAdoptions(t *testing.T) {
	const shards = 9
	for seed := range uint64(40) {
		c, random := newCrew(t, 3), rand.New(rand.NewPCG(seed, 1))
		var tokens [shards]wire.Token
		for step := range 300 {
			i, p := random.IntN(3), c.m.poolsBy["p"]
			switch n := random.IntN(10); {
			case step == 20:
				want, open := snapshotOf(c.m), c.m.BeginSnapshot()
				c.must(&pb.PoolSpec{Name: "p", Shards: shards, Block: 1 + random.Uint32N(3), Adopt: true, StartPaused: n < 5, RebalanceDelayMs: 50})
				if got, _ := open.Next(nil); !bytes.Equal(got, want) {
					t.Fatalf("seed %d: the adoption changed an open snapshot", seed)
				}
			case n < 3:
				c.acquire(i, fmt.Sprint("p/", random.IntN(shards)))
			case n == 3:
				c.release(i, func(wire.ShardID) bool { return random.IntN(2) == 0 })
			case n == 4:
				c.must(&pb.CloseSessionRequest{Session: c.ids[i]})
				c.open(i)
			case n == 5:
				c.twin = reload(t, snapshotOf(c.m))
			case n == 6 && p != nil:
				c.must(&pb.SetPoolStateRequest{Name: "p", State: pb.PoolState(1 + random.IntN(3))})
			case n == 7 && p != nil:
				c.join(i)
			default:
				if c.run(6*tickEvery, nothingFails); p != nil && !p.active() && p.inPhase[held] != p.byName {
					t.Fatalf("seed %d: a paused pool has dealt shards that it has not recalled", seed)
				}
			}
			for index := range tokens {
				if id, ok := c.m.Lookup(fmt.Sprint("p/", index)); ok && c.m.Token(id) >= tokens[index] {
					tokens[index] = c.m.Token(id)
				} else if tokens[index] != 0 {
					t.Fatalf("seed %d: p/%d has lost its token", seed, index)
				}
			}
		}
		c.must(&pb.SetPoolStateRequest{Name: "p", State: pb.PoolState_POOL_STATE_ACTIVE})
		c.join(0)
		c.run(time.Minute, func(_ int, id wire.ShardID) bool { return c.m.shard(id).byName() })
		if p := c.m.poolsBy["p"]; p.inPhase[held] != shards || p.byName != 0 || c.m.waiters != 0 || c.m.Shards() != shards {
			t.Fatalf("seed %d: in the end %v, with %d held by name and %d waiters", seed, p.info(), p.byName, c.m.waiters)
		}
		checkBlocks(t, c.m)
	}
}

func TestALateCopyOfAPauseUndoesNoResume(t *testing.T) {
	r := newRig(t)
	r.must(&pb.PoolSpec{Name: "p", Shards: 1})
	stamped := func(state pb.PoolState) *pb.Request {
		command := request(&pb.SetPoolStateRequest{Name: "p", State: state})
		command.Stamp = r.must(&pb.StampRequest{}).GetStamp().GetStamp()
		return command
	}
	pause, resume := stamped(pb.PoolState_POOL_STATE_PAUSED), stamped(pb.PoolState_POOL_STATE_ACTIVE)
	if r.do(pause, resume, pause); !wire.IsStamped(pause) || !r.m.poolsBy["p"].active() {
		t.Fatal("the pool is paused")
	}
}
