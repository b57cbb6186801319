package balance

import (
	"cmp"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	// A worker gives up heavy blocks while they come to more than this many times the level.
	overLevel = 1.1
	// A move must leave the taker this fraction of the level below where the giver was.
	leastGain = 0.05
	// A plan stops once it has looked at so many members for takers.
	maxSearched = 1 << 20
	// In a pool with fewer ordinary blocks than this for each member, it matters who gets the odd ones.
	fewBlocks = 8
)

func (w *worker) take(b *block) { w.blocks, w.burden = append(w.blocks, b), w.burden+b.part }

// level returns the part of each worker if all are even, but for those that have a block which alone is more.
func (f *fleet) level() float64 {
	rest, workers := 1.0, float64(len(f.workers))
	for _, b := range slices.SortedFunc(slices.Values(f.blocks), heavierFirst) {
		if b.part <= rest/workers || workers == 1 {
			break
		}
		rest, workers = rest-b.part, workers-1
	}
	return max(rest/workers, ofMean*f.mean())
}

func heavierFirst(a, b *block) int { return cmp.Compare(b.part, a.part) }

// moveHeavy spreads the heavy blocks, where ordinary ones cannot make up for them.
func (f *fleet) moveHeavy() {
	level, filling, searched := f.level(), f.ordinaryPart(), 0
	givers := slices.DeleteFunc(slices.Clone(f.workers), func(w *worker) bool { return w.burden <= level })
	slices.SortStableFunc(givers, func(a, b *worker) int { return cmp.Compare(b.burden, a.burden) })
	if len(givers) > 0 {
		f.surveySettled(filling)
	}
	for _, w := range givers {
		slices.SortStableFunc(w.blocks, heavierFirst)
		for searched < maxSearched && w.burden > level {
			var best *block
			takers := map[wish]*member{}
			for _, b := range w.blocks {
				to, known := takers[b.wish()]
				if !known && b.Movable {
					to, searched = b.wish().leastBurdened(), searched+len(b.pool.members)
					takers[b.wish()] = to
				}
				switch {
				case to == nil || !b.Movable:
				case len(w.blocks) == 1: // one move, in place of all those that would leave it a worker to itself
					if to.fixed() == 0 && 2*to.Ordinary+1 < b.holder.Ordinary {
						best = b
					}
				case b.MovedTwice && w.burden <= max(level, w.blocks[0].part)+clearlyOff*level: // not worth a third move
				case w.burden <= overLevel*level && to.worker.burden+filling > level/2:
				case to.fixed()+b.part > w.burden-leastGain*level:
				case best == nil || math.Abs(w.burden-b.part-level) < math.Abs(w.burden-best.part-level) || best == w.blocks[0]:
					best = b // the heaviest goes only if no other can
				}
			}
			if best == nil {
				break
			}
			best.moveTo(takers[best.wish()])
		}
	}
}

// surveySettled is given the part of all ordinary blocks.
func (f *fleet) surveySettled(ordinary float64) {
	for _, p := range f.pools {
		if !p.InTurnover {
			continue
		}
		each := cmp.Or(p.ordinary, ordinary) / float64(max(p.Blocks-p.heavy, 1))
		for some := range slices.Chunk(p.members, atOnce/16) {
			f.view(func(m *state.Machine) {
				for _, member := range some {
					member.settled = each * float64(m.Survey().Settled(p.Name, member.Session))
				}
			})
		}
	}
}

// fixed returns the part that the member would keep beside another heavy block.
func (m *member) fixed() float64 { return m.worker.burden + m.settled }

// wish says which members a block may go to.
type wish struct {
	pool     *pool
	newcomer bool
}

func (b *block) wish() wish { return wish{b.pool, b.Moved} }

// leastBurdened returns nil if no member takes the block.
func (w wish) leastBurdened() (least *member) {
	for _, m := range w.pool.members {
		if m.Takes && (m.Newcomer || !w.newcomer) && (least == nil || cmp.Or(cmp.Compare(m.fixed(), least.fixed()), m.Ordinary-least.Ordinary) < 0) {
			least = m
		}
	}
	return least
}

func (b *block) moveTo(to *member) {
	from := b.holder.worker
	b.pool.moves = append(b.pool.moves, &pb.Rebalance_Move{Block: b.Number, From: b.Holder, To: to.Session})
	from.blocks, from.burden = slices.DeleteFunc(from.blocks, func(other *block) bool { return other == b }), from.burden-b.part
	b.holder, b.Movable = to, false
	to.worker.take(b)
}

// moveOddBlocks evens out the number of blocks over the small pools, each of which would give its odd ones to the same workers.
func (f *fleet) moveOddBlocks() {
	small := slices.DeleteFunc(slices.Clone(f.pools), func(p *pool) bool { return p.Blocks-p.heavy >= fewBlocks*len(p.members) })
	if len(small) < 2 {
		return
	}
	counts := map[*worker]int{}
	for _, p := range small {
		for _, m := range p.members {
			counts[m.worker] += m.Ordinary
		}
	}
	for _, p := range small {
		lowest := slices.MinFunc(p.members, func(a, b *member) int { return a.Load - b.Load }).Load
		members := slices.SortedStableFunc(slices.Values(p.members), func(a, b *member) int { return counts[a.worker] - counts[b.worker] })
		takers := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.Load > lowest || !m.Takes || m.worker.burden > f.mean() })
		for _, from := range slices.Backward(members) {
			if len(takers) == 0 {
				break
			}
			to, ok := takers[0], false
			if from.Load == lowest || counts[from.worker]-counts[to.worker] <= max(counts[to.worker]/4, 1) {
				continue
			}
			move := &pb.Rebalance_Move{From: from.Session, To: to.Session}
			if f.view(func(m *state.Machine) { move.Block, ok = m.Survey().SpareBlock(p.Name, from.Session) }); ok {
				p.moves, takers = append(p.moves, move), takers[1:]
				counts[from.worker]--
				counts[to.worker]++
			}
		}
	}
}
