package state

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func newCrewThatDeletes(t *testing.T, n int) *crew {
	c := newCrew(t, n)
	c.must(&pb.ClusterVersion{Version: version.V5})
	return c
}

func (r *rig) delete(name string) pb.Code {
	return r.do(request(&pb.DeletePoolRequest{Name: name}))[0].GetError().GetCode()
}

func TestADeletedPoolGivesBackAllItsShards(t *testing.T) {
	c := newCrewThatDeletes(t, 1)
	for round := range 3 {
		c.must(&pb.PoolSpec{Name: "typo", Shards: uint32(MaxShards - c.m.LivingShards() - 1)})
		c.acquire(0, fmt.Sprint("dock-", round))
		if c.acquire(0, "one-too-many"); c.m.Stats().Shards != MaxShards {
			t.Fatalf("there are %d shards", c.m.Stats().Shards)
		}
		if code := c.delete("typo"); code != 0 || c.m.Stats().Shards != round+1 {
			t.Fatalf("the deletion gave %v, and left %d shards", code, c.m.Stats().Shards)
		}
	}
	if listed := c.m.Query(request(&pb.ListShardsRequest{})).GetShards(); len(listed.GetShards()) != 3 || listed.GetNextPage() != nil {
		t.Errorf("the list is %v", listed)
	}
	if size := len(snapshotOf(c.m)); size > 16<<10 {
		t.Errorf("a snapshot of three shards has %d bytes", size)
	}
}

func TestAPoolInUseIsNotDeleted(t *testing.T) {
	c := newCrewThatDeletes(t, 1)
	refused := func(why string) {
		t.Helper()
		if code := c.delete("p"); code != pb.Code_CODE_REFUSED {
			t.Fatalf("%s, and the deletion gave %v", why, code)
		}
	}
	everything := func(wire.ShardID) bool { return true }
	c.must(&pb.PoolSpec{Name: "p", Shards: 3000, StartPaused: true})
	c.join(0)
	refused("it has a worker")
	c.must(&pb.JoinPoolRequest{Session: c.ids[0], Counter: c.session(0).counter + 1, Pool: "p", Leave: true})
	c.acquire(0, "p/2999")
	c.run(tickEvery, nothingFails)
	refused("a shard is held")
	c.release(0, everything)
	c.acquire(0, "p/2999")
	c.release(0, everything)
	refused("a worker has yet to hear of a grant")
	c.acquire(0, "p/2999")
	c.apply(bundleEntry(wire.Append{Shard: 2999, Secret: c.session(0).secret, Token: c.m.Token(2999), Seq: 1, Count: 1}))
	c.release(0, everything)
	c.run(tickEvery, nothingFails)
	c.must(&pb.TrimRequest{Shard: "p/2999", Before: 2})
	refused("it once had an event")
}

func TestAPoolThatWasGrownByMistakeShrinksAndIsDealtAgain(t *testing.T) {
	c := newCrewThatDeletes(t, 2)
	c.must(&pb.PoolSpec{Name: "p", Shards: 4})
	c.join(0)
	c.join(1)
	c.run(time.Second, nothingFails)
	c.apply(bundleEntry(wire.Append{Shard: 3, Secret: c.m.Holder(3), Token: c.m.Token(3), Seq: 1, Count: 1}))
	typo := request(&pb.PoolSpec{Name: "p", Shards: 400})
	c.do(typo)
	c.run(time.Second, nothingFails)
	token := c.m.Token(399)
	shrink := func(shards uint32, want pb.Code) {
		t.Helper()
		command := request(&pb.ShrinkPoolRequest{Name: "p", Shards: shards})
		command.Stamp = c.must(&pb.StampRequest{}).GetStamp().GetStamp()
		if got := c.do(command)[0].GetError(); got.GetCode() != want {
			t.Fatalf("shrinking to %d shards gave %v", shards, got)
		}
	}
	shrink(4, pb.Code_CODE_REFUSED)
	c.must(&pb.SetPoolStateRequest{Name: "p", State: pb.PoolState_POOL_STATE_PAUSED})
	c.run(time.Second, nothingFails)
	shrink(3, pb.Code_CODE_REFUSED)
	shrink(4, 0)
	typo.Stamp, typo.StampedByDoor = c.must(&pb.StampRequest{}).GetStamp().GetStamp(), true
	c.do(typo, request(&pb.SetPoolStateRequest{Name: "p", State: pb.PoolState_POOL_STATE_ACTIVE}))
	if c.run(time.Second, nothingFails); c.m.Shards() != 4 || !slices.Equal(c.loads(), []int{2, 2}) || !c.m.Gone(399, token) {
		t.Errorf("there are %d shards, and the workers have %v", c.m.Shards(), c.loads())
	}
}

func TestLateCommandsDoNotCrossADeletion(t *testing.T) {
	c := newCrewThatDeletes(t, 0)
	stamped := func(command *pb.Request) *pb.Request {
		command.Stamp = c.must(&pb.StampRequest{}).GetStamp().GetStamp()
		return command
	}
	typo := stamped(request(&pb.PoolSpec{Name: "p", Shards: 1000}))
	pause := stamped(request(&pb.SetPoolStateRequest{Name: "p", State: pb.PoolState_POOL_STATE_PAUSED}))
	seek := stamped(request(&pb.SeekRequest{Name: "p/0", To: &pb.SeekRequest_Cursor{Cursor: []byte("7")}}))
	deletion := stamped(request(&pb.DeletePoolRequest{Name: "p"}))
	unstamped := stamped(request(&pb.PoolSpec{Name: "p", Shards: 1000}))
	unstamped.StampedByDoor = true
	if c.do(typo, deletion, typo, unstamped); c.m.Shards() != 0 {
		t.Fatalf("a late copy has brought back %d shards", c.m.Shards())
	}
	answers := c.do(stamped(request(&pb.PoolSpec{Name: "p", Shards: 10})), deletion, pause, seek)
	if p := c.m.poolsBy["p"]; p == nil || !p.active() || len(c.m.Cursor(0)) > 0 || answers[1].GetError() != nil {
		t.Fatalf("late commands about the old pool were answered %v", answers)
	}
}

// Whatever is created and deleted, no token of a name or of an id goes down, no living shard or group's split moves, and snapshots hold.
func TestRandomDeletions(t *testing.T) {
	deleted, shrunk := 0, 0
	for seed := range uint64(30) {
		c, random := newCrewThatDeletes(t, 2), rand.New(rand.NewPCG(seed, 2))
		byName, byID, slots, splits := map[string]wire.Token{}, map[wire.ShardID]wire.Token{}, map[string]int{}, map[string]idRange{}
		for step := range 200 {
			i, name := random.IntN(2), fmt.Sprint("p", random.IntN(4))
			want, open := snapshotOf(c.m), c.m.BeginSnapshot()
			switch n := random.IntN(16); n {
			case 0, 1:
				partitions := 2 * random.Uint32N(2)
				c.do(request(&pb.PoolSpec{Name: name, Shards: 2 + 2*random.Uint32N(4), Partitions: partitions, Adopt: true, StartPaused: n == 0}))
				clear(slots) // adopted streams move
			case 2:
				c.must(&pb.PoolSpec{Name: fmt.Sprint("g", step), Shards: 2, Group: &pb.GroupSpec{}})
			case 3:
				c.acquire(i, fmt.Sprint(name, "/", random.IntN(2)))
			case 4:
				c.acquire(i, fmt.Sprint("named-", step))
			case 5:
				c.must(&pb.JoinPoolRequest{Session: c.ids[i], Counter: c.session(i).counter + 1, Pool: name, Blocks: random.IntN(2) == 0, Leave: random.IntN(3) == 0})
			case 6:
				c.must(&pb.CloseSessionRequest{Session: c.ids[i]})
				c.open(i)
			case 7:
				c.run(time.Second, func(int, wire.ShardID) bool { return random.IntN(4) == 0 })
			case 8:
				c.twin = reload(t, want)
			case 9, 10:
				if p := c.m.poolsBy[name]; p != nil && p.size > 1 {
					shrunk += one(c.do(request(&pb.ShrinkPoolRequest{Name: name, Shards: 1 + random.Uint32N(p.size-1)}))[0].GetError() == nil)
				}
			case 11:
				c.do(request(&pb.SetPoolStateRequest{Name: name, State: pb.PoolState(1 + random.IntN(2))}))
			default:
				if c.delete(name) == 0 {
					deleted++
					maps.DeleteFunc(slots, func(shard string, _ int) bool { return shard[:2] == name })
				}
			}
			checkBlocks(t, c.m)
			if got, _ := open.Next(nil); !bytes.Equal(got, want) {
				t.Fatalf("seed %d: step %d changed an open snapshot", seed, step)
			}
			living := 0
			for id := range wire.ShardID(c.m.Shards()) {
				shard, token := c.m.name(id), c.m.Token(id)
				if shard == "" {
					continue
				}
				if found, _ := c.m.Lookup(shard); found != id {
					t.Fatalf("seed %d: %s has the ids %d and %d", seed, shard, id, found)
				}
				if c.m.shard(id).phase != vacant && (token < byName[shard] || token < byID[id]) {
					t.Fatalf("seed %d: %s is held with the token %d, after %d and %d", seed, shard, token, byName[shard], byID[id])
				}
				next := token + wire.Token(one(c.m.shard(id).phase == vacant))
				if slot, known := slots[shard]; known && slot != c.m.slotOf(id) {
					t.Fatalf("seed %d: %s has left its slot", seed, shard)
				}
				living, byName[shard], byID[id], slots[shard] = living+1, max(byName[shard], next), max(byID[id], next), c.m.slotOf(id)
			}
			if living != c.m.Stats().Shards {
				t.Fatalf("seed %d: %d shards count as %d", seed, living, c.m.Stats().Shards)
			}
			for _, p := range c.m.pools {
				if p.group != nil {
					first, count := c.m.WidestRange(p.name)
					if split, known := splits[p.name]; known && split != (idRange{first, count}) {
						t.Fatalf("seed %d: the shares of %s are split anew", seed, p.name)
					}
					splits[p.name] = idRange{first, count}
				}
			}
		}
		if c.twin != nil && !bytes.Equal(snapshotOf(c.m), snapshotOf(c.twin)) {
			t.Fatalf("seed %d: the loaded machine has another state", seed)
		}
	}
	if deleted < 100 || shrunk < 50 {
		t.Errorf("only %d pools were deleted, and %d shrunk", deleted, shrunk)
	}
}
