package state

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Dealing keeps no plan. A fair share is the pool's blocks divided by its fit members. Free blocks go
// to the least loaded member, up to that share, and blocks are recalled from the most loaded while it
// has more. Both are the top of a heap, so no step walks the workers or the shards. A heavy block counts as several: see weights.go.
//
// The share counts the blocks of overdue workers as if they were already free. When half a fleet dies,
// its sessions end over several seconds, and each survivor still gets all its new shards at once.

const (
	// A pool with no members holds its first deal until joins pause for warmUpQuiet, and a little more
	// for each shard: the larger the pool, the more a wrong first deal costs. Dealing takes about that much for a
	// shard too, so it begins that much before maxWarmUp at the latest, and those who join meanwhile still get their shares.
	warmUpQuiet    = 400 * time.Millisecond
	warmUpPerShard = 500 * time.Nanosecond
	maxWarmUpQuiet = 2 * time.Second
	maxWarmUp      = 7 * time.Second

	// maxDelays is for how many rebalance delays a membership that keeps changing can put off rebalancing.
	maxDelays = 10

	// manyNotices is about as many members as fetch their grants in a tenth of a second.
	manyNotices = 2048

	// The blocks of one turn lie about this far apart at most. Neighbours are often busy together. But distant records miss
	// the cache, which triples the time that a failover takes, so a pool with more than maxSpread blocks deals adjacent ones.
	widestStride, maxSpread = 32, 1 << 18

	// Rebalancing is never urgent, so it recalls one shard in each recallSpacing at most. It also waits
	// while maxRecalling shards, or a 32nd of the pool if that is more, are on their way back. So a busy
	// cluster, whose workers flush slowly, is rebalanced slowly.
	recallSpacing = 20 * time.Microsecond
	recallBurst   = 50 * time.Millisecond // what one tick brings
	maxRecalling  = 16384

	// A shard that comes back unasked rests for firstRest, and twice as long with each strike. A grant
	// that lasts forgiveSeconds clears them, unless it too comes back unasked with nothing stored.
	firstRest      = 100 * time.Millisecond
	maxStrikes     = 8
	forgiveSeconds = 30
)

// noteChurn comes just before a member joins or leaves.
func (m *Machine) noteChurn(p *pool, joins bool) {
	now := m.clock.now
	if joins && p.members == 0 {
		p.warmUp.begin(now)
	}
	if joins && (p.members == 0 || now < p.warmUp.ends) {
		dealing, longest := min(warmUpPerShard*time.Duration(p.size), maxWarmUpQuiet-warmUpQuiet), maxWarmUp
		if m.has(timelyDeals) {
			longest -= dealing
		}
		p.warmUp.extend(now, warmUpQuiet+dealing, longest)
	}
	if p.mustRecall(now) {
		return // rebalancing has begun, and steady churn must not stop it
	}
	if now >= p.settling.ends || joins && p.feedsNewcomers(now) {
		p.settling.begin(now)
	}
	p.settling.extend(now, p.delay, maxDelays*p.delay)
}

// share returns the load that each fit member should have, and how many of them get one block more.
// It leaves out the members whose burden alone is more than that.
func (p *pool) share() (each, extra int) {
	load, members := p.blocksOf(int(p.size))-p.heavy-p.departed+p.burdened, p.mostLoaded.Len()
	for _, b := range slices.Backward(p.burdens) {
		if b.members == members || b.weight*members <= load {
			break
		}
		load, members = load-b.members*b.weight, members-b.members
	}
	return load / members, load % members
}

func (p *pool) freeBlocks() int { return p.blocksOf(int(p.size)) - p.busy.count }

func (p *pool) canDeal(now time.Duration) bool {
	return p.active() && now >= max(p.warmUp.ends, p.dealAt) && p.freeBlocks() > 0 && p.leastLoaded.Len() > 0
}

func (p *pool) mustRecall(now time.Duration) bool {
	return p.active() && now >= p.settling.ends && p.surplus() > 0
}

// recallsNow says whether a recall is needed, and the pace allows it. Entries of version 1 have no pace.
func (m *Machine) recallsNow(p *pool) bool {
	paced := m.clock.now < p.recallAt || p.inPhase[recalled] >= max(maxRecalling, int(p.size)/32)
	return (!m.has(pacedDeals) || !paced) && p.mustRecall(m.clock.now)
}

// surplus returns how many blocks the most loaded member should give up.
func (p *pool) surplus() int {
	if p.mostLoaded.Len() == 0 {
		return 0
	}
	h := p.mostLoaded.top()
	overCap := max(h.indexed.blocks-p.maxLoad(), 0)
	if h.indexed.pressure == 0 || p.underWay > 0 { // the share lacks the weight of what is under way
		return overCap
	}
	each, extra := p.share()
	if p.burdened > 0 && (p.leastLoaded.Len() == 0 || p.leastLoaded.top().indexed.load >= each+one(h.indexed.load > each+1)) {
		return overCap // under a cap, the blocks could only come back
	}
	load := h.indexed.load
	if over := max(min(load-each-one(extra > 0), h.indexed.ordinary), overCap); over > 0 {
		return over
	}
	return one(load > each && p.atLoad[load] > extra)
}

// balance deals and then recalls, until the pool is even or the budget is spent.
func (m *Machine) balance(p *pool, budget int) int {
	for budget > 0 {
		switch {
		case p.mustResume(m.clock.now):
			m.enterState(p, pb.PoolState_POOL_STATE_ACTIVE)
		case p.toRecall > 0:
			budget -= recallCost * m.recallNext(p)
		case p.mustAdmit():
			m.admit(p)
		case p.canDeal(m.clock.now) && p.freeMarks.Len() > 0:
			budget -= m.dealMarked(p)
		case p.canDeal(m.clock.now):
			budget -= m.dealShare(p)
		case m.recallsNow(p):
			budget -= recallCost * m.recallSurplus(p)
		default:
			return budget
		}
		budget -= sessionCost
		m.reindex()
	}
	return budget
}

// blocksPerTurn bounds what one member is dealt, or asked for, at a time. A turn is never cut short
// by the budget, so that a share of an ordinary size comes with one notice.
func (p *pool) blocksPerTurn() int { return p.blocksOf(1024) }

// portion returns how many blocks a member with some load is due.
//
// Telling a member costs far more than a grant. So when many shards would be spread thinly over many
// members, some take a quarter of a share too much, and rebalancing evens that out at its own pace.
func (m *Machine) portion(p *pool, load int) int {
	each, extra := p.share()
	if !m.has(pacedDeals) || min(p.freeBlocks(), p.leastLoaded.Len()) <= manyNotices {
		return max(each-load, 1)
	}
	return max(each+one(p.atLoad[each+1] < extra)-load, each/4, 1)
}

// dealShare tops up the least loaded member, and returns the cost of that.
func (m *Machine) dealShare(p *pool) (cost int) {
	h := p.leastLoaded.top()
	room := p.maxLoad() - p.blocksOf(len(h.shards))
	blocks := min(m.portion(p, h.indexed.load), room, p.freeBlocks(), p.blocksPerTurn())
	h.reserve(blocks * int(p.block))
	stride, all := uint64(min(p.freeBlocks()/max(blocks, 1), widestStride)), uint32(p.blocksOf(int(p.size)))
	for block := all; blocks > 0; blocks-- {
		if stride == 1 || all > maxSpread || !m.has(spreadDeals) {
			block = all
		} else if block < all { // the steps vary, since busy shards may also lie at equal steps
			block = p.busy.nextMissing(block + uint32(stride/2+1+scatter(p.grants)%stride))
		}
		if block >= all {
			block = p.busy.lowestMissing()
		}
		taker := m.takerOf(p, block, h)
		if cost += grantCost * m.grantBlock(taker, block); taker != h {
			cost += sessionCost
			m.reindex()
		}
	}
	return cost
}

// recallSurplus asks the most loaded member for its latest blocks, and returns their size. A pool that puts newcomers
// on probation picks them at scattered places, so that a worker that dies of its work does not hold up the same ones
// each time.
func (m *Machine) recallSurplus(p *pool) (shards int) {
	h := p.mostLoaded.top()
	for n, passed := min(p.surplus(), p.blocksPerTurn()), 0; n > 0 && h.kept > 0; n-- {
		block, ok := m.surplusBlock(h, &passed)
		if !ok {
			break
		} else if p.admitsOnProbation(m.clock.now) {
			id := h.shards[scatter(p.grants+uint64(shards))%uint64(h.kept)]
			if _, index := m.poolOf(id); !p.isHeavy(index/p.block) && !m.beingTried(p, index/p.block) && m.moves(p, id) < 2 {
				block = index / p.block
			}
		}
		m.recall(p, block)
		shards += int(p.block)
	}
	if m.has(pacedDeals) {
		p.recallAt = max(p.recallAt, m.clock.now-recallBurst) + time.Duration(shards)*recallSpacing
	}
	return shards
}

// scatter maps neighbouring numbers to distant ones, by Fibonacci hashing.
func scatter(n uint64) uint64 { return n * 0x9e3779b97f4a7c15 >> 32 }

// recall asks for a block back. What has not come back after one lease is revoked.
func (m *Machine) recall(p *pool, block uint32) {
	for index, end := p.span(block); index < end; index++ {
		id := p.id(index)
		sh := m.shard(id)
		if !sh.phase.kept() || sh.byName() {
			continue
		}
		if h := m.holdingOf(id); sh.phase == resting || h.session.ended {
			m.vacate(h, id)
		} else {
			m.setPhase(h, id, recalled)
			m.record(h.session, change{kind: pb.Change_KIND_RECALLED, shard: id, token: sh.token})
			m.setTimer(h.session, id, m.clock.now+h.session.lease)
		}
	}
}

// A recall is extended by at most so many lease times, whatever its worker says.
const longestFlush = 5

// extendRecalls gives an edited session's recalls one lease from now. Its worker is waiting for the service, so a
// revoke would only cost it the appends that load has delayed.
func (m *Machine) extendRecalls(s *session) {
	all := s.timers.items
	s.timers.items = nil
	for _, t := range all {
		if t.phase == recalled {
			by := min(m.clock.now+s.lease-t.at, longestFlush*s.lease-t.extended)
			t.at, t.extended = t.at+by, t.extended+by
		}
		if m.pending(t) {
			s.timers.add(t)
		}
	}
}

// rest takes back a shard that was released unasked. It still counts toward the member's share, so a
// failing handler attracts no other shards.
func (m *Machine) rest(h *holding, id wire.ShardID) {
	sh := m.setPhase(h, id, resting)
	pause := firstRest << min(sh.strikes, maxStrikes)
	if m.heldFor(sh) >= forgiveSeconds*time.Second {
		if pause = firstRest; !m.has(slowFailures) || !m.storedNothing(id) {
			h.pool.setStrikes(sh, 0)
		}
	}
	m.setTimer(h.session, id, m.clock.now+pause)
	m.strike(h.pool, id)
	m.noteFailure(h, id)
}

// returnToPool frees a shard and keeps its block together: if others of the block are held, the shard
// goes to the same member again, or else they are recalled.
func (m *Machine) returnToPool(h *holding, id wire.ShardID) {
	if sh := m.shard(id); m.has(slowFailures) && sh.phase != resting && m.heldFor(sh) >= forgiveSeconds*time.Second {
		h.pool.setStrikes(m.editShard(id), 0)
	}
	if h.session.ended {
		m.vacate(h, id)
		return
	}
	if h.penalized() {
		h.pool.setStrikes(m.editShard(id), 0) // they were the member's fault
	}
	p, index := m.poolOf(id)
	block := index / p.block
	others := int(p.blocks.peek(block).held) - one(m.shard(id).phase == held)
	m.keepLastMove(h, id)
	moves := m.dueToMove(id) && m.mayMoveFrom(h)
	if (others > 0 || m.onTrial(h, id)) && h.member && m.fit(h.session) && p.active() && p.byName == 0 && !h.penalized() && !moves {
		m.grant(h, id)
		p.grants++
		return
	}
	m.vacate(h, id)
	if others > 0 {
		m.recall(p, block)
	}
	m.moveIfDue(h, block)
}
