package state

import (
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A new pool can adopt the streams that already have its shards' names. They keep their ids, since the history is
// filed under those, so each stretch of adjacent ids becomes one extent. journal/moving-in.md has the options.

// stretch is shards of a pool whose indexes are adjacent, and whose ids are too if they exist.
type stretch struct {
	id           wire.ShardID
	index, count uint32
	exists       bool
	// These say whether any of the streams is held or has a cursor, and give their highest token.
	held, hasCursor bool
	token           wire.Token
}

// take adds the next so many streams. It is the only pass over them all.
func (s *stretch) take(m *Machine, streams uint32) {
	var phases phase
	var cursors uint8
	token := s.token
	for _, sh := range m.shards.written(uint32(s.id)+s.count, streams) {
		phases, cursors, token = phases|sh.phase, cursors|sh.cursorLen, max(token, sh.token)
	}
	s.count, s.held, s.hasCursor, s.token = s.count+streams, s.held || phases != vacant, s.hasCursor || cursors > 0, token
}

// planAdoption returns all of a new pool's shards in order, or says why it cannot have them.
func (m *Machine) planAdoption(spec *pb.PoolSpec) (plan []stretch, err error) {
	var found []stretch
	for id := wire.ShardID(0); int(id) < m.shardCount && len(found) <= maxExtents; id++ {
		if e := m.extentOf(id); e != nil {
			id = e.id + wire.ShardID(e.count-1)
			continue
		}
		if next := skipSpare(m.spare, id); next != id {
			id = next - 1
			continue
		}
		name, row := m.names.of(id), m.names.inRow(id)
		if !hasStem(name, spec.GetName()) {
			id += wire.ShardID(row - 1)
			continue
		}
		_, index, ok := splitName(string(name))
		if !ok {
			continue
		} else if index >= spec.GetShards() {
			return nil, invalid("the stream %q lies past the end of a pool of %d shards: make the pool large enough for all of its streams", name, spec.GetShards())
		}
		if last := len(found) - 1; last < 0 || found[last].id+wire.ShardID(found[last].count) != id || found[last].index+found[last].count != index {
			found = append(found, stretch{id: id, index: index, exists: true})
		}
		s := &found[len(found)-1]
		if row = min(row, spec.GetShards()-index); len(found) > maxExtents {
			row = 1
		}
		if s.take(m, row); s.held && spec.GetPartitions() > 0 {
			for m.shard(id).phase == vacant {
				id++
			}
			return nil, pb.Errorf(pb.Code_CODE_REFUSED, "the stream %q is held, and a pool with partitions adopts only streams that are free: stop its writer first", m.name(id))
		}
		id += wire.ShardID(row - 1)
	}
	slices.SortFunc(found, func(a, b stretch) int { return cmp.Compare(a.index, b.index) })
	next := uint32(0)
	for _, s := range append(found, stretch{index: spec.GetShards()}) {
		if s.index > next {
			plan = append(plan, stretch{index: next, count: s.index - next})
		}
		if next = s.index + s.count; s.exists {
			plan = append(plan, s)
		}
	}
	if room := maxExtents - len(m.extents) - len(m.spare) - one(spec.GetPartitions() > 0); len(plan) > room {
		return nil, invalid("the streams of %q were not created in the order of their numbers, and the cluster has room for only %d stretches that were: "+
			"create a paused pool with another name, and import into that", spec.GetName(), room)
	}
	return plan, nil
}

// adopt gives a new pool its shards. A stream that is held stays with its holder, as if acquired from the pool by name.
func (m *Machine) adopt(p *pool, plan []stretch) {
	for _, s := range plan {
		if !s.exists {
			m.grow(p, s.count)
			continue
		}
		m.addExtent(extent{pool: p, id: s.id, index: s.index, count: s.count, adopted: m.index})
		if p.inner != nil {
			p.adoptedToken = max(p.adoptedToken, s.token)
		}
		for i := range s.count * uint32(one(s.held)) {
			id := s.id + wire.ShardID(i)
			if phase := m.shard(id).phase; phase != vacant {
				m.markByName(p, m.editShard(id), true)
				p.countPhase(s.index+i, vacant, phase)
			}
		}
	}
	if m.sortExtents(); p.inner == nil && p.active() {
		m.dismissWaiters(p)
	}
	// The streams go to their blocks' slots, and so perhaps to other sets. To readers, that is a move like any other.
	if m.out.Sets = true; len(m.owners) > 0 {
		m.owners = append(m.owners, &pb.SlotOwners{Index: m.index, Sets: m.slotOwners(), Shards: uint32(m.shardCount)})
	}
}

// raiseBlockTokens puts the tokens of a new pool's blocks above those of the streams that it has adopted.
func (m *Machine) raiseBlockTokens(p *pool) {
	for block := range p.inner.size * uint32(one(p.adoptedToken > 0)) {
		m.editShard(p.inner.id(block)).token = p.adoptedToken
	}
}

// adopted says whether a pool's shard was a stream before the pool was created.
func (ps *poolTable) adopted(id wire.ShardID) bool { return ps.extentOf(id).adopted != 0 }

// A stream's cursor says nothing about where its block's partition should be read from, and a block that was dealt
// with no cursor would store the source's retained items again. So such a pool starts paused, and stays so until the operator has set them.

const setBlockCursors = "acquire each block by name, save the source's position as its cursor, and then resume the pool"

// checkAdoptedCursors says why a new pool with partitions cannot start active.
func (m *Machine) checkAdoptedCursors(spec *pb.PoolSpec, plan []stretch) error {
	if !m.has(adoptedCursors) || spec.GetPartitions() == 0 || spec.GetStartPaused() {
		return nil
	}
	for _, s := range plan {
		for id := s.id; s.hasCursor && id < s.id+wire.ShardID(s.count); id++ {
			if m.shard(id).cursorLen > 0 {
				return pb.Errorf(pb.Code_CODE_REFUSED, "the stream %q has a cursor, but its block would start with none and store its items again: create the pool paused, %s",
					m.name(id), setBlockCursors)
			}
		}
	}
	return nil
}

// checkBlockCursors says why a pool cannot be resumed.
func (m *Machine) checkBlockCursors(p *pool) error {
	if !m.has(adoptedCursors) || p.adoptedToken == 0 || p.inner.active() {
		return nil
	}
	for block := range p.inner.size {
		for index, end := p.span(block); index < end && m.shard(p.inner.id(block)).cursorLen == 0; index++ {
			if m.shard(p.id(index)).cursorLen > 0 {
				return pb.Errorf(pb.Code_CODE_REFUSED, "the block %q has no cursor, so it would store the items of %q again: %s",
					p.inner.nameOf(block), p.nameOf(index), setBlockCursors)
			}
		}
	}
	return nil
}
