package balance

import (
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	// A fleet whose workers keep coming and going gets a plan after so many spans all the same.
	patience = 8
	// A command has at most so many items of each kind, and moves about so many shards at most.
	itemsPerCommand, shardsPerCommand = 1024, 2048
)

// Planner plans for the leader. The zero value is ready.
type Planner struct {
	// These count spans, by pool: those in which it was not calm, and those with load since most of its workers were last away.
	waited, worked map[string]int
}

// Plan is called once in each span, and returns the commands to commit, in order.
func (pl *Planner) Plan(view View, mt Meter) (commands []*pb.Rebalance) {
	waited, worked := map[string]int{}, map[string]int{}
	for _, f := range surveyFleets(view, mt) {
		for _, p := range f.pools {
			if 2*p.Members > p.Joined {
				worked[p.Name] = pl.worked[p.Name] + min(mt.latestPicks(p.Name), 1)
			}
			f.warm = f.warm || worked[p.Name] > spans
		}
		if slices.ContainsFunc(f.pools, func(p *pool) bool { return !p.Calm }) &&
			!slices.ContainsFunc(f.pools, func(p *pool) bool { return pl.waited[p.Name] >= patience }) {
			for _, p := range f.pools {
				waited[p.Name] = pl.waited[p.Name] + 1
			}
			continue
		}
		f.weigh()
		f.moveHeavy()
		f.moveOddBlocks()
		commands = f.appendCommands(commands)
	}
	pl.waited, pl.worked = waited, worked
	return commands
}

// ordinaryPart returns the part of all ordinary blocks. Even an idle block costs its worker something, so each counts for at least a quarter of the average.
func (f *fleet) ordinaryPart() float64 {
	rest, blocks, heavy := 1.0, 0, 0
	for _, b := range f.blocks {
		rest -= b.part
	}
	for _, p := range f.pools {
		blocks, heavy = blocks+p.Blocks, heavy+p.heavy
	}
	return max(rest, float64(blocks-heavy)/float64(blocks)/4, fraction(1))
}

// appendCommands adds what the plan has changed. Each pool makes up for a burden in proportion to its own ordinary load, so together they make up for it once.
func (f *fleet) appendCommands(commands []*pb.Rebalance) []*pb.Rebalance {
	ordinary := f.ordinaryPart()
	weightIn := func(p *pool, part float64) int {
		return int(min(math.Round(part/ordinary*float64(p.Blocks-p.heavy)), state.MaxWeight))
	}
	blocks := map[*pool][]*pb.Rebalance_Block{}
	for _, b := range f.blocks {
		want := &pb.Rebalance_Block{Block: b.Number}
		if b.part > 0 {
			want.Part, want.Weight = max(millionths(b.part), 1), uint32(max(weightIn(b.pool, b.part), 1))
		}
		if want.GetPart() != b.Part || differs(int(want.GetWeight()), int(b.Weight)) {
			blocks[b.pool] = append(blocks[b.pool], want)
		}
	}
	for _, p := range f.pools {
		weights, elsewhere, moves := blocks[p], p.elsewhere(weightIn), p.moves
		for due := millionths(p.ordinary) != p.OrdinaryPart; due || len(weights)+len(elsewhere)+len(moves) > 0; due = false {
			commands = append(commands, &pb.Rebalance{Pool: p.Name, OrdinaryPart: millionths(p.ordinary), Blocks: takeSome(&weights, itemsPerCommand),
				Elsewhere: takeSome(&elsewhere, itemsPerCommand), Moves: takeSome(&moves, min(max(shardsPerCommand/p.BlockShards, 1), itemsPerCommand))})
		}
	}
	return commands
}

// elsewhere returns the changes in what the members' workers carry in other pools. What most of them carry is left out, since a
// member that joins begins with nothing.
func (p *pool) elsewhere(weightIn func(*pool, float64) int) (changes []*pb.Rebalance_Elsewhere) {
	parts := make([]float64, len(p.members))
	for i, m := range p.members {
		for _, b := range m.worker.blocks {
			if b.pool != p {
				parts[i] += b.part
			}
		}
		for _, other := range m.worker.members {
			if other != m {
				parts[i] += other.pool.ordinary / float64(len(other.pool.members))
			}
		}
	}
	common, tolerance := slices.Sorted(slices.Values(parts))[(len(parts)-1)/4], weightIn(p, littleOff*p.fleet.mean())
	for i, m := range p.members {
		want := weightIn(p, max(parts[i]-common, 0))
		if differs(want, m.Elsewhere) && (want == 0 || max(want-m.Elsewhere, m.Elsewhere-want) > tolerance) {
			changes = append(changes, &pb.Rebalance_Elsewhere{Session: m.Session, Weight: uint32(want)})
		}
	}
	return changes
}

func differs(want, has int) bool { return math.Abs(float64(want-has)) > wrongWeight*float64(has) }

func millionths(part float64) uint32 { return uint32(math.Round(part * state.WholeLoad)) }

func takeSome[T any](from *[]T, most int) (some []T) {
	n := min(len(*from), most)
	some, *from = (*from)[:n], (*from)[n:]
	return some
}
