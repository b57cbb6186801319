package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// Apply measures no load. The leader does, and commits a weight for each block that is much busier than an ordinary one, and
// for what a member's worker carries in other pools. Those weights are the member's burden. Dealing then evens out the
// members with the ordinary blocks, and leaves the moving of heavy ones to the leader. See journal/dealing-by-load.md.

const (
	// maxBlockMarks bounds the marks of all pools together.
	maxBlockMarks = 1 << 14
	// MaxWeight keeps every sum of weights in range.
	MaxWeight = 1 << 30
	// WholeLoad is what the parts of a load add up to.
	WholeLoad = million
)

// weighing is a pool's knowledge of its load.
type weighing struct {
	byCount      bool
	ordinaryPart uint32
	marks        map[uint32]*mark

	// The rest are indexes.
	freeMarks heap[*mark] // the heaviest first
	heavy     int         // marks with a weight
	underWay  int         // marked blocks that are being handed on
	burdens   []burden    // those of the fit members, ascending, without 0
	burdened  int         // their sum
}

// mark is kept for a block that is heavy, or that is to go to a certain member.
type mark struct {
	block, part, weight uint32
	to                  sessionID
	freeAt              int
}

type burden struct{ weight, members int }

func newWeighing() weighing {
	return weighing{marks: map[uint32]*mark{}, freeMarks: heap[*mark]{place: func(k *mark) *int { return &k.freeAt },
		less: func(a, b *mark) bool { return a.weight > b.weight || a.weight == b.weight && a.block < b.block }}}
}

func (w *weighing) isHeavy(block uint32) bool {
	k := w.marks[block]
	return k != nil && k.weight > 0
}

func (w *weighing) countBurden(weight, n int) {
	if weight == 0 {
		return
	}
	i, found := slices.BinarySearchFunc(w.burdens, weight, func(b burden, weight int) int { return cmp.Compare(b.weight, weight) })
	if !found {
		w.burdens = slices.Insert(w.burdens, i, burden{weight: weight})
	}
	if w.burdens[i].members += n; w.burdens[i].members == 0 {
		w.burdens = slices.Delete(w.burdens, i, i+1)
	}
	w.burdened += n * weight
}

// countMark adds a marked block to the indexes, or with n = -1 takes it out. Its first shard, in the given phase, stands for all of it.
func (p *pool) countMark(k *mark, h *holding, in phase, n int) {
	p.heavy += n * one(k.weight > 0)
	switch {
	case in == vacant || h.pool == nil:
	case in.kept():
		h.heavy, h.weight = h.heavy+n*one(k.weight > 0), h.weight+n*int(k.weight)
	default:
		p.underWay += n
	}
}

// followMark comes after countPhase.
func (p *pool) followMark(h *holding, index uint32, from, to phase) {
	if len(p.marks) == 0 {
		return
	}
	if k := p.marks[index/p.block]; k != nil {
		if index%p.block == 0 {
			p.countMark(k, h, from, -1)
			p.countMark(k, h, to, +1)
		}
		p.freeMarks.file(k, p.blocks.peek(k.block).busy == 0)
	}
}

// editMark changes a block's mark, which exists only while it says something.
func (m *Machine) editMark(p *pool, block uint32, edit func(*mark)) {
	k, id := p.marks[block], p.id(block*p.block)
	in := m.shard(id).phase
	var h *holding
	if in != vacant {
		h = m.holdingOf(id)
		m.editSession(h.session)
	}
	if k == nil {
		k = &mark{block: block}
	} else {
		p.countMark(k, h, in, -1)
		delete(p.marks, block)
	}
	edit(k)
	stays := k.weight > 0 || k.to != 0
	if p.freeMarks.file(k, stays && p.blocks.peek(block).busy == 0); stays {
		p.marks[block] = k
		p.countMark(k, h, in, +1)
	}
}

func (m *Machine) dropMarks(p *pool, fromBlock uint32) {
	for _, block := range slices.Sorted(maps.Keys(p.marks)) {
		if block >= fromBlock {
			m.editMark(p, block, func(k *mark) { k.weight, k.to = 0, 0 })
		}
	}
}

func (m *Machine) setByCount(p *pool, byCount bool) {
	if byCount && !p.byCount {
		m.dropMarks(p, 0)
		for id := range m.sessions {
			m.setElsewhere(p, uint32(id), 0)
		}
		p.ordinaryPart = 0
	}
	p.byCount = byCount
}

// holdingAt returns nil unless there is such a session, and it has ever joined the pool.
func (ss *sessionTable) holdingAt(p *pool, session uint32) *holding {
	if int(session) >= len(ss.sessions) || ss.sessions[session] == nil {
		return nil
	}
	return ss.sessions[session].holdingIn(p)
}

func (m *Machine) setElsewhere(p *pool, session, weight uint32) {
	if h := m.holdingAt(p, session); h != nil && h.elsewhere != int(weight) {
		m.editSession(h.session)
		h.elsewhere = int(min(weight, MaxWeight))
	}
}

func (m *Machine) rebalance(r *pb.Rebalance) {
	p := m.poolsBy[r.GetPool()]
	if p == nil || p.dealt().byCount {
		return
	}
	p = p.dealt()
	room, blocks := maxBlockMarks, uint32(p.blocksOf(int(p.size)))
	for _, other := range m.pools {
		room -= len(other.marks) * one(other != p)
	}
	mayMark := func(block uint32) bool { return block < blocks && (len(p.marks) < room || p.marks[block] != nil) }

	p.ordinaryPart = min(r.GetOrdinaryPart(), WholeLoad)
	for _, b := range r.GetBlocks() {
		if mayMark(b.GetBlock()) {
			m.editMark(p, b.GetBlock(), func(k *mark) { k.part, k.weight = min(b.GetPart(), WholeLoad), min(b.GetWeight(), MaxWeight) })
		}
	}
	if len(r.GetBlocks()) > 0 { // the load has changed, and the leader has waited long enough
		p.settling.ends = min(p.settling.ends, m.clock.now)
	}
	for _, e := range r.GetElsewhere() {
		m.setElsewhere(p, e.GetSession(), e.GetWeight())
	}
	for _, move := range r.GetMoves() {
		if to := m.holdingAt(p, move.GetTo()); to != nil && to.indexed.hasRoom && p.active() && mayMark(move.GetBlock()) {
			if b := m.Survey().block(p, move.GetBlock()); b.Movable && b.Holder == move.GetFrom() {
				m.editMark(p, b.Number, func(k *mark) { k.to = to.session.id })
				m.recall(p, b.Number)
			}
		}
	}
}

// dealMarked deals the heaviest free block, so that the ordinary ones can fill in around it. It returns the cost of that.
func (m *Machine) dealMarked(p *pool) (cost int) {
	k := p.freeMarks.top()
	h := m.holdingAt(p, uint32(k.to))
	if h == nil || !h.indexed.hasRoom {
		h, cost = m.heavyTaker(p, k)
	}
	cost += grantCost * m.grantBlock(h, k.block)
	m.editMark(p, k.block, func(k *mark) { k.to = 0 })
	return cost
}

func (ps *poolTable) appendWeights(b []byte) []byte {
	for _, p := range ps.pools {
		b = varint.Append(b, uint64(one(p.byCount)), uint64(p.turnover.began), uint64(p.turnover.ends), uint64(p.dealAt), uint64(p.ordinaryPart), uint64(len(p.marks)))
		for _, block := range slices.Sorted(maps.Keys(p.marks)) {
			k := p.marks[block]
			b = varint.Append(b, uint64(block), uint64(k.part), uint64(k.weight), uint64(k.to))
		}
	}
	return b
}

// readWeights comes before the shards are read, so every block is still free.
func (ld *loader) readWeights() {
	d := ld.from
	for _, p := range ld.pools {
		p.byCount, p.turnover, p.dealAt, p.ordinaryPart = d.bool(), debounce{d.duration(), d.duration()}, d.duration(), uint32(d.upTo(WholeLoad))
		for range d.upTo(maxBlockMarks) {
			read := mark{block: uint32(d.below(p.blocksOf(int(p.size)))), part: uint32(d.upTo(WholeLoad)), weight: uint32(d.upTo(MaxWeight)), to: sessionID(d.upTo(maxSessions))}
			if !d.require(p.marks[read.block] == nil, "a block has two weights") {
				return
			}
			ld.editMark(p, read.block, func(k *mark) { *k = read })
		}
	}
}
