package dial

import (
	"cmp"
	"slices"
)

// AcrossZones sorts doors so that their zones take turns, and otherwise keeps their order. The doors of a zone fail together,
// as when it is cut off from the leader or from the client, so each zone gets a try before any gets a second.
func (f *Finder) AcrossZones(addrs []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	turns, taken := map[string]int{}, map[string]int{}
	for _, addr := range addrs {
		zone := f.plan.zones[cmp.Or(f.plan.history[addr].name, addr)]
		turns[addr] = taken[zone]
		taken[zone]++
	}
	slices.SortStableFunc(addrs, func(a, b string) int { return cmp.Compare(turns[a], turns[b]) })
}
