package state

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	maxPools   = 1024
	maxExtents = 16 * maxPools
	maxBlock   = 4096
	// maxPoolName leaves room for a slash and the largest index.
	maxPoolName = wire.MaxNameBytes - len("/67108863")

	defaultRebalanceDelay = 3 * time.Second
)

// poolTable has the pools, and says which shards are in them.
type poolTable struct {
	pools    []*pool // in the order of their creation
	poolsBy  map[string]*pool
	extents  []extent // in the order of their ids
	nextPool int      // whose turn it is to deal
	// deletedToken is the highest token of any deleted pool. Every later grant's is above it.
	deletedToken wire.Token
	deletedPools uint64 // snapshots leave it out
}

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
	firstSlot    uint32 // its first block's
	// Nothing is dealt before warmUp ends, and nothing recalled for evenness before settling does.
	warmUp, settling debounce
	// recallAt is when the pace of rebalancing allows the next recall.
	recallAt time.Duration
	// Whoever joins before probationUntil is on probation.
	probationUntil time.Duration
	// A pool with partitions has an inner one, which comes next in order. See blocks.go.
	inner, outer *pool
	// adoptedToken is the highest token of the streams that a pool with partitions has adopted.
	adoptedToken wire.Token
	// cursorTimes has the service time at which each partition's cursor was last stored. See progress.go.
	cursorTimes []time.Duration
	// cursorWriters has the prefix of the key that stored each of those. It is empty for one from before version 7.
	cursorWriters []string
	// soughtBlocks says which blocks have their cursors from a seek, and not from a holder. It may be shorter than the pool.
	soughtBlocks []bool
	// placedAt is what Seeks gave after its last seek, or after a group's creation.
	placedAt uint64
	// soughtInbox is the checksum of the inbox that the last cursor named which a seek has replaced, or 0. See backlog.go.
	soughtInbox uint64
	inbox       *inboxState // nil unless it is an inbox
	group       *Group      // nil unless it is a consumer group
	// Of a pool with partitions, the inner one has the state. The first toRecall blocks have yet to hear of a pause.
	state    pb.PoolState
	toRecall uint32
	turnover debounce // see turnover.go
	dealAt   time.Duration
	weighing

	// The rest are indexes.
	number  int // its place in the list of pools
	extents []extent
	members int
	byName  int         // shards that are held by name
	failing int         // shards that fail everywhere
	inPhase [phases]int // the count of vacant shards is not kept
	blocks  table[blockCount]
	busy    bitmap // blocks with a shard that is not vacant
	// mostLoaded has the members that are fit to work, and leastLoaded those of them that have room under the cap.
	leastLoaded, mostLoaded heap[*holding]
	atLoad                  map[int]int    // how many fit members have each load, of those that could give up a block
	keeping                 map[int]int    // how many fit members keep each number of shards
	departed                int            // the ordinary blocks of live sessions that have left, and of members that are spared
	newcomers               heap[*holding] // those of leastLoaded that joined after the latest turnover began
	filledFirst             heap[*holding] // those of newcomers that are never kept clear
	// probation has the members that would be fit to work but for that, and established counts the fit ones that are established.
	probation   heap[*holding]
	established int
	serving     int // established members that have room, and whose handlers are not failing
}

// blockCount counts a block's shards that are not vacant, and those in the held phase.
type blockCount struct{ busy, held int16 }

// indexKey is how a holding stands in its pool's indexes.
type indexKey struct {
	// load is its burden and the ordinary blocks that it keeps. For a member that is spared, those are a part of the burden.
	load, burden, ordinary int
	shards, blocks         int // that it keeps
	// pressure orders the members for recalls.
	pressure                 int
	newcomer                 bool
	fit, hasRoom, departing  bool
	established, onProbation bool
	serving                  bool
	probationLeft            time.Duration
}

// debounce is a wait for things to stop happening, with a bound.
type debounce struct{ began, ends time.Duration }

func (l *debounce) begin(now time.Duration) { l.began = now }

func (l *debounce) extend(now, quiet, bound time.Duration) { l.ends = min(now+quiet, l.began+bound) }

func (ps *poolTable) addPool(name string, block uint32) *pool {
	lighter := func(a, b *holding) bool {
		return a.indexed.load < b.indexed.load || (a.indexed.load == b.indexed.load && a.session.id < b.session.id)
	}
	pressed := func(a, b *holding) bool {
		return a.indexed.pressure > b.indexed.pressure || (a.indexed.pressure == b.indexed.pressure && a.session.id > b.session.id)
	}
	p := &pool{name: name, number: len(ps.pools), firstSlot: uint32(len(ps.pools)), block: block, state: pb.PoolState_POOL_STATE_ACTIVE, atLoad: map[int]int{}, keeping: map[int]int{},
		leastLoaded: heap[*holding]{less: lighter, place: func(h *holding) *int { return &h.leastLoadedAt }},
		mostLoaded:  heap[*holding]{less: pressed, place: func(h *holding) *int { return &h.mostLoadedAt }},
		probation:   heap[*holding]{less: probationEndsFirst, place: func(h *holding) *int { return &h.probationAt }},
		newcomers:   heap[*holding]{less: lighter, place: func(h *holding) *int { return &h.newcomerAt }},
		filledFirst: heap[*holding]{less: lighter, place: func(h *holding) *int { return &h.filledFirstAt }},
		weighing:    newWeighing(),
	}
	ps.pools, ps.poolsBy[name] = append(ps.pools, p), p
	return p
}

// addExtent gives a pool its next shards. Unless their ids are above those of every extent, sortExtents must follow.
func (ps *poolTable) addExtent(e extent) {
	ps.extents, e.pool.extents = append(ps.extents, e), append(e.pool.extents, e)
	e.pool.size += e.count
}

// sortExtents works on a copy, since open snapshots share the old order.
func (ps *poolTable) sortExtents() {
	ps.extents = slices.SortedFunc(slices.Values(ps.extents), func(a, b extent) int { return cmp.Compare(a.id, b.id) })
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
func (p *pool) maxLoad() int { return p.maxLoadAt(p.maxPerWorker) }

func (p *pool) maxLoadAt(maxPerWorker uint32) int {
	if maxPerWorker == 0 {
		return math.MaxInt
	}
	return int(maxPerWorker / p.block)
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
func (p *pool) file(h *holding, fit bool, maxLoad int) {
	onProbation := fit && h.member && h.onProbation
	fit = fit && h.member && !h.onProbation
	now := indexKey{shards: h.kept, blocks: p.blocksOf(h.kept), ordinary: max(p.blocksOf(h.kept)-h.heavy, 0), burden: h.weight + h.elsewhere,
		fit: fit, hasRoom: fit && p.blocksOf(len(h.shards)) < maxLoad,
		departing: !h.member && !h.session.ended, established: fit && h.established(), onProbation: onProbation}
	now.load, now.newcomer = now.burden+now.ordinary, now.hasRoom && h.isNewcomer()
	switch {
	case p.blocksOf(h.kept) > maxLoad:
		now.pressure = math.MaxInt/2 + now.load
	case fit && h.spared():
		now.burden, now.departing = now.load, true
	case now.ordinary > 0:
		now.pressure = now.load
	}
	now.serving = now.established && now.hasRoom && !h.failing()
	if onProbation {
		now.probationLeft = h.probationLeft()
	}
	if now == h.indexed {
		return
	}
	p.tally(h.indexed, -1)
	p.tally(now, +1)
	h.indexed = now
	p.mostLoaded.file(h, now.fit)
	p.leastLoaded.file(h, now.hasRoom)
	p.probation.file(h, now.onProbation)
	p.newcomers.file(h, now.newcomer)
	p.filledFirst.file(h, now.newcomer && !h.isReserve())
}

func (p *pool) tally(f indexKey, n int) {
	p.established += n * one(f.established)
	p.serving += n * one(f.serving)
	if f.departing {
		p.departed += n * f.ordinary
	}
	if f.fit {
		p.countBurden(f.burden, n)
		addToCount(p.keeping, f.shards, n)
	}
	if f.fit && f.pressure > 0 {
		addToCount(p.atLoad, f.load, n)
	}
}

func addToCount(counts map[int]int, of, n int) {
	if counts[of] += n; counts[of] == 0 {
		delete(counts, of)
	}
}

// info gives the least and most shards among the members that are fit to work.
func (p *pool) info() *pb.PoolInfo {
	if p.inner != nil {
		return p.partitionedInfo()
	} else if p.inbox != nil {
		return p.inboxInfo()
	}
	info := &pb.PoolInfo{
		Spec: &pb.PoolSpec{Name: p.name, Shards: p.size, Block: p.block, MaxPerWorker: p.maxPerWorker,
			RebalanceDelayMs: uint32(p.delay.Milliseconds()), ByCount: p.byCount},
		Workers: uint32(p.members), Held: uint32(p.inPhase[held] + p.inPhase[recalled]),
		Recalling: uint32(p.inPhase[recalled]), Grants: p.grants, State: p.state, OnProbation: uint32(p.probation.Len()),
		Failing: uint32(p.failing),
	}
	if p.group != nil {
		info.Spec.Group = &pb.GroupSpec{Prefix: p.group.Prefix, FromNow: p.group.FromNow}
	}
	if kept := slices.Collect(maps.Keys(p.keeping)); len(kept) > 0 {
		info.LeastPerWorker, info.MostPerWorker = uint32(slices.Min(kept)), uint32(slices.Max(kept))
	}
	return info
}
