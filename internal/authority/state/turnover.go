package state

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// In a rolling deploy, the first machine's shards can only go to members that will leave too. So that they move no third time,
// a pool tells its newcomers, which have joined since members began to leave, from the others. A block that has moved once
// in such a turnover goes to a newcomer next. One that has moved twice is the last to be recalled. See journal/dealing-by-load.md.

const (
	// A turnover ends when no member has left for turnoverQuiet, or after longestTurnover.
	turnoverQuiet, longestTurnover = time.Minute, time.Hour
	// The first member's blocks wait this long, so that they do not go to the other workers of a machine that is stopping.
	companionsLeave = 150 * time.Millisecond
	// Rebalancing waits at most this long for a rolling deploy to end.
	longestDeploy = 5 * time.Minute
	// To save a move, a member may have a share divided by this too much.
	slackPerShare = 4
	// movedTwice is set in a shard's time of grant if that grant was at least its second of a turnover.
	movedTwice = 1 << 31
	// A turn of recalls looks past at most so many shards that have moved twice.
	maxPassedOver = 8192
)

// noteDeparture comes just before a member leaves.
func (p *pool) noteDeparture(now time.Duration, orderly bool) {
	if now >= p.turnover.ends {
		if p.turnover.begin(now); orderly && p.members > 2 {
			p.dealAt = now + companionsLeave
		}
		for _, h := range p.newcomers.items {
			h.indexed.newcomer, h.newcomerAt = false, 0
		}
		p.newcomers.items = nil
	}
	p.turnover.extend(now, turnoverQuiet, longestTurnover)
}

// feedsNewcomers says whether departures have lately given every newcomer a good part of its share, so that rebalancing can wait for their end.
func (p *pool) feedsNewcomers(now time.Duration) bool {
	if p.newcomers.Len() == 0 || now >= min(p.turnover.ends, p.turnover.began+longestDeploy) {
		return false
	}
	each, _ := p.share()
	return p.newcomers.top().indexed.load > each/2
}

func (h *holding) isNewcomer() bool {
	return h.pool.turnover.ends != 0 && h.since > h.pool.turnover.began
}

// spared says whether the member has nothing that should be recalled for evenness.
func (h *holding) spared() bool { return h.session.renewed < h.sparedUntil }

// moves returns how often a pool's shard has been granted in the present turnover: 0, 1, or 2 for more.
func (m *Machine) moves(p *pool, id wire.ShardID) int {
	if m.clock.now >= p.turnover.ends {
		return 0
	} else if sh := m.shard(id); sh.token != 0 && sh.granted&^movedTwice >= uint32(p.turnover.began/time.Second) {
		return 1 + one(sh.granted&movedTwice != 0)
	}
	return 0
}

// takerOf returns who gets a free block that the given member is due.
func (m *Machine) takerOf(p *pool, block uint32, due *holding) *holding {
	if p.newcomers.Len() > 0 && !due.indexed.newcomer && m.moves(p, p.id(block*p.block)) > 0 {
		if each, _ := p.share(); p.newcomers.top().indexed.load < max(each+each/slackPerShare, due.indexed.load+1) {
			return p.newcomers.top()
		}
	}
	return due
}

// grantBlock returns the number of shards granted.
func (m *Machine) grantBlock(h *holding, block uint32) int {
	p := h.pool
	first, end := p.span(block)
	for index := first; index < end; index++ {
		id := p.id(index)
		again := m.moves(p, id) > 0
		if m.grant(h, id); again {
			m.editShard(id).granted |= movedTwice
		}
	}
	h.sparedUntil, p.grants = 0, p.grants+uint64(end-first)
	return int(end - first)
}

// surplusBlock picks the block that a member should give up next: its latest that is ordinary and has not moved twice.
// passed counts the shards at the end of its list that were no good. If it has no such block, it may be spared instead.
func (m *Machine) surplusBlock(h *holding, passed *int) (block uint32, ok bool) {
	p := h.pool
	blockAt := func(pos int) uint32 {
		_, index := m.poolOf(h.shards[pos])
		return index / p.block
	}
	tooOften := 2
	if each, _ := p.share(); each >= slackPerShare && p.newcomers.Len() > 0 && p.newcomers.top().indexed.load >= each {
		tooOften = 1 // it would go to a newcomer, and none lacks any
	}
	for ; *passed < min(h.kept, maxPassedOver+h.heavy*int(p.block)); *passed++ {
		if pos := h.kept - 1 - *passed; m.moves(p, h.shards[pos]) < tooOften && !p.isHeavy(blockAt(pos)) {
			return blockAt(pos), true
		}
	}
	count := p.blocksOf(h.kept)
	if each, _ := p.share(); count-h.heavy > each+each/slackPerShare || count > p.maxLoad() {
		for pos := h.kept - 1; pos >= 0; pos-- {
			if !p.isHeavy(blockAt(pos)) || pos == 0 && count > p.maxLoad() {
				return blockAt(pos), true
			}
		}
	}
	m.editSession(h.session)
	h.sparedUntil = m.clock.now + 1 // its next renewal
	return 0, false
}
