package state

import (
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A pool that is paused or retired deals nothing, and recalls what it has dealt. Its shards can then be acquired by
// name. Such a grant is in its session's holding of named shards, and the pool leaves it alone, even once it is active again.

// byNameStrikes stands in a shard's strikes while it belongs to a pool and is held by name.
const byNameStrikes = maxStrikes + 1

func (sh *shard) byName() bool { return sh.strikes == byNameStrikes }

func (m *Machine) markByName(p *pool, sh *shard, byName bool) {
	p.byName += one(byName) - one(sh.byName())
	p.setStrikes(sh, byNameStrikes*uint8(one(byName)))
}

func (p *pool) active() bool { return p.state == pb.PoolState_POOL_STATE_ACTIVE }

func (m *Machine) setPoolState(key uint64, r *pb.SetPoolStateRequest, apply bool) (*pb.Response, error) {
	p, err := m.findPool(key, pb.Role_ROLE_ADMIN, r.GetName())
	if err = cmp.Or(err, p.checkNotInbox()); err != nil {
		return nil, err
	}
	if r.GetState() < pb.PoolState_POOL_STATE_ACTIVE || r.GetState() > pb.PoolState_POOL_STATE_RETIRED {
		return nil, invalid("a pool's state is POOL_STATE_ACTIVE, POOL_STATE_PAUSED or POOL_STATE_RETIRED")
	}
	if apply && r.GetState() == pb.PoolState_POOL_STATE_ACTIVE {
		if err := m.checkBlockCursors(p); err != nil {
			return nil, err
		}
	}
	switch {
	case r.GetForResize() && (p.group == nil || r.GetState() == pb.PoolState_POOL_STATE_RETIRED):
		return nil, invalid("for_resize can only pause or resume a consumer group")
	case !apply:
	case !r.GetForResize(), r.GetState() == pb.PoolState_POOL_STATE_ACTIVE && p.pausedForResize():
		m.enterState(p, r.GetState())
	case r.GetState() == pb.PoolState_POOL_STATE_PAUSED && p.active(): // an operator's pause stays as it is
		m.enterState(p, r.GetState())
		p.group.resumeAt = m.clock.now + resizePatience
	}
	return poolsResponse([]*pb.PoolInfo{p.info()}), nil
}

func (m *Machine) enterState(p *pool, state pb.PoolState) {
	dealt := p.dealt()
	if dealt.active() {
		dealt.toRecall = uint32(dealt.blocksOf(int(dealt.size)))
	}
	if state == pb.PoolState_POOL_STATE_RETIRED && dealt.state != state && m.has(toldRetirements) {
		m.dismissMembers(p)
	}
	if dealt.state = state; dealt.active() {
		dealt.toRecall = 0
		m.dismissWaiters(dealt)
	}
	if p.group != nil {
		p.group.resumeAt = 0
	}
}

func (m *Machine) changesState(key uint64, r *pb.SetPoolStateRequest) bool {
	p, err := m.findPool(key, pb.Role_ROLE_ADMIN, r.GetName())
	return err == nil && p.dealt().state != r.GetState()
}

func (p *pool) errRetired() *pb.Error {
	return pb.Errorf(pb.Code_CODE_NOT_FOUND, "the pool %q is retired: resume it first", p.name)
}

// dismissMembers asks them to leave. One that does not understand that stays, so that it is dealt to again if the pool is resumed.
func (m *Machine) dismissMembers(p *pool) {
	why := p.errRetired()
	for _, s := range m.sessions {
		if s == nil || s.ended {
			continue
		}
		if h := s.holdingIn(p.dealt()); h != nil && h.member {
			m.record(s, change{kind: pb.Change_KIND_RETIRED, refusal: &refusal{pool: p.name, code: why.GetCode(), message: why.GetMessage()}})
		}
	}
}

// dismissWaiters refuses the acquires that wait for shards of a pool that now deals them.
func (m *Machine) dismissWaiters(p *pool) {
	var queued []wire.ShardID
	for id := range m.queues {
		if of, _ := m.poolOf(id); of == p {
			queued = append(queued, id)
		}
	}
	slices.Sort(queued)
	for _, id := range queued {
		why := m.checkByName(p, m.name(id), 0)
		for len(m.queues[id]) > 0 {
			s := m.sessions[m.queues[id][0].slot]
			if m.dequeue(s, id, 0); m.mayWrite(s) {
				m.refuse(s, m.name(id), "", why)
			}
		}
	}
}

// recallNext recalls some more of a paused pool's blocks, and returns their size.
func (m *Machine) recallNext(p *pool) (shards int) {
	for n := p.blocksPerTurn(); n > 0 && p.toRecall > 0; n-- {
		p.toRecall--
		m.recall(p, p.toRecall)
		shards += int(p.block)
	}
	return shards
}

// checkByName says why a name that is reserved for a pool cannot be acquired now.
func (m *Machine) checkByName(p *pool, name string, index uint32) error {
	switch {
	case !m.has(pausedPools): // a refusal is part of the state, so entries of version 1 keep their wording
		return invalid("%q belongs to the pool %q, which deals it: join the pool", name, p.name)
	case p.inbox != nil:
		return p.checkNotInbox()
	case index >= p.size:
		return invalid("%q belongs to the pool %q, and lies past its end: grow the pool first", name, p.named().name)
	case p.inner != nil:
		return invalid("%q belongs to the pool %q, which has partitions: join the pool, or pause it and acquire the block %q",
			name, p.name, p.inner.nameOf(index/p.block))
	case p.active():
		return invalid("%q belongs to the pool %q, which deals it: join the pool, or pause it first", name, p.named().name)
	}
	return nil
}
