package state

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// This file is the layout of a snapshot's items, each writer beside its reader. Numbers are uvarints,
// and strings have their length first. The readers check everything that later code relies on.

// counts says how many items of each sort follow the head.
type counts struct{ keys, rules, runs, slots, subjects uint64 }

func (m *Machine) appendHead(b []byte) []byte {
	c, t := &m.clock, &m.totals
	b = varint.Append(b, m.index, uint64(m.drift), uint64(m.floor), m.tickets,
		uint64(c.now), uint64(c.grace), uint64(c.holdover), uint64(c.gap),
		t.Grants, t.Revokes, t.Expired, t.Appends, t.Fenced, t.Events,
		uint64(len(m.keys)), uint64(len(m.rules)), uint64(len(m.archive)), uint64(len(m.sessions)-1),
		uint64(m.shardCount), uint64(len(m.pools)))
	for _, p := range m.pools {
		b = varint.Append(appendBytes(b, p.name), uint64(p.block), uint64(p.maxPerWorker), uint64(p.delay.Milliseconds()), p.grants,
			uint64(p.warmUp.began), uint64(p.warmUp.ends), uint64(p.settling.began), uint64(p.settling.ends), uint64(p.recallAt), uint64(p.probationUntil),
			uint64(one(p.outer != nil)), uint64(p.adoptedToken), uint64(p.state), uint64(p.toRecall), uint64(one(p.group != nil)))
		if g := p.group; g != nil {
			b = varint.Append(appendBytes(b, g.Prefix), uint64(g.Shares), uint64(one(g.FromNow)), g.Index, uint64(g.Created))
		}
		b = p.appendProgress(b)
	}
	b = varint.Append(b, uint64(m.nextPool), uint64(len(m.extents)))
	for _, e := range m.extents {
		b = varint.Append(b, uint64(e.pool.number), uint64(e.id), uint64(e.count), uint64(e.index), e.adopted)
	}
	b = varint.Append(b, m.rulesVersion, m.stamps.issued, m.stamps.forgotten, uint64(len(m.stamps.latest)), m.upgraded, uint64(m.version))
	return m.appendSections(b)
}

func (ld *loader) readHead() counts {
	d := ld.from
	ld.index, ld.drift, ld.floor, ld.tickets = d.any(), int64(d.upTo(maxDriftPPM)), d.token(), d.count()
	ld.clock = serviceClock{d.duration(), d.duration(), d.duration(), d.duration()}
	ld.totals = Totals{d.count(), d.count(), d.count(), d.count(), d.count(), d.count()}
	n := counts{keys: d.count(), rules: d.upTo(maxRules), runs: d.count(), slots: d.upTo(maxSessions)}
	ld.shardCount = int(d.upTo(MaxShards))
	for range d.upTo(maxPools) {
		name, block := d.name(), uint32(d.upTo(MaxShards))
		if !d.require(ld.poolsBy[name] == nil && len(name) <= maxPoolName && block > 0, "a pool is not valid") {
			break
		}
		p := ld.addPool(name, block)
		p.maxPerWorker, p.delay, p.grants = d.uint32(), time.Duration(d.uint32())*time.Millisecond, d.count()
		p.warmUp, p.settling = debounce{d.duration(), d.duration()}, debounce{d.duration(), d.duration()}
		if d.version >= 2 {
			p.recallAt, p.probationUntil = d.duration(), d.duration()
			if d.bool() && d.require(p.number > 0, "blocks belong to no pool") {
				ld.pools[p.number-1].setInner(p)
			}
			p.adoptedToken, p.state, p.toRecall = d.token(), pb.PoolState(d.upTo(uint64(pb.PoolState_POOL_STATE_RETIRED))), d.uint32()
			if d.bool() {
				p.group = &Group{Prefix: d.prefix(d.text(wire.MaxNameBytes + 1)), Shares: uint32(d.upTo(maxShares)), FromNow: d.bool(), Index: d.upTo(ld.index), Created: d.duration()}
			}
		}
		if d.version >= 3 {
			ld.readProgress(p)
		}
	}
	ld.nextPool = int(d.below(max(len(ld.pools), 1)))
	ld.readExtents()
	ld.checkBlocks()
	if d.version >= 2 {
		ld.rulesVersion, ld.stamps.issued, ld.stamps.forgotten, n.subjects = d.count(), d.count(), d.count(), d.upTo(maxSubjects)
		ld.upgraded = d.upTo(ld.index)
	}
	if d.version >= 3 {
		ld.version = uint8(d.upTo(1<<8 - 1))
	} else {
		ld.version = wire.FirstEntryVersion + uint8(one(ld.upgraded != 0))
	}
	ld.readSections()
	return n
}

func (ld *loader) readExtents() {
	d := ld.from
	end := uint64(0)
	for range d.upTo(maxExtents) {
		pool, id, count := d.below(len(ld.pools)), d.upTo(MaxShards), d.upTo(MaxShards)
		if !d.require(id >= end && count > 0 && id+count <= uint64(ld.shardCount), "a pool's shards are out of range") {
			return
		}
		e := extent{pool: ld.pools[pool], id: wire.ShardID(id), index: ld.pools[pool].size, count: uint32(count)}
		if d.version >= 2 {
			e.index, e.adopted = d.uint32(), d.upTo(ld.index)
		}
		ld.addExtent(e)
		end = id + count
	}
	for _, p := range ld.pools {
		slices.SortFunc(p.extents, func(a, b extent) int { return cmp.Compare(a.index, b.index) })
		next := uint32(0)
		for _, e := range p.extents {
			d.require(e.index == next, "a pool's shards have a gap")
			next += e.count
		}
		d.require(p.state != 0 && int(p.toRecall) <= p.blocksOf(int(p.size)) && (p.group == nil || p.group.Shares == p.size), "a pool is not valid")
	}
}

// appendShard writes one byte for a shard that was never granted.
func (m *Machine) appendShard(b []byte, id wire.ShardID) []byte {
	sh := m.shard(id)
	if sh.token == 0 {
		return append(b, 0)
	}
	trimmed := m.trims.peek(uint32(id)).through
	b = varint.Append(b, uint64(sh.token), uint64(sh.last), uint64(sh.before), uint64(trimmed),
		uint64(sh.holder), uint64(sh.pos), uint64(sh.granted), sh.appended)
	if trimmed > 0 {
		b = varint.Append(b, m.recordedTrim(id))
	}
	save := m.saves.peek(uint32(id))
	b = varint.Append(b, uint64(sh.phase)+uint64(phases)*uint64(one(save.next != 0)), uint64(sh.strikes), uint64(sh.earlier))
	if save.next != 0 {
		b = varint.Append(b, uint64(save.next), save.number, save.sum)
	}
	return appendBytes(b, m.cursors.get(sh))
}

// peekShard reads the start of what appendShard wrote.
func peekShard(record []byte) (token wire.Token, first wire.Seq) {
	var v [4]uint64
	for i := 0; i < len(v) && len(record) > 0; i++ {
		var n int
		v[i], n = binary.Uvarint(record)
		record = record[n:]
	}
	return wire.Token(v[0]), wire.Seq(v[3]) + 1
}

func (ld *loader) readShard(id wire.ShardID) {
	d := ld.from
	token := d.token()
	if token == 0 {
		return
	}
	sh, last := ld.editShard(id), d.count()
	sh.token, sh.last, sh.before = token, wire.Seq(last), wire.Seq(d.upTo(last))
	trimmed := wire.Seq(d.upTo(last))
	sh.holder, sh.pos, sh.granted, sh.appended = sessionID(d.uint32()), d.uint32(), d.uint32(), d.count()
	if trimmed > 0 && d.version >= 2 {
		ld.loadTrim(id, trimmed, d.upTo(ld.index))
	} else if trimmed > 0 {
		ld.loadTrim(id, trimmed, 0)
	}
	marked := phase(d.below(int(phases) * (1 + one(d.version >= 2)))) // it is raised by phases if a save follows
	sh.phase, sh.strikes = marked%phases, uint8(d.upTo(everywhere))
	if d.version >= 2 {
		sh.earlier = earlierTokens(d.upTo(math.MaxUint8))
	}
	if marked >= phases {
		*ld.saves.at(uint32(id)) = lastSave{next: wire.Seq(d.upTo(last + 1)), number: d.upTo(wire.MaxSave), sum: d.any()}
	}
	ld.cursors.set(sh, d.bytes(wire.MaxCursorBytes))
	d.require((sh.phase == vacant) == (sh.holder == 0) && (!sh.byName() || sh.phase != vacant && ld.extentOf(id) != nil), "a shard's phase does not match its holder")
}

// appendSession writes one byte for a free id.
func appendSession(b []byte, s *session, format uint8) []byte {
	if s == nil {
		return append(b, 0)
	}
	b = varint.Append(b, uint64(s.secret), s.opened, s.key, uint64(s.lease.Milliseconds()), uint64(s.renewed), s.number,
		s.heard, uint64(s.unacknowledgedFor), s.rate.millis, uint64(s.rate.at), s.rate.ppm,
		uint64(one(s.overdue)), uint64(one(s.ended)+2*one(s.barred)), s.counter)
	b = varint.Append(appendBytes(b, s.worker), uint64(s.bypassed), uint64(len(s.holdings)-1))
	for _, h := range s.holdings[1:] {
		b = varint.Append(b, uint64(h.pool.number), uint64(one(h.member)), uint64(h.since), uint64(one(h.onProbation)), uint64(h.penalty), uint64(h.failingUntil))
		if format >= 5 {
			b = varint.Append(b, uint64(h.elsewhere), uint64(h.sparedUntil))
		}
	}
	b = varint.Append(b, uint64(s.places))
	if len(s.waiting) > 0 {
		for _, id := range slices.Sorted(maps.Keys(s.waiting)) {
			for _, ticket := range s.waiting[id] {
				b = varint.Append(b, uint64(id), ticket)
			}
		}
	}
	// Adding a heap's items in their order builds the same heap.
	b = varint.Append(b, uint64(s.timers.Len()))
	for _, t := range s.timers.items {
		b = varint.Append(b, uint64(t.at), uint64(t.token), uint64(t.shard), uint64(t.phase))
		if format >= 4 {
			b = varint.Append(b, uint64(t.extended))
		}
	}
	if format >= 4 {
		b = varint.Append(b, s.compared, s.unsent)
	}
	if format >= 5 {
		b = varint.Append(b, uint64(s.calledUntil))
	}
	if format >= 8 {
		b = varint.Append(b, uint64(s.excusedUntil))
	}
	b = varint.Append(b, s.log.forgotten, uint64(len(s.log.changes)))
	for i := range s.log.changes {
		b = appendChange(b, &s.log.changes[i])
	}
	return b
}

func (ld *loader) readSession(at sessionID) *session {
	d := ld.from
	secret := wire.Secret(d.any())
	if secret == 0 {
		return nil
	}
	s, now := newSession(at), uint64(ld.clock.now)
	s.secret, s.opened, s.key = secret, d.any(), d.upTo(ld.lastKey())
	s.lease, s.renewed, s.number = time.Duration(d.uint32())*time.Millisecond, time.Duration(d.upTo(now)), d.any()
	s.heard, s.unacknowledgedFor, s.rate = d.any(), d.duration(), rateMeter{d.any(), time.Duration(d.upTo(now)), d.count()}
	overdue, flags := d.bool(), d.below(2+2*one(d.version >= 4))
	s.ended, s.barred, s.counter, s.worker = flags&1 != 0, flags&2 != 0, d.count(), d.text(wire.MaxNameBytes)
	if d.version >= 3 {
		s.bypassed = d.duration()
	}
	ld.setOverdue(s, overdue)
	d.require(s.lease >= wire.MinLease && s.lease <= wire.MaxLease && (!s.ended || !overdue), "a session's lease is not valid")

	for range d.upTo(maxPools) {
		pool, member := d.below(len(ld.pools)), d.bool()
		if !d.ok() || !d.require(s.holdingIn(ld.pools[pool]) == nil && (!s.ended || !member), "a session's pools are not valid") {
			break
		}
		h := &holding{session: s, pool: ld.pools[pool], member: member}
		if d.version >= 2 {
			h.since, h.onProbation, h.penalty, h.failingUntil = time.Duration(d.upTo(now)), d.bool(), d.duration(), d.duration()
		}
		if d.version >= 5 {
			h.elsewhere, h.sparedUntil = int(d.upTo(MaxWeight)), d.duration()
		}
		s.holdings = append(s.holdings, h)
		ld.pools[pool].members += one(member)
	}
	for range d.upTo(maxWaitsPerSession) {
		id, ticket := wire.ShardID(d.below(ld.shardCount)), d.upTo(ld.tickets)
		earlier := s.waiting[id]
		inOrder := len(earlier) == 0 || d.version >= 4 && earlier[len(earlier)-1] < ticket
		if !d.require(ticket != 0 && inOrder && ld.shard(id).phase != vacant, "a queue is not valid") {
			break
		}
		ld.addWaiter(s, id, ticket)
	}
	for n := d.count(); n > 0 && d.ok(); n-- {
		t := timer{at: d.duration(), token: d.token(), shard: wire.ShardID(d.below(ld.shardCount)), phase: phase(d.below(int(phases)))}
		if d.version >= 4 {
			t.extended = time.Duration(d.upTo(uint64(longestFlush * s.lease)))
		}
		d.require(t.phase >= held && !s.ended && (!ld.pending(t) || ld.shard(t.shard).holder == at), "a timer is not valid")
		s.timers.add(t)
	}
	if d.version >= 4 {
		s.compared, s.unsent = d.upTo(ld.index), d.count()
	}
	if d.version >= 5 {
		ld.setCalledUntil(s, d.duration())
		d.require(!s.ended || !s.called(), "a session that has ended has a roll call")
	}
	if d.version >= 8 {
		s.excusedUntil = time.Duration(d.upTo(now + uint64(excuseLasts)))
	}
	s.log.forgotten = d.count()
	for n := d.count(); n > 0 && d.ok(); n-- {
		ld.keep(s, ld.readChange())
	}
	return s
}

func appendChange(b []byte, c *change) []byte {
	if r := c.refusal; r != nil {
		return appendBytes(appendBytes(appendBytes(varint.Append(b, uint64(c.kind), uint64(r.code)), r.shard), r.pool), r.message)
	} else if !c.namesShard() {
		return varint.Append(b, uint64(c.kind))
	}
	return appendBytes(varint.Append(b, uint64(c.kind), uint64(c.shard), uint64(c.token), uint64(c.next), uint64(one(c.byName))), c.cursor)
}

func (ld *loader) readChange() change {
	d := ld.from
	kind := pb.Change_Kind(d.upTo(uint64(pb.Change_KIND_RETIRED)))
	switch kind {
	case pb.Change_KIND_REFUSED, pb.Change_KIND_RETIRED:
		return change{kind: kind, refusal: &refusal{code: pb.Code(d.below(1 << 16)), shard: d.text(large), pool: d.text(large), message: d.text(large)}}
	case pb.Change_KIND_ROLL_CALL:
		return change{kind: kind}
	}
	return change{kind: kind, shard: wire.ShardID(d.below(ld.shardCount)), token: d.token(), next: wire.Seq(d.count()),
		byName: d.version >= 2 && d.bool(), cursor: string(d.bytes(wire.MaxCursorBytes))}
}
