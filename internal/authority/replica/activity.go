package replica

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	sampleEvery = 61 // events; a prime, so as not to fall in step with a worker's pattern
	shownShards = 10
	shownClocks = 100
)

// sample holds the shards of recent events, one in sampleEvery. It is guarded by Replica.mu.
type sample struct {
	shards [2048]wire.ShardID
	taken  int
	// picks has a place for each entry of a batch. Only applying uses them.
	picks []picks
}

type picks struct {
	shards []wire.ShardID
	skip   int
}

func (s *sample) prepare(entries int) {
	for len(s.picks) < entries {
		s.picks = append(s.picks, picks{skip: len(s.picks) % sampleEvery})
	}
}

// pick may be called for several entries at once.
func (s *sample) pick(entry int, out *state.Outcome) {
	p := s.picks[entry]
	for a := range out.Counted {
		for p.skip -= int(a.Count); p.skip < 0; p.skip += sampleEvery {
			p.shards = append(p.shards, a.Shard)
		}
	}
	s.picks[entry] = p
}

func (s *sample) keep(entry int) {
	p := &s.picks[entry]
	for _, id := range p.shards {
		s.shards[s.taken%len(s.shards)] = id
		s.taken++
	}
	p.shards = p.shards[:0]
}

func (a asked) activity() (*pb.Response, error) {
	var recent []wire.ShardID
	_, err := a.view(func(m *state.Machine) error {
		recent = slices.Clone(a.sample.shards[:min(a.sample.taken, len(a.sample.shards))])
		return m.Authorize(a.key, pb.Role_ROLE_UNSPECIFIED, "")
	})
	if err != nil {
		return nil, err
	}
	counts := map[wire.ShardID]int{}
	for _, id := range recent {
		counts[id]++
	}
	resp := &pb.ActivityResponse{Pools: a.poolsInUse(func(m *state.Machine, name string) bool {
		return m.Authorize(a.key, pb.Role_ROLE_MONITOR, name+"/") == nil
	})}
	for _, id := range slices.SortedFunc(maps.Keys(counts), func(x, y wire.ShardID) int { return cmp.Or(counts[y]-counts[x], cmp.Compare(x, y)) }) {
		if len(resp.GetHotShards()) == shownShards {
			break
		}
		if name := string(a.appendName(nil, id)); a.authorize(pb.Role_ROLE_READ, name) == nil {
			resp.HotShards = append(resp.HotShards, &pb.ActivityResponse_HotShard{Shard: name, Share: float64(counts[id]) / float64(len(recent))})
		} else {
			resp.HotShardsHidden = true
		}
	}
	if resp.OddClocksHidden = a.authorize(pb.Role_ROLE_MONITOR, "") != nil; !resp.GetOddClocksHidden() {
		for _, c := range oddest(a.clockRates()) {
			resp.OddClocks = append(resp.OddClocks, &pb.ActivityResponse_OddClock{Worker: c.Worker, Rate: c.Rate})
		}
	}
	return &pb.Response{Body: &pb.Response_Activity{Activity: resp}}, nil
}

func (r *Replica) clockRates() (rates []state.ClockRate) {
	_, _ = r.view(func(m *state.Machine) error {
		rates = m.ClockRates()
		return nil
	})
	return rates
}

// oddest returns the clocks that are near the drift bound or past it, the worst first, and each worker's label once.
func oddest(rates []state.ClockRate) []state.ClockRate {
	rates = slices.DeleteFunc(rates, func(c state.ClockRate) bool { return !c.Odd })
	slices.SortFunc(rates, func(x, y state.ClockRate) int { return cmp.Compare(math.Abs(y.Rate-1), math.Abs(x.Rate-1)) })
	seen := map[string]bool{}
	return slices.DeleteFunc(rates, func(c state.ClockRate) bool {
		if seen[c.Worker] || len(seen) == shownClocks {
			return true
		}
		seen[c.Worker] = true
		return false
	})
}
