package balance

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
	"github.com/driftproof/driftproof/internal/storage"
)

const (
	// Span is how often the picks are added up and a plan is made.
	Span = 4 * time.Second
	// A load counts as changed only if all but one of the latest spans say so.
	spans = 5
	// atOnce is how many sessions, blocks or picks are looked up while appends wait: some tens of microseconds.
	atOnce = 256
	// maxListed bounds the workers in a pool's description.
	maxListed = 1000
)

// View runs a function on the state machine, which may change between two calls. It does nothing if there is none.
type View func(func(*state.Machine))

// Meter has the load of the latest spans, oldest first, by pool. It is immutable, and the zero value is ready.
type Meter struct{ spans []map[string]*poolSpan }

type poolSpan struct {
	blocks []blockLoad // ascending
	load   float64
	picks  int
}

type blockLoad struct {
	block uint32
	load  float32
}

// With returns the meter after one more span.
func (mt Meter) With(view View, picks []Pick) Meter {
	var pools []state.PoolSurvey
	view(func(m *state.Machine) { pools = m.Survey().Pools() })
	span := map[string]*poolSpan{}
	var groups []groupMeter
	for _, p := range pools {
		if span[p.Name] = new(poolSpan); p.Group != nil {
			groups = append(groups, groupMeter{span[p.Name], prefix.Parse(p.Group.Prefix),
				storage.Share{Of: p.Group.Shares, WideFirst: uint32(p.WideFirst), WideCount: p.WideCount}})
			for share := range p.Group.Shares {
				span[p.Name].blocks = append(span[p.Name].blocks, blockLoad{block: share})
			}
		}
	}
	var name []byte
	for some := range slices.Chunk(picks, max(atOnce/(1+len(groups)/8), 1)) {
		if len(pools) == 0 {
			break
		}
		view(func(m *state.Machine) {
			for _, pick := range some {
				pool, block := m.Survey().BlockOf(pick.Shard)
				if s := span[pool]; s != nil {
					s.blocks = append(s.blocks, blockLoad{block, pick.Load})
					s.picks++
				}
				if len(groups) > 0 {
					name = m.AppendName(name[:0], pick.Shard)
				}
				for _, g := range groups {
					if prefix.Covers(g.reads, name) {
						g.blocks[g.split.ShareOf(pick.Shard)].load += pick.Load
						g.picks++
					}
				}
			}
		})
	}
	for _, s := range span {
		s.addUp()
	}
	return Meter{append(slices.Clone(mt.spans[max(len(mt.spans)-spans+1, 0):]), span)}
}

// groupMeter counts for a share what is appended to its streams, whether or not its holder keeps up.
type groupMeter struct {
	*poolSpan
	reads prefix.Prefix
	split storage.Share
}

func (s *poolSpan) addUp() {
	slices.SortFunc(s.blocks, func(a, b blockLoad) int { return cmp.Compare(a.block, b.block) })
	sums := s.blocks[:0]
	for _, b := range s.blocks {
		if s.load += float64(b.load); len(sums) > 0 && sums[len(sums)-1].block == b.block {
			sums[len(sums)-1].load += b.load
		} else {
			sums = append(sums, b)
		}
	}
	s.blocks = slices.Clone(sums)
}

func (s *poolSpan) of(block uint32) float64 {
	if i, found := slices.BinarySearchFunc(s.blocks, block, func(b blockLoad, block uint32) int { return cmp.Compare(b.block, block) }); found {
		return float64(s.blocks[i].load)
	}
	return 0
}

// of returns a pool's spans. Those that were not measured are empty.
func (mt Meter) of(pool string) (all [spans]poolSpan) {
	for i, span := range mt.spans {
		if s := span[pool]; s != nil {
			all[i] = *s
		}
	}
	return all
}

func (mt Meter) latestPicks(pool string) int { return mt.of(pool)[max(len(mt.spans)-1, 0)].picks }

func surveyMembers(view View) (all []state.MemberSurvey) {
	var some []state.MemberSurvey
	for from, more := 0, true; more; from += atOnce {
		some, more = some[:0], false
		view(func(m *state.Machine) { some, more = m.Survey().Members(some, from, atOnce) })
		all = append(all, some...) // growing it would hold up the appends
	}
	return all
}

// Busiest describes a pool's workers, or the busiest of them.
func (mt Meter) Busiest(view View, pool string) (workers []*pb.PoolWorker) {
	loads := map[uint32]float64{}
	var holders [atOnce]uint32
	for _, s := range mt.of(pool) {
		for some := range slices.Chunk(s.blocks, atOnce) {
			view(func(m *state.Machine) {
				for i, b := range some {
					holders[i] = m.Survey().Block(pool, b.block).Holder
				}
			})
			for i, b := range some {
				loads[holders[i]] += float64(b.load) / float64(len(mt.spans)) / Span.Seconds()
			}
		}
	}
	for _, member := range surveyMembers(view) {
		if member.Pool == pool {
			workers = append(workers, &pb.PoolWorker{Worker: member.Worker.Label, Shards: uint32(member.Shards), Load: loads[member.Session]})
		}
	}
	slices.SortFunc(workers, func(a, b *pb.PoolWorker) int {
		return cmp.Or(cmp.Compare(b.GetLoad(), a.GetLoad()), cmp.Compare(b.GetShards(), a.GetShards()), cmp.Compare(a.GetWorker(), b.GetWorker()))
	})
	return workers[:min(len(workers), maxListed)]
}
