package zone

import "slices"

// Needed takes the zone of each node of a group that works by majority, and returns the zones whose loss would stop it.
// A node with no zone is taken to be apart from all others.
func Needed(group []string) (needed []string) {
	nodes := map[string]int{}
	for _, name := range group {
		if nodes[name]++; name != "" && nodes[name] == (len(group)+1)/2 {
			needed = append(needed, name)
		}
	}
	slices.Sort(needed)
	return needed
}

// WorseForSet returns the zones that a set would need after a change, if they are more than it needs now. A new set has no nodes
// before. Zones that the servers need do not count, since nothing works without those.
func WorseForSet(servers, before, after []string) []string {
	needed := func(group []string) []string {
		return slices.DeleteFunc(Needed(group), func(name string) bool { return slices.Contains(Needed(servers), name) })
	}
	if len(needed(after)) <= len(needed(before)) {
		return nil
	}
	return needed(after)
}

// WorseForServers is the same for a change of the servers.
//
// They change one at a time, and three in three zones cannot become five, or replace one of them, without being four in between.
// So an even number counts as the best that removing one could make of it, unless a removal has led to it.
//
// WorseForSet lets a set need a zone because the servers do. So the servers' zones are also counted together with those that the sets need.
func WorseForServers(before, after, neededBySets []string) []string {
	for _, besides := range [][]string{nil, neededBySets} {
		needs := fewestNeeded(after, besides)
		if len(after) < len(before) {
			needs = countNeeded(after, besides)
		}
		if needs > fewestNeeded(before, besides) {
			return Needed(after)
		}
	}
	return nil
}

func countNeeded(group, besides []string) int {
	return len(slices.Compact(slices.Sorted(slices.Values(append(Needed(group), besides...)))))
}

func fewestNeeded(group, besides []string) int {
	fewest := countNeeded(group, besides)
	for i := 0; i < len(group) && len(group)%2 == 0; i++ {
		fewest = min(fewest, countNeeded(slices.Concat(group[:i], group[i+1:]), besides))
	}
	return fewest
}
