package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/wire"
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
	return sets.Extent{First: e.id, Count: e.count, Index: e.index, Pool: uint32(e.pool.named().number), ShardsABlock: e.pool.block}
}

func (ps *poolTable) slotOf(id wire.ShardID) int { return ps.slotNear(new(sets.Extent), id) }

// slotNear keeps the extent that it found in near, which spares the search for the next shard of the same one.
func (ps *poolTable) slotNear(near *sets.Extent, id wire.ShardID) int {
	if uint32(id-near.First) >= near.Count {
		e := ps.extentOf(id)
		if e == nil {
			return sets.NamedSlot(id)
		}
		*near = e.placed()
	}
	return near.Slot(id)
}

func (m *Machine) setOf(id wire.ShardID) wire.SetID {
	if len(m.owners) == 0 {
		return 0
	}
	return wire.SetID(m.slotOwners()[m.slotOf(id)])
}

// Holders returns the sets that may hold some of a stream's history, the present one first.
func (m *Machine) Holders(id wire.ShardID) (holders []wire.SetID) {
	add := func(set wire.SetID) []wire.SetID {
		if !slices.Contains(holders, set) {
			holders = append(holders, set)
		}
		return holders
	}
	slot, e := m.slotOf(id), m.extentOf(id)
	for _, o := range slices.Backward(m.owners) {
		if e != nil && o.Index <= e.adopted {
			add(wire.SetID(o.Sets[slot]))
			slot, e = sets.NamedSlot(id), nil
		}
		if add(wire.SetID(o.Sets[slot])); uint32(id) >= o.Shards {
			return holders
		}
	}
	return add(0)
}

// Moves returns the indexes at which slots moved, ascending.
func (ts *setTable) Moves() (indexes []uint64) {
	for _, o := range ts.owners {
		indexes = append(indexes, o.Index)
	}
	return indexes
}
