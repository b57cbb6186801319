package state

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	maxPools   = 1024
	maxExtents = 16 * maxPools
	maxBlock   = 4096
	// maxPoolName leaves room for a slash and the largest index.
	maxPoolName = wire.MaxNameBytes - len("/67108863")

	defaultRebalanceDelay = 3 * time.Second
)

// pool is numbered shards that are dealt to its members, a block at a time.
//
// A block is dealt only while all of its shards are vacant, so they never have two holders. And while
// any of them is held by a live session none is vacant, so none is forgotten.
type pool struct {
	name         string
	size, block  uint32
	maxPerWorker uint32 // 0 for no cap
	delay        time.Duration
	grants       uint64
	// Nothing is dealt before warmUp ends, and nothing recalled for evenness before calm does.
	warmUp, calm debounce
	// recallAt is when the pace of rebalancing allows the next recall.
	recallAt time.Duration
	// Whoever joins before waryUntil is on probation.
	waryUntil time.Duration
	// A pool with partitions has an inner one, which comes next in order. See blocks.go.
	inner, outer *pool
	// adoptedToken is the highest token of the streams that a pool with partitions has adopted.
	adoptedToken wire.Token
	group        *Group // nil unless it is a consumer group
	// Of a pool with partitions, the inner one has the state. The first toRecall blocks have yet to hear of a pause.
	state    pb.PoolState
	toRecall uint32

	// The rest are indexes.
	number  int // in the order of creation
	extents []extent
	members int
	byName  int         // shards that are held by name
	inPhase [phases]int // the count of vacant shards is not kept
	blocks  table[blockCount]
	busy    bitmap // blocks with a shard that is not vacant
	// givers are the members that are fit to work, most loaded first. takers are those of them that
	// have room under the cap, least loaded first.
	takers, givers heap[*holding]
	atLoad         map[int]int // how many givers have each load
	departed       int         // the load of live sessions that have left
	// probation has the members that would be fit to work but for that, and established counts such givers.
	probation   heap[*holding]
	established int
	serving     int // established givers that have room, and whose handlers are not failing
}

// blockCount counts a block's shards that are not vacant, and those in the held phase.
type blockCount struct{ busy, held int16 }

// filing is how a holding stands in its pool's indexes.
type filing struct {
	load                     int // blocks that it keeps
	fit, hasRoom, departing  bool
	established, onProbation bool
	serving                  bool
	probationLeft            time.Duration
}

// debounce is a wait for things to stop happening, with a bound.
type debounce struct{ began, ends time.Duration }

func (l *debounce) begin(now time.Duration) { l.began = now }

func (l *debounce) extend(now, quiet, bound time.Duration) { l.ends = min(now+quiet, l.began+bound) }

func (m *Machine) addPool(name string, block uint32) *pool {
	lighter := func(a, b *holding) bool {
		return a.filed.load < b.filed.load || (a.filed.load == b.filed.load && a.session.slot < b.session.slot)
	}
	p := &pool{name: name, number: len(m.pools), block: block, state: pb.PoolState_POOL_STATE_ACTIVE, atLoad: map[int]int{},
		takers:    heap[*holding]{less: lighter, place: func(h *holding) *int { return &h.takerAt }},
		givers:    heap[*holding]{less: func(a, b *holding) bool { return lighter(b, a) }, place: func(h *holding) *int { return &h.giverAt }},
		probation: heap[*holding]{less: probationEndsFirst, place: func(h *holding) *int { return &h.probationAt }},
	}
	m.pools, m.poolsBy[name] = append(m.pools, p), p
	return p
}

// addExtent gives a pool its next shards. Unless their ids are above those of every extent, sortExtents must follow.
func (m *Machine) addExtent(e extent) {
	m.extents, e.pool.extents = append(m.extents, e), append(e.pool.extents, e)
	e.pool.size += e.count
}

// sortExtents works on a copy, since open snapshots share the old order.
func (m *Machine) sortExtents() {
	m.extents = slices.SortedFunc(slices.Values(m.extents), func(a, b extent) int { return cmp.Compare(a.id, b.id) })
}

func (p *pool) nameOf(index uint32) string { return p.name + "/" + strconv.Itoa(int(index)) }

func (p *pool) id(index uint32) wire.ShardID {
	e := &p.extents[sort.Search(len(p.extents), func(i int) bool { return p.extents[i].index > index })-1]
	return e.id + wire.ShardID(index-e.index)
}

// span returns the indexes of a block's shards. The last block may be short.
func (p *pool) span(block uint32) (first, end uint32) {
	return block * p.block, min((block+1)*p.block, p.size)
}

func (p *pool) blocksOf(shards int) int { return (shards + int(p.block) - 1) / int(p.block) }

// maxLoad is the cap in blocks.
func (p *pool) maxLoad() int {
	if p.maxPerWorker == 0 {
		return math.MaxInt
	}
	return int(p.maxPerWorker / p.block)
}

func (p *pool) countPhase(index uint32, from, to phase) {
	p.inPhase[from]--
	p.inPhase[to]++
	block := index / p.block
	c := p.blocks.at(block)
	c.held += int16(one(to == held) - one(from == held))
	switch {
	case from == vacant:
		if c.busy++; c.busy == 1 {
			p.busy.add(block)
		}
	case to == vacant:
		if c.busy--; c.busy == 0 {
			p.busy.remove(block)
		}
	}
}

// file brings the indexes up to date with a holding, whose session may or may not be fit to work.
func (p *pool) file(h *holding, fit bool) {
	onProbation := fit && h.member && h.onProbation
	fit = fit && h.member && !h.onProbation
	now := filing{load: p.blocksOf(h.kept), fit: fit, hasRoom: fit && p.blocksOf(len(h.shards)) < p.maxLoad(),
		departing: !h.member && !h.session.ended, established: fit && h.established(), onProbation: onProbation}
	now.serving = now.established && now.hasRoom && !h.failing()
	if onProbation {
		now.probationLeft = h.probationLeft()
	}
	if now == h.filed {
		return
	}
	p.tally(h.filed, -1)
	p.tally(now, +1)
	h.filed = now
	p.givers.file(h, now.fit)
	p.takers.file(h, now.hasRoom)
	p.probation.file(h, now.onProbation)
}

func (p *pool) tally(f filing, n int) {
	p.established += n * one(f.established)
	p.serving += n * one(f.serving)
	if f.departing {
		p.departed += n * f.load
	}
	if f.fit {
		if p.atLoad[f.load] += n; p.atLoad[f.load] == 0 {
			delete(p.atLoad, f.load)
		}
	}
}

// checkPoolAccess lets a key with the prefix "P/" use the pool P, since it reaches all of its shards.
func (m *Machine) checkPoolAccess(key uint64, role pb.Role, name string) error {
	if err := checkName(name); err != nil {
		return err
	}
	return m.Authorize(key, role, name+"/")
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
	p.dealt().delay = cmp.Or(time.Duration(spec.GetRebalanceDelayMs())*time.Millisecond, defaultRebalanceDelay)
	m.resize(p, spec.GetShards(), spec.GetMaxPerWorker())
	if p.inner != nil {
		m.resize(p.inner, spec.GetPartitions(), spec.GetMaxPerWorker()/p.block)
		if created {
			m.raiseBlockTokens(p)
		}
	}
	return poolsResponse([]*pb.PoolInfo{p.info()}), nil
}

// createPool adds a pool that has no shards yet, unless there is a plan to adopt some.
func (m *Machine) createPool(spec *pb.PoolSpec, plan []stretch) *pool {
	p := m.addPool(spec.GetName(), max(blockOf(spec), 1))
	if spec.GetPartitions() > 0 {
		p.setInner(m.addPool(p.name+blocksSuffix, 1))
	}
	if g := spec.GetGroup(); g != nil {
		p.group = &Group{Prefix: g.GetPrefix(), Shares: spec.GetShards(), FromNow: g.GetFromNow(), Index: m.index, Created: m.clock.now}
	}
	if spec.GetStartPaused() {
		p.dealt().state = pb.PoolState_POOL_STATE_PAUSED
	}
	if plan != nil {
		m.adopt(p, plan)
	}
	return p
}

func (m *Machine) resize(p *pool, shards, maxPerWorker uint32) {
	if size := p.size; shards > size {
		m.addExtent(extent{pool: p, id: wire.ShardID(m.shardCount), index: size, count: shards - size})
		m.shardCount, m.out.Sets = m.shardCount+int(p.size-size), true
		m.recall(p, size/p.block) // a short last block has gained vacant shards
	}
	if p.maxPerWorker != maxPerWorker {
		p.maxPerWorker = maxPerWorker
		for _, h := range p.givers.items {
			m.editSession(h.session)
		}
	}
}

// confirmPool answers a spec that a later one has replaced. A pool never shrinks, so one that is smaller
// than the spec, or has other blocks, shows that the spec never took effect.
func (m *Machine) confirmPool(key uint64, spec *pb.PoolSpec) (*pb.Response, error) {
	p, err := m.findPool(key, pb.Role_ROLE_ADMIN, spec.GetName())
	if err != nil {
		return nil, err
	}
	if spec.GetShards() == 0 || spec.GetShards() > p.size || cmp.Or(blockOf(spec), p.block) != p.block || m.checkPartitions(p, spec) != nil ||
		m.checkGroup(key, p, spec) != nil || cmp.Or(spec.GetMaxPerWorker(), p.block) < p.block {
		return nil, superseded()
	}
	return poolsResponse([]*pb.PoolInfo{p.info()}), nil
}

// checkSpec says why a spec cannot create a pool, or change p if it is not nil. If a new pool is to adopt streams, it returns the plan.
func (m *Machine) checkSpec(key uint64, p *pool, spec *pb.PoolSpec) (plan []stretch, err error) {
	if err := cmp.Or(m.checkGroup(key, p, spec), m.checkPartitions(p, spec)); err != nil {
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
	return plan, m.checkSize(p, spec, adopted)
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
	case m.shardCount+added+blocks > maxShards:
		return invalid("a cluster has at most %d shards, and this would make %d", maxShards, m.shardCount+added+blocks)
	case p == nil && len(m.pools)+pools > maxPools:
		return invalid("the cluster has its limit of %d pools", maxPools)
	case added > 0 && len(m.extents)+pools > maxExtents:
		return invalid("pools can be created or grown %d times in all, and this cluster has used them up", maxExtents)
	}
	return nil
}

func (m *Machine) joinPool(s *session, r *pb.JoinPoolRequest) error {
	p, err := m.findPool(s.key, pb.Role_ROLE_WRITE, r.GetPool())
	if err == nil {
		p, err = p.dealt(), p.checkJoin(r)
	}
	if err != nil {
		if full := s.log.checkRoom(); full != nil {
			return full
		}
		m.refuse(s, "", r.GetPool(), err)
		return nil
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
		if member && m.upgraded != 0 {
			h.since, h.onProbation, h.penalty = now, h.pool.wary(now) && h.pool.established > 0, 0
		}
		if !h.onProbation {
			h.pool.noteChurn(now, member)
		}
		h.pool.members += one(member) - one(h.member)
		h.member = member
	}
}

// info gives the least and most shards among the members that are fit to work.
func (p *pool) info() *pb.PoolInfo {
	if p.inner != nil {
		return p.partitionedInfo()
	}
	info := &pb.PoolInfo{
		Spec: &pb.PoolSpec{Name: p.name, Shards: p.size, Block: p.block, MaxPerWorker: p.maxPerWorker,
			RebalanceDelayMs: uint32(p.delay.Milliseconds())},
		Workers: uint32(p.members), Held: uint32(p.inPhase[held] + p.inPhase[recalled]),
		Recalling: uint32(p.inPhase[recalled]), Grants: p.grants, State: p.state, OnProbation: uint32(p.probation.Len()),
	}
	if p.group != nil {
		info.Spec.Group = &pb.GroupSpec{Prefix: p.group.Prefix, FromNow: p.group.FromNow}
	}
	for i, h := range p.givers.items {
		kept := uint32(h.kept)
		if i == 0 || kept < info.LeastPerWorker {
			info.LeastPerWorker = kept
		}
		info.MostPerWorker = max(info.MostPerWorker, kept)
	}
	return info
}
