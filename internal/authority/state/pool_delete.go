package state

import (
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// A pool that never stored an event can be deleted. No event is filed under its shards' ids, so other shards may take them.
// Whatever else names such an id comes with a token, and every later grant's is higher. journal/deleting-pools.md has the options.

const poolDeletion = "pool-delete"

func (m *Machine) deleteCommand(key uint64, name string) adminCommand {
	return adminCommand{kind: poolDeletion, name: name, follows: &subject{"pool", name}, marks: &subject{"pool", name},
		run:       func() (*pb.Response, error) { return nil, m.deletePool(key, name) },
		confirm:   func() (*pb.Response, error) { return nil, m.checkPoolAccess(key, pb.Role_ROLE_ADMIN, name) },
		overrides: func() bool { _, err := m.findPool(key, pb.Role_ROLE_ADMIN, name); return err == nil }}
}

// undoesDeletion says whether a spec would create a pool that was deleted.
func (m *Machine) undoesDeletion(key uint64, name string) bool {
	return m.poolsBy[name] == nil && m.stamps.about(poolDeletion, name).GetAccepted() != 0 && m.checkPoolAccess(key, pb.Role_ROLE_ADMIN, name) == nil
}

// includes says whether another pool, which may be nil, is this one or its blocks.
func (p *pool) includes(other *pool) bool { return other != nil && other.named() == p }

func (ps *poolTable) isIn(p *pool, id wire.ShardID) bool {
	of, _ := ps.poolOf(id)
	return p.includes(of)
}

func (m *Machine) checkDeletion(p *pool) error {
	refuse := func(format string, args ...any) error { return pb.Errorf(pb.Code_CODE_REFUSED, format, args...) }
	if p.group != nil {
		return invalid("%q is a consumer group, and only a pool can be deleted: retire it", p.name)
	}
	for _, e := range p.extents {
		for id, sh := range m.shards.written(uint32(e.id), e.count) {
			if sh.last > 0 {
				return refuse("the stream %q has stored events, whose numbers must never be used again: retire the pool instead", m.name(wire.ShardID(id)))
			}
		}
		if e.adopted != 0 && m.names.full() {
			return refuse("the cluster has no room for the names of the streams that %q has adopted", p.name)
		}
	}
	switch dealt := p.dealt(); {
	case dealt.members > 0:
		return refuse("the pool %q still has workers (%d), which would wait for ever: stop them first", p.name, dealt.members)
	case dealt.busy.count > 0:
		return refuse("shards of the pool %q are still held: release them, or wait for their leases to end", p.name)
	}
	// A change gets its shard's name only when it is sent.
	for _, s := range m.sessions {
		if s != nil && slices.ContainsFunc(s.log.changes, func(c change) bool { return c.refusal == nil && m.isIn(p, c.shard) }) {
			return refuse("the worker %q has yet to hear what became of its shards of %q: try again after its next renewal", s.worker, p.name)
		}
	}
	return nil
}

func (m *Machine) deletePool(key uint64, name string) error {
	p, err := m.findPool(key, pb.Role_ROLE_ADMIN, name)
	if err != nil {
		return err
	} else if err := m.checkDeletion(p); err != nil {
		return err
	}
	for _, other := range m.pools {
		m.fixWidestRange(other)
	}
	for _, s := range m.sessions {
		if s != nil {
			m.forgetPool(s, p)
		}
	}
	var kept, gone []extent // open snapshots share the old list
	for _, e := range m.extents {
		if p.includes(e.pool) {
			gone = append(gone, e)
		} else {
			kept = append(kept, e)
		}
	}
	for _, e := range gone {
		m.giveBack(e)
	}
	m.extents, m.pools, m.nextPool = kept, slices.DeleteFunc(m.pools, p.includes), 0
	for number, other := range m.pools {
		other.number = number
	}
	delete(m.poolsBy, p.name)
	delete(m.poolsBy, p.dealt().name)
	m.deletedPools, m.out.Sets = m.deletedPools+1, true
	return nil
}

// forgetPool drops a session's empty holding of a pool, and the timers that have nothing left to do.
func (m *Machine) forgetPool(s *session, p *pool) {
	for _, snap := range m.snapshots {
		snap.saveSession(s.id) // its record has the numbers of its pools, which are about to change
	}
	s.holdings = slices.DeleteFunc(s.holdings, func(h *holding) bool { return p.includes(h.pool) })
	if slices.ContainsFunc(s.timers.items, func(t timer) bool { return m.isIn(p, t.shard) }) {
		m.editSession(s)
		m.dropSpentTimers(s)
	}
}

// giveBack frees an extent's ids. Streams that were adopted become named shards again, with their tokens.
func (m *Machine) giveBack(e extent) {
	if e.adopted != 0 {
		for i := range e.count {
			name := e.pool.nameOf(e.index + i)
			if _, _, known := m.names.find(name); !known { // a snapshot leaves it out
				m.names.add(e.id+wire.ShardID(i), name)
			}
			if id := e.id + wire.ShardID(i); m.shard(id).strikes == everywhere {
				e.pool.setStrikes(m.editShard(id), 0)
			}
		}
		return
	}
	for id, sh := range m.shards.written(uint32(e.id), e.count) {
		if *sh != (shard{}) {
			m.deletedToken = max(m.deletedToken, sh.token)
			m.cursors.set(m.editShard(wire.ShardID(id)), nil)
			*sh = shard{}
		}
	}
	for _, save := range m.saves.written(uint32(e.id), e.count) {
		*save = lastSave{}
	}
	m.freeIDRange(idRange{e.id, e.count})
}

// DeletedPools counts the deletions since the machine was loaded. While it stays the same, no id that has a name gets another.
func (ps *poolTable) DeletedPools() uint64 { return ps.deletedPools }

// Deleted reports whether a token can only be of a shard whose pool was deleted, and which thus stored nothing.
func (m *Machine) Deleted(id wire.ShardID, token wire.Token) bool {
	return token != 0 && token <= m.deletedToken && !m.exists(id)
}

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

func (m *Machine) readDeletions(d *decoder) {
	readRange := func() idRange { return idRange{wire.ShardID(d.upTo(MaxShards)), uint32(d.upTo(MaxShards))} }
	m.deletedToken = d.token()
	for n := d.upTo(maxExtents); n > 0 && d.ok(); n-- {
		r := readRange()
		apart := len(m.spare) == 0 || m.spare[len(m.spare)-1].end() < r.first
		next, _ := slices.BinarySearchFunc(m.extents, r.first, func(e extent, id wire.ShardID) int { return cmp.Compare(e.id, id) })
		inUse := m.extentOf(r.first) != nil || next < len(m.extents) && m.extents[next].id < r.end()
		d.require(r.count > 0 && apart && !inUse && int(r.end()) < m.shardCount, "the spare ids are not valid")
		m.spare, m.spareCount = append(m.spare, r), m.spareCount+int(r.count)
	}
	for _, p := range m.pools {
		if p.firstSlot = uint32(d.upTo(maxPools)); d.bool() && d.require(p.group != nil, "a pool is not valid") {
			p.group.widest = new(readRange())
		}
	}
}
