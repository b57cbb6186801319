package state

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// A shard that keeps failing at a member whose other shards succeed is tried at a few others. If it fails there too, the
// fault is its own: it stays, so that it does not go round the fleet, and is reported. See journal/failing-handlers.md.

const (
	// everywhere follows maxStrikes, for a shard that has failed at each member that was tried.
	everywhere = byNameStrikes + 1
	// Such a shard still moves once in so many grants, in case its fault has become the member's.
	moveAgainEvery = 32
	// It counts as cured once a grant has lasted this long.
	curedAfter = 2 * forgiveSeconds * time.Second
	// nearbySessions are searched one by one for the next member, before the whole pool is.
	nearbySessions = 64
)

// setStrikes takes an edited shard of a pool.
func (p *pool) setStrikes(sh *shard, strikes uint8) {
	p.failing += one(strikes == everywhere) - one(sh.strikes == everywhere)
	sh.strikes = strikes
}

// strike follows the unasked return of an edited shard.
func (m *Machine) strike(p *pool, id wire.ShardID) {
	if sh := m.shard(id); sh.strikes >= maxStrikes && m.has(movedFailures) && m.storedNothing(id) {
		p.setStrikes(sh, everywhere)
	} else {
		p.setStrikes(sh, min(sh.strikes+1, maxStrikes))
	}
}

// cure follows a grant that has lasted for curedAfter.
func (m *Machine) cure(id wire.ShardID) {
	if p := m.holdingOf(id).pool; p != nil && !m.shard(id).byName() {
		p.setStrikes(m.editShard(id), 0)
	}
}

// dueToMove gives the first member suspectStrikes tries, and each further one two.
func (m *Machine) dueToMove(id wire.ShardID) bool {
	sh := m.shard(id)
	if sh.strikes == everywhere {
		return sh.token%moveAgainEvery == 0 && m.failed(id)
	}
	return sh.strikes >= suspectStrikes && sh.strikes < maxStrikes && sh.strikes%2 == 1 && m.failed(id)
}

// onTrial says whether a shard that has rested is due another try at the member that it was moved to. The least loaded may be the one that it left.
func (m *Machine) onTrial(h *holding, id wire.ShardID) bool {
	sh := m.shard(id)
	return sh.phase == resting && sh.strikes > suspectStrikes && m.mayMoveFrom(h)
}

// beingTried says whether a held block may have been moved for its failures, too lately for a recall to clear its strikes.
// Rebalancing would send it back to the member that it left, which is the least loaded.
func (m *Machine) beingTried(p *pool, block uint32) bool {
	for index, end := p.span(block); index < end && m.has(keptTrials); index++ {
		if sh := m.shard(p.id(index)); sh.strikes >= suspectStrikes && !sh.byName() && m.heldFor(sh) < forgiveSeconds*time.Second {
			return true
		}
	}
	return false
}

// mayMoveFrom leaves a member whose handlers mostly fail to failing.go.
func (m *Machine) mayMoveFrom(h *holding) bool {
	p := h.pool
	return m.has(movedFailures) && h.member && !h.onProbation && p.active() && p.byName == 0 && !h.failing() && p.serving > one(h.indexed.serving)
}

// keepLastMove takes back two strikes of a shard whose last chance to move has come while the other members are too young to be tried.
func (m *Machine) keepLastMove(h *holding, id wire.ShardID) {
	p := h.pool
	if m.has(movedFailures) && m.shard(id).strikes == maxStrikes-1 && !m.mayMoveFrom(h) && !h.failing() && p.mostLoaded.Len() > max(p.established, 1) {
		p.setStrikes(m.editShard(id), maxStrikes-3)
	}
}

// moveIfDue deals a block that has just come back whole to the next member, if one of its shards is due for that.
func (m *Machine) moveIfDue(from *holding, block uint32) {
	p := from.pool
	if p.blocks.peek(block).busy > 0 || !m.mayMoveFrom(from) {
		return
	}
	first, end := p.span(block)
	due := false
	for index := first; index < end && !due; index++ {
		due = m.dueToMove(p.id(index))
	}
	if !due {
		return
	}
	to := m.nextServing(from)
	if to == nil {
		return
	}
	for index := first; index < end; index++ {
		id := p.id(index)
		m.grant(to, id)
		m.moveTo(to, m.editShard(id), int(index-first)) // rebalancing takes from the other end, and would send it straight back
		p.grants++
	}
}

// nextServing returns the member that serves and has the next higher id, or else the lowest, or nil.
func (m *Machine) nextServing(from *holding) (next *holding) {
	p, after := from.pool, from.session.id
	takes := func(h *holding) bool {
		return h != nil && h != from && h.indexed.serving && m.fit(h.session) && p.blocksOf(len(h.shards)) < p.maxLoad()
	}
	for _, s := range m.sessions[after+1 : min(int(after)+1+nearbySessions, len(m.sessions))] {
		if s != nil && takes(s.holdingIn(p)) {
			return s.holdingIn(p)
		}
	}
	for _, h := range p.leastLoaded.items {
		if takes(h) && (next == nil || h.session.id-after < next.session.id-after) { // lower ids wrap around
			next = h
		}
	}
	return next
}

// failingShards counts the shards, blocks and shares of active pools whose handlers have failed at each worker that was tried.
func (ps *poolTable) failingShards() (n int) {
	for _, p := range ps.pools {
		n += p.failing * one(p.active())
	}
	return n
}

// FailingIn appends the names of those among n of a pool's shards, blocks or shares from an index on, and says whether more follow.
func (m *Machine) FailingIn(names []string, pool string, from, n uint32) (_ []string, more bool) {
	p := m.poolsBy[pool]
	if p == nil {
		return names, false
	}
	p = p.dealt()
	for index := from; index < min(from+n, p.size); index++ {
		if m.shard(p.id(index)).strikes == everywhere {
			names = append(names, p.nameOf(index))
		}
	}
	return names, from+n < p.size
}
