package scenario

import (
	"math"
	"slices"
)

// Scaled returns a copy with so many times the load, the same cluster, and no bounds. Unless the fleet is to stay the same,
// the workers, the shards and the readers of single streams follow, so that each has as much to do as before.
func (s *Scenario) Scaled(times float64, sameFleet bool) (*Scenario, error) {
	c := *s
	c.Expect, c.Cluster.Gateways, c.Traffic.Rate = nil, new(s.Gateways()), math.Round(s.Traffic.Rate*times)
	c.Traffic.Hot, c.Readers = slices.Clone(s.Traffic.Hot), slices.Clone(s.Readers)
	for i, rate := range c.Traffic.Hot {
		c.Traffic.Hot[i] = max(1, math.Floor(rate*times))
	}
	if !sameFleet {
		scale := func(n int) int { return max(1, int(math.Round(float64(n)*times))) }
		block := max(s.Fleet.Partitions, 1)
		c.Fleet.Workers, c.Fleet.Shards = scale(s.Fleet.Workers), block*scale(s.Fleet.Shards/block)
		c.Fleet.Machines = min(s.Fleet.Machines, c.Fleet.Workers)
		for i, r := range c.Readers {
			if r.Kind == Tail || r.Kind == History {
				c.Readers[i].Count, c.Readers[i].Rate = scale(r.Count), r.Rate*times
			}
		}
	}
	return &c, c.validate()
}
