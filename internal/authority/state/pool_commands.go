package state

import (
	"cmp"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

// checkPoolAccess lets a key with the prefix "P/" use the pool P, since it reaches all of its shards.
func (kr *keyring) checkPoolAccess(key uint64, role pb.Role, name string) error {
	if err := checkName(name); err != nil {
		return err
	}
	return kr.Authorize(key, role, name+"/")
}

func (m *Machine) findPool(key uint64, role pb.Role, name string) (*pool, error) {
	if err := m.checkPoolAccess(key, role, name); err != nil {
		return nil, err
	}
	if p := m.poolsBy[name]; p != nil && p.outer == nil {
		return p, nil
	}
	return nil, pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no pool %q: create it first", name)
}

func (m *Machine) putPool(key uint64, spec *pb.PoolSpec) (*pb.Response, error) {
	if err := m.checkPoolAccess(key, pb.Role_ROLE_ADMIN, spec.GetName()); err != nil {
		return nil, err
	}
	p := m.poolsBy[spec.GetName()]
	plan, err := m.checkSpec(key, p, spec)
	if err != nil {
		return nil, err
	}
	created := p == nil
	if created {
		p = m.createPool(spec, plan)
	}
	if p.group != nil {
		m.setGroupPrefix(p.group, spec.GetGroup().GetPrefix())
	}
	if spec.GetInbox() != nil {
		m.putInbox(p, spec)
	}
	p.dealt().delay = delayOf(spec)
	m.setByCount(p.dealt(), spec.GetByCount())
	m.resize(p, spec.GetShards(), spec.GetMaxPerWorker())
	if p.inner != nil {
		m.resize(p.inner, spec.GetPartitions(), spec.GetMaxPerWorker()/p.block)
		if created {
			m.raiseBlockTokens(p)
		}
	}
	if m.has(soughtInboxes) {
		m.timeNewBlocks() // so that no cursor is stored before its writer can be noted
	}
	m.reindex() // info reads the indexes
	return poolsResponse([]*pb.PoolInfo{p.info()}), nil
}

func delayOf(spec *pb.PoolSpec) time.Duration {
	return cmp.Or(time.Duration(spec.GetRebalanceDelayMs())*time.Millisecond, defaultRebalanceDelay)
}

// changesSettings says whether a spec would change more of an existing pool than its size, which only grows.
func (m *Machine) changesSettings(key uint64, spec *pb.PoolSpec) bool {
	p, err := m.findPool(key, pb.Role_ROLE_ADMIN, spec.GetName())
	if err != nil {
		return false
	}
	lent := spec.GetGroup().GetPrefix()
	return p.dealt().delay != delayOf(spec) || p.dealt().byCount != spec.GetByCount() || p.maxPerWorker != spec.GetMaxPerWorker() ||
		p.group != nil && m.prefixOf(lent).Stem == "" && p.group.Prefix != lent
}

// createPool adds a pool that has no shards yet, unless there is a plan to adopt some.
func (m *Machine) createPool(spec *pb.PoolSpec, plan []stretch) *pool {
	p := m.addPool(spec.GetName(), max(blockOf(spec), 1))
	if spec.GetPartitions() > 0 {
		p.setInner(m.addPool(p.name+blocksSuffix, 1))
	}
	if g := spec.GetGroup(); g != nil {
		p.group = &Group{Shares: spec.GetShards(), FromNow: g.GetFromNow(), Index: m.index, Created: m.clock.now}
		if m.has(ownSplits) {
			m.setGroupPrefix(p.group, g.GetPrefix())
		}
		if m.has(fixedSplits) {
			m.fixWidestRange(p)
		}
		m.notePlaced(p)
	}
	if spec.GetStartPaused() {
		p.dealt().state = pb.PoolState_POOL_STATE_PAUSED
	}
	if plan != nil {
		m.adopt(p, plan)
	}
	return p
}

// grow gives a pool more shards. If it may have taken spare ids, sortExtents must follow.
func (m *Machine) grow(p *pool, shards uint32) {
	for end := p.size + shards; p.size < end; {
		ids := m.takeIDs(end - p.size)
		m.addExtent(extent{pool: p, id: ids.first, index: p.size, count: ids.count})
	}
	m.out.Sets = true
}

func (m *Machine) resize(p *pool, shards, maxPerWorker uint32) {
	if size := p.size; shards > size {
		reuses := len(m.spare) > 0
		if m.grow(p, shards-size); reuses {
			m.sortExtents()
		}
		m.recall(p, size/p.block) // a short last block has gained vacant shards
	}
	earlier := p.maxPerWorker
	if p.maxPerWorker = maxPerWorker; earlier != maxPerWorker && p.members > 0 {
		m.beginRefiling(refiling{pool: p, maxPerWorker: earlier})
	}
}

// confirmPool answers a spec that a later one has replaced. A pool that is smaller
// than the spec, or has other blocks, shows that the spec never took effect, or was undone.
func (m *Machine) confirmPool(key uint64, spec *pb.PoolSpec) (*pb.Response, error) {
	p, err := m.findPool(key, pb.Role_ROLE_ADMIN, spec.GetName())
	if err != nil {
		return nil, err
	}
	if spec.GetShards() == 0 || spec.GetShards() > p.size || cmp.Or(blockOf(spec), p.block) != p.block || m.checkPartitions(p, spec) != nil ||
		(p.inbox != nil) != (spec.GetInbox() != nil) || p.inbox != nil && int(spec.GetInbox().GetProducers()) > p.inbox.limit ||
		m.checkGroup(key, p, spec) != nil || cmp.Or(spec.GetMaxPerWorker(), p.block) < p.block {
		return nil, superseded()
	}
	return poolsResponse([]*pb.PoolInfo{p.info()}), nil
}

// checkSpec says why a spec cannot create a pool, or change p if it is not nil. If a new pool is to adopt streams, it returns the plan.
func (m *Machine) checkSpec(key uint64, p *pool, spec *pb.PoolSpec) (plan []stretch, err error) {
	if err := cmp.Or(m.checkInbox(p, spec), m.checkGroup(key, p, spec), m.checkPartitions(p, spec)); err != nil {
		return nil, err
	}
	if id, _, taken := m.names.findStem(spec.GetName()); p == nil && taken {
		if !spec.GetAdopt() {
			return nil, pb.Errorf(pb.Code_CODE_ALREADY_EXISTS, "the shard %q has a name that the pool %q would need: have the pool adopt it, or choose another name",
				m.name(id), spec.GetName())
		}
		if plan, err = m.planAdoption(spec); err != nil {
			return nil, err
		}
	}
	adopted := 0
	for _, s := range plan {
		adopted += int(s.count) * one(s.exists)
	}
	return plan, cmp.Or(m.checkSize(p, spec, adopted), m.checkAdoptedCursors(spec, plan))
}

func (m *Machine) checkSize(p *pool, spec *pb.PoolSpec, adopted int) error {
	name, size, block := spec.GetName(), uint32(0), max(blockOf(spec), 1)
	pools, blocks := 1+one(spec.GetPartitions() > 0), int(spec.GetPartitions()) // the blocks that it adds count as shards
	if p != nil {
		if size, block = p.size, p.block; p.inner != nil {
			blocks -= int(p.inner.size)
		}
	}
	switch added := int(spec.GetShards()) - int(size) - adopted; {
	case len(name) > maxPoolName:
		return invalid("a pool's name is at most %d bytes, and this one has %d", maxPoolName, len(name))
	case spec.GetShards() == 0:
		return invalid("a pool needs at least one shard")
	case added < 0:
		return invalid("the pool %q has %d shards and cannot shrink to %d", name, size, spec.GetShards())
	case blockOf(spec) != 0 && blockOf(spec) != block:
		return invalid("the pool %q has blocks of %d shards, and that cannot change", name, block)
	case block > maxBlock && spec.GetPartitions() == 0:
		return invalid("a block is at most %d shards, and this one has %d: a pool with partitions has blocks of any size", maxBlock, block)
	case spec.GetMaxPerWorker() != 0 && spec.GetMaxPerWorker() < block:
		return invalid("a cap of %d shards for each worker leaves no room for a block of %d", spec.GetMaxPerWorker(), block)
	case m.LivingShards()+added+blocks > MaxShards:
		return invalid("a cluster has at most %d shards, and this would make %d", MaxShards, m.LivingShards()+added+blocks)
	case p == nil && len(m.pools)+pools > maxPools:
		return invalid("the cluster has its limit of %d pools", maxPools)
	case added > 0 && len(m.extents)+len(m.spare)+pools > maxExtents:
		return invalid("pools can be created or grown %d times in all, and this cluster has used them up", maxExtents)
	}
	return nil
}

func (m *Machine) joinPool(s *session, r *pb.JoinPoolRequest) error {
	p, err := m.findPool(s.key, pb.Role_ROLE_WRITE, r.GetPool())
	if err == nil {
		p, err = p.dealt(), cmp.Or(p.checkNotInbox(), p.checkJoin(r))
	}
	if err == nil && m.has(poolReach) && !r.GetLeave() {
		err = m.checkLending(s.key, p)
	}
	if err != nil {
		if full := m.checkRoom(s, always); full != nil {
			return full
		}
		m.refuse(s, "", r.GetPool(), err)
		return nil
	}
	if err := m.checkSurplus(s, r); err != nil {
		return err
	}
	h := s.holdingIn(p)
	if h == nil {
		h = &holding{session: s, pool: p}
		s.holdings = append(s.holdings, h)
	}
	m.setMember(h, !r.GetLeave())
	return nil
}

func (m *Machine) setMember(h *holding, member bool) {
	if h.member != member {
		now := m.clock.now
		if member && m.has(probation) {
			h.since, h.onProbation, h.penalty = now, h.pool.admitsOnProbation(now) && h.pool.established > 0, 0
		}
		if !member && m.has(turnovers) && !m.restartsAgain(h) {
			h.pool.noteDeparture(now, m.longestTurnover(), !h.session.overdue && !h.session.called())
		}
		if !h.onProbation {
			m.noteChurn(h.pool, member)
		}
		h.pool.members += one(member) - one(h.member)
		h.member = member
	}
}
