package balance

import (
	"cmp"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
)

// A new weight moves ordinary blocks, so no weight changes until some worker's load is clearly not what the weights say.
// Then they change for each worker that is even a little off, which leaves all far from that threshold.
const (
	// A block becomes heavy with this many times the load of an ordinary one, and this fraction of a worker's mean. It stays so down to the second figure.
	timesOrdinary, stillTimesOrdinary = 1.4, 1.15
	ofMean, stillOfMean               = 1.0 / 32, 1.0 / 64
	// It also needs about so many picks in each span. A fleet with fewer than fewestOfFleet keeps its weights.
	fewestPicks, fewestOfFleet = 8, 32
	// Among more workers than this, the sample cannot show what an ordinary one has. Hundreds of blocks may each be above that mean, and
	// moving their neighbours away would relieve nobody. So a block then needs this fraction of the whole load, and another such beside it.
	manyWorkers, ofWhole = picksPerSpan / fewestPicks, 1.0 / 512
	// A worker's load is clearly off, or a little off, by these fractions of the mean.
	clearlyOff, littleOff = 0.25, 0.1
	// A weight is wrong if it is off by this fraction of itself.
	wrongWeight = 0.1
)

// estimate is a part as the spans show it, without the lowest and the highest of them.
type estimate struct{ low, middle, high float64 }

func estimateOf(in func(span int) float64) estimate {
	var all [spans]float64
	for i := range all {
		all[i] = in(i)
	}
	slices.Sort(all[:])
	return estimate{all[1], all[spans/2], all[spans-2]}
}

// nearest returns the part nearest to the given one that the estimate allows.
func (e estimate) nearest(part float64) float64 { return min(max(part, e.low), e.high) }

// revise returns a part as it is, unless it is wrong by more than chance would explain.
func (f *fleet) revise(part float64, e estimate) float64 {
	if math.Abs(e.middle-part) > wrongWeight*part+f.noise(part) {
		return e.middle
	}
	return part
}

// noise returns the standard deviation of a part in one span, which is about twice that of an estimate's middle.
func (f *fleet) noise(part float64) float64 { return math.Sqrt(part / f.picks) }

// weigh decides which blocks are heavy, and their parts.
func (f *fleet) weigh() {
	var picks [spans]float64
	for _, p := range f.pools {
		for i, s := range p.spans {
			f.load[i], picks[i] = f.load[i]+s.load, picks[i]+float64(s.picks)
		}
	}
	f.picks = max(estimateOf(func(i int) float64 { return picks[i] }).low, 1)
	for _, p := range f.pools {
		measure := func(number uint32) estimate { return f.partOf(func(i int) float64 { return p.spans[i].of(number) }) }
		least := max(ofMean*f.mean(), fewestPicks/f.picks)
		if len(f.workers) > manyWorkers {
			least = max(least, ofWhole)
		}
		var numbers []uint32
		for i, s := range p.spans[:spans/2+1] { // it has that much in one of these
			for _, b := range s.blocks {
				if float64(b.load) >= least*f.load[i] && measure(b.block).middle >= least {
					numbers = append(numbers, b.block)
				}
			}
		}
		f.surveyBlocks(p, numbers, measure)
	}
	if f.warm && f.picks >= fewestOfFleet {
		parts := f.chooseHeavy()
		f.adopt(parts, f.measureOrdinary(parts))
	}
	for _, b := range f.blocks {
		if b.part > 0 {
			if b.pool.heavy++; b.holder != nil {
				b.holder.worker.take(b)
			}
		}
	}
}

// surveyBlocks adds some of a pool's blocks, and all that have a weight.
func (f *fleet) surveyBlocks(p *pool, numbers []uint32, measure func(uint32) estimate) {
	f.view(func(m *state.Machine) { numbers = append(numbers, m.Survey().HeavyBlocks(p.Name)...) })
	slices.Sort(numbers)
	for some := range slices.Chunk(slices.Compact(numbers), atOnce) {
		blocks := make([]block, len(some))
		f.view(func(m *state.Machine) {
			for i, number := range some {
				blocks[i].BlockSurvey = m.Survey().Block(p.Name, number)
			}
		})
		for i := range blocks {
			b := &blocks[i]
			b.pool, b.part, b.measured = p, fraction(b.Part), measure(b.Number)
			if at, found := slices.BinarySearchFunc(p.members, b.Holder, func(m *member, id uint32) int { return cmp.Compare(m.Session, id) }); found {
				b.holder = p.members[at]
			}
			f.blocks = append(f.blocks, b)
		}
	}
}

// chooseHeavy sorts the blocks, and returns the part that each should have.
func (f *fleet) chooseHeavy() []float64 {
	slices.SortStableFunc(f.blocks, func(a, b *block) int { return cmp.Compare(b.measured.middle, a.measured.middle) })
	parts, rest, blocks := make([]float64, len(f.blocks)), 1.0, 0.0
	for _, p := range f.pools {
		blocks += float64(p.Blocks)
	}
	busy := map[*worker]int{}
	for _, b := range f.blocks {
		if b.holder != nil {
			busy[b.holder.worker]++
		}
	}
	for i, b := range f.blocks {
		heavy := b.measured.middle-f.noise(b.measured.middle) > timesOrdinary*rest/blocks &&
			(len(f.workers) <= manyWorkers || b.holder != nil && busy[b.holder.worker] > 1)
		if b.part > 0 {
			heavy = b.measured.middle+f.noise(b.part) > max(stillTimesOrdinary*rest/blocks, stillOfMean*f.mean())
		}
		if heavy {
			parts[i], rest, blocks = f.revise(b.part, b.measured), max(rest-b.measured.middle, 0), blocks-1
		}
	}
	return parts
}

func (f *fleet) partOf(load func(span int) float64) estimate {
	return estimateOf(func(span int) float64 { return load(span) / max(f.load[span], 1) })
}

// measureOrdinary returns, for each pool, the part of the blocks that have none of their own.
func (f *fleet) measureOrdinary(parts []float64) []estimate {
	ordinary := make([]estimate, len(f.pools))
	if len(f.pools) == 1 {
		return ordinary
	}
	heavy := map[*pool][spans]float64{}
	for i, b := range f.blocks {
		load := heavy[b.pool]
		for span := 0; span < spans && parts[i] > 0; span++ {
			load[span] += b.pool.spans[span].of(b.Number)
		}
		heavy[b.pool] = load
	}
	for i, p := range f.pools {
		ordinary[i] = f.partOf(func(span int) float64 { return max(p.spans[span].load-heavy[p][span], 0) })
	}
	return ordinary
}

// adopt takes over new parts as far as the workers' loads call for that.
func (f *fleet) adopt(parts []float64, ordinary []estimate) {
	surely, likely := map[*worker]float64{}, map[*worker]float64{} // how far each is off
	alone := 2 * f.mean()                                          // above that, a block has a worker to itself anyway
	for i, b := range f.blocks {
		if b.holder != nil && parts[i] != b.part {
			surely[b.holder.worker] += min(b.measured.nearest(b.part), alone) - min(b.part, alone)
			likely[b.holder.worker] += parts[i] - b.part
		}
	}
	for i, p := range f.pools {
		if f.revise(p.ordinary, ordinary[i]) != p.ordinary {
			for _, m := range p.members {
				surely[m.worker] += (ordinary[i].nearest(p.ordinary) - p.ordinary) / float64(len(p.members))
			}
		}
	}
	worst := 0.0
	for _, off := range surely {
		worst = max(worst, math.Abs(off))
	}
	if worst <= min(clearlyOff*f.mean()+f.noise(f.mean()), f.mean()) {
		return
	}
	for i, b := range f.blocks {
		if b.holder == nil || math.Abs(likely[b.holder.worker]) > littleOff*f.mean() {
			b.part = parts[i]
		}
	}
	for i, p := range f.pools {
		p.ordinary = f.revise(p.ordinary, ordinary[i])
	}
}
