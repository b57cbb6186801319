package state

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// Survey shows the pools to package balance, and changes nothing. It needs the machine's lock, so each call is short.
type Survey struct{ m *Machine }

// Survey returns that view of the machine.
func (m *Machine) Survey() Survey { return Survey{m} }

// PoolSurvey describes a pool or a consumer group. Its blocks are whatever it deals as one.
type PoolSurvey struct {
	Name string
	// BlockShards is the size of a block.
	Blocks, BlockShards int
	// Members counts those of the Joined that are fit to work.
	Joined, Members int
	// ByLoad says that the pool is dealt, and not by count alone. Calm says that no block is being handed on, or about to be.
	ByLoad, Calm bool
	// InTurnover says that members have left lately, so that some blocks may not move.
	InTurnover   bool
	OrdinaryPart uint32
	// Group is nil unless it is a consumer group. WideFirst and WideCount are then its WidestRange.
	Group     *Group
	WideFirst wire.ShardID
	WideCount uint32
}

// Pools leaves out the pools that have no members.
func (sv Survey) Pools() (pools []PoolSurvey) {
	for _, p := range sv.m.pools {
		if p.members == 0 {
			continue
		}
		s := PoolSurvey{Name: p.named().name, Blocks: p.blocksOf(int(p.size)), BlockShards: int(p.named().block), Joined: p.members, Members: p.mostLoaded.Len(),
			ByLoad: p.active() && !p.byCount, Calm: sv.m.clock.now >= p.settling.ends && p.underWay == 0 && !p.canDeal(large),
			InTurnover: sv.m.clock.now < p.turnover.ends, OrdinaryPart: p.ordinaryPart}
		if p.group != nil {
			s.Group = new(*p.group)
			s.WideFirst, s.WideCount = sv.m.WidestRange(p.name)
		}
		pools = append(pools, s)
	}
	return pools
}

// BlockOf returns the pool and the block whose holder appends to a stream. The name is empty if it is in no pool.
func (sv Survey) BlockOf(id wire.ShardID) (pool string, block uint32) {
	if p, index := sv.m.poolOf(id); p != nil {
		return p.name, index / p.block
	}
	return "", 0
}

// BlockSurvey describes a block.
type BlockSurvey struct {
	Number, Part, Weight uint32
	// Holder is the session that keeps it, or 0.
	Holder uint32
	// Movable says that nothing speaks against handing it on. If it has Moved in the present turnover, it should go only to a Newcomer.
	Movable, Moved bool
	// MovedTwice says that it came to its holder by at least its second move of a turnover, which may be over.
	MovedTwice bool
}

// troubleLasts is how long a block stays with a holder that it came to after it had failed. It might be sent back otherwise.
const troubleLasts = 10 * time.Minute

func (sv Survey) block(p *pool, block uint32) BlockSurvey {
	b, id := BlockSurvey{Number: block}, p.id(block*p.block)
	if k := p.marks[block]; k != nil && k.weight > 0 {
		b.Part, b.Weight = k.part, k.weight
	}
	if sh := sv.m.shard(id); sh.phase.kept() && !sh.byName() {
		b.Holder, b.Moved, b.MovedTwice = uint32(sh.holder), sv.m.moves(p, id) > 0, sh.granted&movedTwice != 0
		b.Movable = sh.phase == held && sv.m.moves(p, id) < 2 && (sh.strikes == 0 || sv.m.heldFor(sh) > troubleLasts)
	}
	return b
}

// Block gives no holder and no weight if there is no such block.
func (sv Survey) Block(pool string, block uint32) BlockSurvey {
	if p := sv.m.poolsBy[pool]; p != nil && int(block) < p.blocksOf(int(p.size)) {
		return sv.block(p.dealt(), block)
	}
	return BlockSurvey{Number: block}
}

// HeavyBlocks returns a pool's blocks that have a weight, in any order.
func (sv Survey) HeavyBlocks(pool string) (blocks []uint32) {
	if p := sv.m.poolsBy[pool]; p != nil {
		for block, k := range p.dealt().marks {
			if k.weight > 0 {
				blocks = append(blocks, block)
			}
		}
	}
	return blocks
}

// Worker tells apart the processes behind the sessions, as far as their labels do.
type Worker struct {
	Key   uint64
	Label string
}

// MemberSurvey describes one session's place in one pool.
type MemberSurvey struct {
	Pool    string
	Session uint32
	Worker  Worker
	// Takes says that it is fit, has room for another block, and is not failing.
	Fit, Takes, Newcomer bool
	// Load is its ordinary blocks, the weights of its heavy ones, and Elsewhere.
	Shards, Ordinary, Elsewhere, Load int
}

// Members appends the members among n sessions from an id on, and says whether more follow.
func (sv Survey) Members(members []MemberSurvey, from, n int) (_ []MemberSurvey, more bool) {
	for _, s := range sv.m.sessions[min(from, len(sv.m.sessions)):min(from+n, len(sv.m.sessions))] {
		if s == nil {
			continue
		}
		for _, h := range s.holdings[1:] {
			if p, key := h.pool.named(), &h.indexed; h.member {
				members = append(members, MemberSurvey{Pool: p.name, Session: uint32(s.id), Worker: Worker{s.key, s.worker}, Fit: key.fit, Takes: key.hasRoom && !h.failing(), Newcomer: key.newcomer,
					Shards: h.kept * int(p.block/h.pool.block), Ordinary: key.load - h.weight - h.elsewhere, Elsewhere: h.elsewhere, Load: key.load})
			}
		}
	}
	return members, from+n < len(sv.m.sessions)
}

// Settled estimates how many of a member's ordinary blocks may not move for now.
func (sv Survey) Settled(pool string, session uint32) int {
	if p := sv.m.poolsBy[pool]; p != nil {
		if h := sv.m.holdingAt(p.dealt(), session); h != nil {
			return sv.m.settled(h)
		}
	}
	return 0
}

// SpareBlock returns one of a member's latest blocks that is ordinary and movable, if it has one.
func (sv Survey) SpareBlock(pool string, session uint32) (block uint32, ok bool) {
	p := sv.m.poolsBy[pool]
	if p == nil {
		return 0, false
	}
	if h := sv.m.holdingAt(p.dealt(), session); h != nil {
		for _, id := range slices.Backward(h.shards[max(h.kept-maxPassedOver, 0):h.kept]) {
			if _, index := sv.m.poolOf(id); index%h.pool.block == 0 {
				if b := sv.block(h.pool, index/h.pool.block); b.Movable && b.Weight == 0 {
					return b.Number, true
				}
			}
		}
	}
	return 0, false
}
