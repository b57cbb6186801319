package replica

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
)

const shownClocks = 100

func (a asked) activity(ctx context.Context) (*pb.Response, error) {
	if err := a.authorize(pb.Role_ROLE_UNSPECIFIED, ""); err != nil {
		return nil, err
	}
	resp := &pb.ActivityResponse{Pools: a.poolsInUse(ctx, func(m *state.Machine, name string) bool {
		return m.Authorize(a.key, pb.Role_ROLE_MONITOR, name+"/") == nil
	})}
	a.addHotShards(resp)
	if resp.OddClocksHidden = a.authorize(pb.Role_ROLE_MONITOR, "") != nil; !resp.GetOddClocksHidden() {
		for _, c := range oddest(a.clockRates()) {
			resp.OddClocks = append(resp.OddClocks, &pb.ActivityResponse_OddClock{Worker: c.Worker, Rate: c.Rate})
		}
	}
	return &pb.Response{Body: &pb.Response_Activity{Activity: resp}}, nil
}

// clockRates looks at a few sessions at a time, since appends wait meanwhile.
func (r *Replica) clockRates() (rates []state.ClockRate) {
	const atOnce = 2048
	var some []state.ClockRate
	for from, more := 0, true; more; from += atOnce {
		some, more = some[:0], false
		_, _ = r.view(func(m *state.Machine) error {
			some, more = m.ClockRates(some, from, atOnce)
			return nil
		})
		rates = append(rates, some...)
	}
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
