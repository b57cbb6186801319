package state

import (
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// A pool can give back shards that never stored an event: its last ones, or all of them and its name. No event is filed under their ids,
// so other shards may take those. Whatever else names such an id comes with a token, and every later grant's is higher.
// journal/deleting-pools.md has the options.

const poolDeletion, poolShrinking = "pool-delete", "pool-shrink"

func (m *Machine) deleteCommand(key uint64, r *pb.DeletePoolRequest) adminCommand {
	name := r.GetName()
	c := m.dropCommand(poolDeletion, key, name, 0)
	if r.GetGroup() {
		c.run = func() (*pb.Response, error) { return nil, m.deleteGroup(key, name) }
	}
	c.confirm = func() (*pb.Response, error) { return nil, m.checkPoolAccess(key, pb.Role_ROLE_ADMIN, name) }
	return c
}

func (m *Machine) dropCommand(kind string, key uint64, name string, keep uint32) adminCommand {
	return adminCommand{kind: kind, name: name, follows: &subject{"pool", name}, marks: &subject{"pool", name},
		run: func() (*pb.Response, error) {
			if err := m.checkPoolAccess(key, pb.Role_ROLE_ADMIN, name); err != nil {
				return nil, err
			}
			switch p := m.poolsBy[name]; {
			case p == nil || p.outer != nil:
				return nil, pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no pool %q", name)
			case p.group != nil:
				return nil, invalid("%q is a consumer group, so use `driftproof group delete` or `group resize`", name)
			case kind == poolDeletion:
				return nil, m.deletePool(p)
			default:
				return nil, m.shrinkPool(p, keep)
			}
		},
		overrides: func() bool { _, err := m.findPool(key, pb.Role_ROLE_ADMIN, name); return err == nil }}
}

// undoesDeletion says whether a spec would bring back a pool, or shards of one, after they were given back.
func (m *Machine) undoesDeletion(key uint64, spec *pb.PoolSpec) bool {
	name, kind := spec.GetName(), poolDeletion
	p := m.poolsBy[name]
	if p != nil {
		kind = poolShrinking
	}
	return (p == nil || spec.GetShards() > p.size) && m.stamps.about(kind, name).GetAccepted() != 0 && m.checkPoolAccess(key, pb.Role_ROLE_ADMIN, name) == nil
}

func refused(format string, args ...any) error {
	return pb.Errorf(pb.Code_CODE_REFUSED, format, args...)
}

// includes says whether another pool, which may be nil, is this one or its blocks.
func (p *pool) includes(other *pool) bool { return other != nil && other.named() == p }

func (m *Machine) deleteGroup(key uint64, name string) error {
	p := m.poolsBy[name]
	if err := m.checkPoolAccess(key, pb.Role_ROLE_ADMIN, name); err != nil {
		return err
	} else if p == nil || p.group == nil {
		return pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no consumer group %q", name)
	} else if err := m.checkLending(key, p); err != nil {
		return err
	} else if slices.ContainsFunc(m.rules, func(r *pb.RetentionRule) bool { return slices.Contains(r.GetWaitFor(), name) }) {
		return refused("a retention rule waits for %q: first set it again without that group, or remove it. `driftproof retention list` shows it", name)
	}
	return m.deletePool(p)
}

func (m *Machine) deletePool(p *pool) error {
	if members := p.dealt().members; members > 0 {
		return refused("the pool %q still has workers (%d), which would wait for ever: stop them first", p.name, members)
	} else if err := m.dropShards(p, 0); err != nil {
		return err
	}
	m.finishRefiling() // which may name the pool
	for _, s := range m.sessions {
		if s != nil {
			for _, snap := range m.snapshots {
				snap.saveSession(s.id) // its record has the numbers of its pools, which are about to change
			}
			s.holdings = slices.DeleteFunc(s.holdings, func(h *holding) bool { return p.includes(h.pool) })
		}
	}
	m.pools, m.nextPool = slices.DeleteFunc(m.pools, p.includes), 0
	for number, other := range m.pools {
		other.number = number
	}
	delete(m.poolsBy, p.name)
	delete(m.poolsBy, p.dealt().name)
	return nil
}

func (m *Machine) shrinkPool(p *pool, keep uint32) error {
	switch {
	case p.inbox != nil:
		return invalid("%q is an inbox, whose subjects would move to other partitions if it shrank", p.name)
	case keep == 0 || keep > p.size:
		return invalid("the pool %q can keep from 1 to %d shards, and not %d", p.name, p.size, keep)
	case p.inner != nil && keep%p.block != 0:
		return invalid("the pool %q has partitions, so it shrinks by whole blocks of %d shards", p.name, p.block)
	case slices.ContainsFunc(p.extents, func(e extent) bool { return e.adopted != 0 && e.index+e.count > keep }):
		return refused("the pool %q has adopted streams past its first %d shards, and those stay", p.name, keep)
	case len(m.extents)+len(m.spare)+2 > maxExtents: // it may split an extent of shards and one of blocks
		return invalid("pools can be created or resized %d times in all, and this cluster has used them up", maxExtents)
	}
	return m.dropShards(p, keep)
}

// dropShards takes from a pool all but its first shards, and their blocks.
func (m *Machine) dropShards(p *pool, keep uint32) error {
	keeps := map[*pool]uint32{p: keep}
	if p.inner != nil {
		keeps[p.inner] = keep / p.block
	}
	var kept, gone []extent // open snapshots share the old list
	for _, e := range m.extents {
		stay := e.count
		if end, shrinks := keeps[e.pool]; shrinks {
			stay = min(end-min(end, e.index), e.count)
		}
		if stay < e.count {
			gone = append(gone, extent{pool: e.pool, id: e.id + wire.ShardID(stay), index: e.index + stay, count: e.count - stay, adopted: e.adopted})
		}
		if e.count = stay; stay > 0 {
			kept = append(kept, e)
		}
	}
	if err := m.checkUnused(gone); err != nil {
		return err
	}
	for _, other := range m.pools {
		m.fixWidestRange(other)
	}
	for _, s := range m.sessions {
		if s != nil && slices.ContainsFunc(s.timers.items, func(t timer) bool { return findExtent(gone, t.shard) != nil }) {
			m.editSession(s)
			m.dropSpentTimers(s)
		}
	}
	m.dropMarks(p.dealt(), uint32(p.blocksOf(int(keep))))
	for _, e := range gone {
		m.giveBack(e)
	}
	for of, size := range keeps { // in any order
		of.extents = slices.DeleteFunc(slices.Clone(kept), func(e extent) bool { return e.pool != of })
		slices.SortFunc(of.extents, func(a, b extent) int { return cmp.Compare(a.index, b.index) })
		blocks := of.blocksOf(int(size))
		of.size, of.toRecall, of.cursorTimes = size, min(of.toRecall, uint32(blocks)), of.cursorTimes[:min(len(of.cursorTimes), blocks)]
		of.cursorWriters, of.soughtBlocks = of.cursorWriters[:len(of.cursorTimes)], of.soughtBlocks[:min(len(of.soughtBlocks), blocks)]
	}
	m.extents, m.deletedPools, m.out.Sets = kept, m.deletedPools+1, true
	return nil
}

func (m *Machine) checkUnused(extents []extent) error {
	var held error
	for _, e := range extents {
		for id, sh := range m.shards.written(uint32(e.id), e.count) {
			if sh.last > 0 && (sh.appended >= e.adopted || !m.has(undoneAdoptions)) {
				return refused("the stream %q has stored events, whose numbers must never be used again, so it stays", m.name(wire.ShardID(id)))
			} else if sh.phase != vacant && held == nil {
				held = refused("%q is still held: pause the pool, and wait until its shards have been released", m.name(wire.ShardID(id)))
			}
		}
		if e.adopted != 0 && !m.has(countedNames) && m.namesFull() {
			return refused("the cluster has no room for the names of the streams that %q has adopted", e.pool.name)
		}
	}
	if held != nil {
		return held
	}
	// A change gets its shard's name only when it is sent.
	for _, s := range m.sessions {
		if s != nil && slices.ContainsFunc(s.log.changes, func(c change) bool { return c.namesShard() && findExtent(extents, c.shard) != nil }) {
			return refused("the worker %q has yet to hear what became of some of those shards: try again after its next renewal", s.worker)
		}
	}
	return nil
}

// giveBack frees an extent's ids. Streams that were adopted become named shards again, with their tokens.
func (m *Machine) giveBack(e extent) {
	if e.adopted != 0 {
		for i := range e.count {
			id := e.id + wire.ShardID(i)
			if sh := m.shard(id); sh.last > 0 && len(m.Holders(id)) > 1 { // see PrecedesADeletion
				m.deletedToken = max(m.deletedToken, sh.token)
			}
			if m.shard(id).strikes == everywhere {
				e.pool.setStrikes(m.editShard(id), 0)
			}
		}
		return
	}
	for id, sh := range m.shards.written(uint32(e.id), e.count) {
		if *sh != (shard{}) {
			m.deletedToken = max(m.deletedToken, sh.token)
			m.setCursor(wire.ShardID(id), m.editShard(wire.ShardID(id)), nil)
			e.pool.setStrikes(sh, 0)
			*sh = shard{}
		}
	}
	for _, save := range m.saves.written(uint32(e.id), e.count) {
		*save = lastSave{}
	}
	m.freeIDRange(idRange{e.id, e.count})
}

// DeletedPools counts the deletions and shrinkings since the machine was loaded. While it stays the same, no id that has a name gets another.
func (ps *poolTable) DeletedPools() uint64 { return ps.deletedPools }

// fixWidestRange keeps a group's WidestRange, which can no longer be worked out once ids are used again.
func (ps *poolTable) fixWidestRange(p *pool) {
	if p.group != nil && p.group.widest == nil {
		first, count := ps.WidestRange(p.name)
		p.group.widest = &idRange{first, count}
	}
}

func (m *Machine) appendDeletions(b []byte) []byte {
	b = varint.Append(b, uint64(m.deletedToken), uint64(len(m.spare)))
	for _, r := range m.spare {
		b = varint.Append(b, uint64(r.first), uint64(r.count))
	}
	for _, p := range m.pools {
		widest := cmp.Or(p.group, &Group{}).widest
		if b = varint.Append(b, uint64(p.firstSlot), uint64(one(widest != nil))); widest != nil {
			b = varint.Append(b, uint64(widest.first), uint64(widest.count))
		}
	}
	return b
}

func (ld *loader) readDeletions() {
	d := ld.from
	readRange := func() idRange { return idRange{wire.ShardID(d.upTo(MaxShards)), uint32(d.upTo(MaxShards))} }
	ld.deletedToken = d.token()
	for n := d.upTo(maxExtents); n > 0 && d.ok(); n-- {
		r := readRange()
		apart := len(ld.spare) == 0 || ld.spare[len(ld.spare)-1].end() < r.first
		next, _ := slices.BinarySearchFunc(ld.extents, r.first, func(e extent, id wire.ShardID) int { return cmp.Compare(e.id, id) })
		inUse := ld.extentOf(r.first) != nil || next < len(ld.extents) && ld.extents[next].id < r.end()
		d.require(r.count > 0 && apart && !inUse && int(r.end()) < ld.shardCount, "the spare ids are not valid")
		ld.spare, ld.spareCount = append(ld.spare, r), ld.spareCount+int(r.count)
	}
	for _, p := range ld.pools {
		if p.firstSlot = uint32(d.upTo(maxPools)); d.bool() && d.require(p.group != nil, "a pool is not valid") {
			p.group.widest = new(readRange())
		}
	}
}
