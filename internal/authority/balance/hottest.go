package balance

import (
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// Traffic is what some picks say that a shard has stored.
type Traffic struct {
	Shard         wire.ShardID
	Events, Bytes float64
}

// Ranking has the hottest shards, the hottest first.
type Ranking struct {
	ByEvents, ByBytes []Traffic
	// Events counts those of all shards.
	Events float64
}

// Rank finds up to so many shards in each order.
func Rank(picks []Pick, most int) (r Ranking) {
	var all []Traffic
	places := map[wire.ShardID]int{}
	for _, p := range picks {
		i, known := places[p.Shard]
		if !known {
			i, places[p.Shard] = len(all), len(all)
			all = append(all, Traffic{Shard: p.Shard})
		}
		events := float64(p.Load) * float64(p.OfEvents)
		all[i].Events += events
		all[i].Bytes += (float64(p.Load) - events) * eventBytes
		r.Events += events
	}
	top := func(by func(Traffic) float64) []Traffic {
		slices.SortFunc(all, func(a, b Traffic) int { return cmp.Or(cmp.Compare(by(b), by(a)), cmp.Compare(a.Shard, b.Shard)) })
		return slices.Clone(all[:min(len(all), most)])
	}
	r.ByEvents = top(func(t Traffic) float64 { return t.Events })
	r.ByBytes = top(func(t Traffic) float64 { return t.Bytes })
	return r
}
