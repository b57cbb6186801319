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
		zone := f.plan.zoneOf(addr)
		turns[addr] = taken[zone]
		taken[zone]++
	}
	slices.SortStableFunc(addrs, func(a, b string) int { return cmp.Compare(turns[a], turns[b]) })
}

// ZoneLast moves the doors in the zone of one that misses the leader to the end, since they are likely to miss it too.
func (f *Finder) ZoneLast(addrs []string, cutOff string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.plan.zoneLast(addrs, cutOff)
}

func (d *directory) zoneLast(addrs []string, cutOff string) {
	beside := func(addr string) tier { return when(d.zoneOf(addr) == d.zoneOf(cutOff), 1) }
	slices.SortStableFunc(addrs, func(a, b string) int { return cmp.Compare(beside(a), beside(b)) })
}

func (d *directory) zoneOf(addr string) string { return d.zones[cmp.Or(d.history[addr].name, addr)] }
