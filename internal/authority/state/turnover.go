package state

import (
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// In a rolling deploy, the first machine's shards can only go to members that will leave too. So that they move no third time,
// a pool tells its newcomers, which have joined since members began to leave, from the others. A block that has moved once
// in such a turnover goes to a newcomer next. One that has moved twice is the last to be recalled. See journal/dealing-by-load.md.

const (
	// A turnover ends when none of the earlier members has left for turnoverQuiet, or after longestTurnover.
	turnoverQuiet = time.Minute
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
	// The search for room looks at so many newcomers, and so many shards of each.
	maxCandidates, settledSample = 64, 32
)

// longestTurnover bounds how long blocks are spared. In a large fleet, some member leaves in every minute.
func (m *Machine) longestTurnover() time.Duration {
	if m.has(shortTurnovers) {
		return longestDeploy
	}
	return time.Hour
}

// restartsAgain says whether a member that leaves has joined in the present turnover. Its departure is then no step of the deploy.
func (m *Machine) restartsAgain(h *holding) bool {
	return m.has(shortTurnovers) && h.isNewcomer() && m.clock.now < h.pool.turnover.ends
}

// noteDeparture comes just before a member leaves.
func (p *pool) noteDeparture(now, longest time.Duration, orderly bool) {
	if now >= p.turnover.ends {
		if p.turnover.begin(now); orderly && p.members > 2 {
			p.dealAt = now + companionsLeave
		}
		for _, h := range p.newcomers.items {
			h.indexed.newcomer, h.newcomerAt, h.filledFirstAt = false, 0, 0
		}
		p.newcomers.items, p.filledFirst.items = nil, nil
	}
	p.turnover.extend(now, turnoverQuiet, longest)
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

// settled estimates how many of a member's ordinary blocks have moved twice, so that it cannot give them up to make room for a heavy one.
func (m *Machine) settled(h *holding) int {
	looks, twice := min(h.kept, settledSample), 0
	for i := range looks {
		twice += one(m.moves(h.pool, h.shards[(2*i+1)*h.kept/(2*looks)]) == 2)
	}
	return h.indexed.ordinary * twice / max(looks, 1)
}

// keptClear says whether the member is among the last to get a block that cannot move again. It can then make room for a very heavy one.
func (h *holding) keptClear() bool { return h.pool.heavy > 0 && h.isReserve() }

func (h *holding) isReserve() bool { return scatter(uint64(h.session.id))%4 == 0 }

// takerOf returns who gets a free block that the given member is due.
func (m *Machine) takerOf(p *pool, block uint32, due *holding) *holding {
	if p.newcomers.Len() == 0 || m.moves(p, p.id(block*p.block)) == 0 {
		return due
	}
	each, _ := p.share()
	if !due.indexed.newcomer && p.newcomers.top().indexed.load < max(each+each/slackPerShare, due.indexed.load+1) {
		due = p.newcomers.top()
	}
	if due.keptClear() && p.filledFirst.Len() > 0 && p.filledFirst.top().indexed.load < each {
		return p.filledFirst.top()
	}
	return due
}

// heavyTaker is takerOf for a marked block. In a turnover the leader may be unable to move it on, so it goes where there is room or room can be made.
func (m *Machine) heavyTaker(p *pool, k *mark) (taker *holding, cost int) {
	taker = m.takerOf(p, k.block, p.leastLoaded.top())
	if each, _ := p.share(); m.clock.now < p.turnover.ends && taker.indexed.load+int(k.weight) > each {
		least := math.MaxInt
		for h := range p.newcomers.least(maxCandidates) {
			if fixed := h.weight + h.elsewhere + m.settled(h); fixed < least {
				taker, least = h, fixed
			}
			if cost += settledSample; least == 0 || least+int(k.weight) <= each {
				break
			}
		}
	}
	return taker, cost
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

// surplusBlock picks the block that a member should give up next: its latest that is ordinary, is not being tried, and has not moved twice.
// passed counts the shards at the end of its list that were no good. If it has no such block, it may be spared instead.
func (m *Machine) surplusBlock(h *holding, passed *int) (block uint32, ok bool) {
	p := h.pool
	blockAt := func(pos int) uint32 {
		_, index := m.poolOf(h.shards[pos])
		return index / p.block
	}
	looked, fixed := uint32(math.MaxUint32), false
	fixedAt := func(pos int) bool {
		if block := blockAt(pos); block != looked {
			looked, fixed = block, p.isHeavy(block) || m.beingTried(p, block)
		}
		return fixed
	}
	each, _ := p.share()
	// Weights are rough, so a pool that has some is even enough within the slack, also once the turnover is over.
	evenEnough := p.heavy > 0 && h.indexed.load <= max(each, h.weight+h.elsewhere)+each/slackPerShare &&
		p.leastLoaded.Len() > 0 && p.leastLoaded.top().indexed.load >= each-each/slackPerShare
	tooOften := 2
	if each >= slackPerShare && p.newcomers.Len() > 0 && p.newcomers.top().indexed.load >= each {
		tooOften = 1 // it would go to a newcomer, and none lacks any
	}
	for ; *passed < min(h.kept, maxPassedOver+h.heavy*int(p.block)); *passed++ {
		pos := h.kept - 1 - *passed
		stays := m.moves(p, h.shards[pos]) >= tooOften || evenEnough && m.shard(h.shards[pos]).granted&movedTwice != 0
		if !stays && !fixedAt(pos) {
			return blockAt(pos), true
		}
	}
	count := p.blocksOf(h.kept)
	if count-h.heavy > each+each/slackPerShare || count > p.maxLoad() {
		for pos := h.kept - 1; pos >= 0; pos-- {
			if !fixedAt(pos) || pos == 0 && count > p.maxLoad() {
				return blockAt(pos), true
			}
		}
	}
	m.editSession(h.session)
	h.sparedUntil = m.clock.now + 1 // its next renewal
	return 0, false
}
