package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

type grantOf struct {
	epoch uint64
	id    wire.ShardID
	token wire.Token
}

// storedUnder is what a grant has stored, in the terms of a settlement.
type storedUnder struct {
	end   wire.Seq
	saves uint64
}

// reuse is a cluster whose ids keep changing hands.
type reuse struct {
	*crew
	random *rand.Rand
	grants map[grantOf]storedUnder
	ranges []wire.Range // what the history store has
}

func newReuse(t *testing.T, seed uint64) *reuse {
	r := &reuse{crew: &crew{rig: newRigWithEpoch(t), ids: make([]*pb.Session, 2)}, random: rand.New(rand.NewPCG(seed, 3)), grants: map[grantOf]storedUnder{}}
	r.applied = func() { r.ranges = append(r.ranges, r.out.Ended...) }
	r.open(0)
	r.open(1)
	return r
}

// store notes every grant, and appends under some.
func (r *reuse) store() {
	for id := range wire.ShardID(r.m.Shards()) {
		sh := r.m.shard(id)
		if !r.m.live(sh) {
			continue
		}
		g := grantOf{r.m.Epochs().ID(), id, sh.token}
		stored := r.grants[g]
		if n := r.random.IntN(40); n < 4 {
			a := wire.Append{Seq: sh.last + 1, Count: 1}
			p, block := r.m.blockAt(id)
			if n > 0 || p != nil {
				var items []wire.Item
				if n == 0 {
					items = []wire.Item{{Shard: int(block * p.block)}}
				}
				a = wire.Save{Number: stored.saves + 1, Next: sh.last + 1, Cursor: []byte("c")}.Head(nil, items)
			}
			a.Secret, a.Shard, a.Token = r.m.sessions[sh.holder].secret, id, sh.token
			if r.apply(bundleEntry(a)); r.out.Statuses[0] == wire.Stored {
				stored = storedUnder{r.m.shard(id).last + 1, stored.saves + uint64(one(a.IsSave()))}
			}
		}
		r.grants[g] = stored
	}
}

func (r *reuse) step() {
	i, name, size := r.random.IntN(2), fmt.Sprint("p", r.random.IntN(3)), 2+2*r.random.Uint32N(4)
	switch r.random.IntN(14) {
	case 0, 1:
		r.do(request(&pb.PoolSpec{Name: name, Shards: size, Partitions: []uint32{0, 2, size}[r.random.IntN(3)], Adopt: true}))
	case 2:
		r.do(request(&pb.PoolSpec{Name: name, Shards: 2, Group: &pb.GroupSpec{}}))
	case 3:
		name = fmt.Sprint("inbox-", r.random.Uint64())
		r.must(&pb.PoolSpec{Name: name, Shards: 2, Inbox: &pb.InboxSpec{Producers: 4}})
		r.apply(bundleEntry(publishOf(r.findInbox(0, name), inbox.Producer{Sum: 1}, 1, 8)))
	case 4:
		r.acquire(i, fmt.Sprint(name, "/", r.random.IntN(2)))
	case 5, 6:
		p := r.m.poolsBy[name]
		r.must(&pb.JoinPoolRequest{Session: r.ids[i], Counter: r.session(i).counter + 1, Pool: name, Blocks: p != nil && p.inner != nil})
		r.deal()
	case 7, 8:
		r.must(&pb.CloseSessionRequest{Session: r.ids[i]})
		r.open(i)
		r.deal()
	case 9:
		r.run(time.Second, func(int, wire.ShardID) bool { return r.random.IntN(8) == 0 })
	case 10:
		r.do(request(&pb.ShrinkPoolRequest{Name: name, Shards: size / 2}))
	default:
		r.do(request(&pb.DeletePoolRequest{Name: name}), request(&pb.DeletePoolRequest{Name: name, Group: true}))
	}
	r.store()
}

// fork returns a function that loses all that has happened since, in a recovery.
func (r *reuse) fork() func() {
	state, index, grants, ranges := snapshotOf(r.m), r.index, maps.Clone(r.grants), len(r.ranges)
	return func() {
		r.m, r.twin, r.index, r.ranges = reload(r.tb, state), nil, index, r.ranges[:ranges]
		for g := range r.grants {
			r.grants[g] = grants[g]
		}
		r.recover(&pb.Recovery{LongestLeaseMs: new(uint32(0))})
		r.untilOpen(r.index + 1)
		for i := range r.ids {
			r.open(i)
		}
	}
}

// settle answers as a server does.
func (r *reuse) settle(g grantOf) (storedUnder, error) {
	if r.m.Gone(g.id, g.token) || r.m.LostGrant(g.epoch, g.id, g.token) {
		return storedUnder{}, nil
	} else if err := r.m.CheckGrant(g.id, g.token); err != nil {
		return storedUnder{}, err
	}
	ended, end, older := r.m.Settle(g.id, g.token)
	if ended == r.m.IsLive(g.id, g.token) {
		return storedUnder{}, fmt.Errorf("ended is %v", ended)
	}
	if i := slices.IndexFunc(r.ranges, func(e wire.Range) bool { return older && e.Shard == g.id && e.Token == g.token }); i >= 0 {
		return storedUnder{r.ranges[i].End, r.ranges[i].Saves}, nil
	}
	return storedUnder{end, r.m.Saves(g.id, g.token)}, nil
}

func TestASettlementDoesNotDependOnWhoHasTheIDNow(t *testing.T) {
	for seed := range uint64(60) {
		r := newReuse(t, seed)
		var lose func()
		deleted := map[grantOf]bool{}
		for step := range 150 {
			switch step % 50 {
			case 30:
				lose = r.fork()
			case 40:
				lose()
			default:
				r.step()
			}
			for g, want := range r.grants {
				deleted[g] = deleted[g] || !r.m.exists(g.id)
				// A deleted shard had no events, and its cursor has gone with it.
				if got, err := r.settle(g); err != nil || got != want && (!deleted[g] || got != storedUnder{} || want.end > 1) {
					t.Fatalf("seed %d, step %d: %+v stored %+v, and is settled as %+v now that %q has its id (%v)", seed, step, g, want, got, r.m.name(g.id), err)
				}
			}
		}
	}
}

func TestADeletedBlockIsNotSettledByAnotherBlocksSaves(t *testing.T) {
	r := newReuse(t, 0)
	hold := func(shards, blocks uint32) {
		r.must(&pb.PoolSpec{Name: "p", Shards: shards, Partitions: blocks})
		for range 2 { // the second grant puts the first in the history
			r.must(&pb.JoinPoolRequest{Session: r.ids[0], Counter: 1, Pool: "p", Blocks: true})
			r.run(3*time.Second, nothingFails)
			for block := range blocks {
				id := r.m.poolsBy["p"].inner.id(block)
				g := grantOf{1, id, r.m.Token(id)}
				if r.grants[g] = (storedUnder{}); block >= 4 {
					a := wire.Save{Number: 1, Next: 1, Cursor: []byte("c")}.Head(nil, nil)
					a.Secret, a.Shard, a.Token = r.session(0).secret, id, g.token
					r.apply(bundleEntry(a))
					delete(r.grants, g)
				}
			}
			r.must(&pb.CloseSessionRequest{Session: r.ids[0]})
			r.open(0)
			r.deal()
		}
	}
	hold(8, 8)
	r.must(&pb.DeletePoolRequest{Name: "p"})
	hold(12, 4)
	for g := range r.grants {
		if got, err := r.settle(g); got != (storedUnder{}) || err != nil {
			t.Errorf("%+v stored nothing, and is settled as %+v (%v)", g, got, err)
		}
	}
}
