package replica

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/balance"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	shownShards = 10
	shownClocks = 100
)

func (a asked) activity() (*pb.Response, error) {
	var recent []balance.Pick
	_, err := a.view(func(m *state.Machine) error {
		recent = a.sample.Latest()
		return m.Authorize(a.key, pb.Role_ROLE_UNSPECIFIED, "")
	})
	if err != nil {
		return nil, err
	}
	loads, total := map[wire.ShardID]float64{}, 0.0
	for _, pick := range recent {
		loads[pick.Shard] += float64(pick.Load)
		total += float64(pick.Load)
	}
	resp := &pb.ActivityResponse{Pools: a.poolsInUse(func(m *state.Machine, name string) bool {
		return m.Authorize(a.key, pb.Role_ROLE_MONITOR, name+"/") == nil
	})}
	for _, id := range slices.SortedFunc(maps.Keys(loads), func(x, y wire.ShardID) int { return cmp.Or(cmp.Compare(loads[y], loads[x]), cmp.Compare(x, y)) }) {
		if len(resp.GetHotShards()) == shownShards {
			break
		}
		if name := string(a.appendName(nil, id)); a.authorize(pb.Role_ROLE_READ, name) == nil {
			resp.HotShards = append(resp.HotShards, &pb.ActivityResponse_HotShard{Shard: name, Share: loads[id] / total})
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
