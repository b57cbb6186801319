package state

import (
	"iter"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// balanceSlots shares the slots among the sets that are not drained, from the next entry on.
func (m *Machine) balanceSlots() {
	var among []wire.SetID
	for set, l := range m.ledgers {
		if !l.Drained {
			among = append(among, wire.SetID(set))
		}
	}
	next := &pb.SlotOwners{Index: m.index, Shards: uint32(m.shardCount)}
	for _, set := range sets.Balance(sets.Owners(m.slotOwners()), among) {
		next.Sets = append(next.Sets, byte(set))
	}
	if !slices.Equal(next.Sets, m.slotOwners()) {
		m.noteDrained(next.Sets)
		m.excuses.followSlots(m.slotOwners(), next.Sets)
		m.owners, m.out.Sets = append(m.owners, next), true
	}
}

// slotOwners is nil while there has only ever been one set.
func (ts *setTable) slotOwners() []byte {
	if len(ts.owners) == 0 {
		return nil
	}
	return ts.owners[len(ts.owners)-1].Sets
}

func (e *extent) placed() sets.Extent {
	return sets.Extent{First: e.id, Count: e.count, Index: e.index, Pool: e.pool.named().firstSlot, ShardsABlock: e.pool.block}
}

func (ps *poolTable) slotOf(id wire.ShardID) int {
	if e := ps.extentOf(id); e != nil {
		return new(e.placed()).Slot(id)
	}
	return sets.NamedSlot(id)
}

// setOf returns the set that has a shard's slot.
func (m *Machine) setOf(id wire.ShardID) wire.SetID {
	if len(m.owners) == 0 {
		return 0
	}
	return wire.SetID(m.slotOwners()[m.slotOf(id)])
}

// router finds the one set that takes a shard's appends. It keeps the last extent, which spares the search for the next shard.
type router struct {
	m      *Machine
	owners []byte
	near   sets.Extent
}

func (m *Machine) router() router { return router{m: m, owners: m.slotOwners()} }

func (r *router) setOf(id wire.ShardID) wire.SetID {
	if r.owners == nil {
		return 0
	}
	if uint32(id-r.near.First) >= r.near.Count {
		e := r.m.extentOf(id)
		if e == nil {
			return wire.SetID(r.owners[sets.NamedSlot(id)])
		}
		r.near = e.placed()
		r.near.Shares = r.m.savesOnServers(e)
	}
	if r.near.Shares {
		return 0
	}
	return wire.SetID(r.owners[r.near.Slot(id)])
}

// placements yields each set that a stream has been in and the log index since when, newest first. A set may repeat.
func (m *Machine) placements(id wire.ShardID) iter.Seq2[wire.SetID, uint64] {
	return func(yield func(wire.SetID, uint64) bool) {
		slot, e := m.slotOf(id), m.extentOf(id)
		for _, o := range slices.Backward(m.owners) {
			if e != nil && o.Index <= e.adopted {
				if !yield(wire.SetID(o.Sets[slot]), e.adopted) {
					return
				}
				slot, e = sets.NamedSlot(id), nil
			}
			if !yield(wire.SetID(o.Sets[slot]), o.Index) || uint32(id) >= o.Shards {
				return
			}
		}
		yield(0, 0)
	}
}

// Stay is the log indexes above After, through Through, at which a stream's appends went to one set.
type Stay struct {
	Set            wire.SetID
	After, Through uint64
}

// Stays returns a stream's stays, oldest first. The last has no end.
func (m *Machine) Stays(id wire.ShardID) (stays []Stay) {
	through := uint64(math.MaxUint64)
	for set, since := range m.placements(id) {
		if n := len(stays); n > 0 && stays[n-1].Set == set {
			stays[n-1].After = since
		} else if since < through {
			stays = append(stays, Stay{set, since, through})
		}
		through = since
	}
	slices.Reverse(stays)
	return stays
}

// Holders returns the sets that may hold some of a stream's history, the present one first.
func (m *Machine) Holders(id wire.ShardID) (holders []wire.SetID) {
	for set := range m.placements(id) {
		if !slices.Contains(holders, set) {
			holders = append(holders, set)
		}
	}
	return holders
}

// EventHolders returns those of the Holders in which the stream had been by its last append. There is always one.
func (m *Machine) EventHolders(id wire.ShardID) (holders []wire.SetID) {
	last := m.LastAppend(id)
	for set, since := range m.placements(id) {
		if since <= last && !slices.Contains(holders, set) {
			holders = append(holders, set)
		}
	}
	if holders == nil {
		return m.Holders(id)
	}
	return holders
}

// Moves returns the indexes at which slots moved, ascending.
func (ts *setTable) Moves() (indexes []uint64) {
	for _, o := range ts.owners {
		indexes = append(indexes, o.Index)
	}
	return indexes
}
