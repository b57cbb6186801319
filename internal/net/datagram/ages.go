package datagram

import (
	"maps"
	"time"
)

// Ages says for how many seconds, at least, some generations have been in force. Nodes pass it on, so that one which
// restarts, or was away, does not begin OutdatedFor again. Its methods take the generation that is in force at the caller.
type Ages map[uint64]uint32

const outdatedSeconds = uint32(OutdatedFor / time.Second)

// Merge takes what another node says.
func (a *Ages) Merge(told Ages) {
	if *a == nil {
		*a = Ages{}
	}
	for generation, age := range told {
		(*a)[generation] = max((*a)[generation], age)
	}
}

// Add lets time pass, and forgets what no longer matters. It reports whether any generation was still young.
func (a Ages) Add(seconds uint32, current uint64) (young bool) {
	for generation, age := range a {
		if age <= outdatedSeconds {
			a[generation], young = age+seconds, true
		}
	}
	oldest := a.Oldest(current)
	maps.DeleteFunc(a, func(generation uint64, age uint32) bool { return generation != oldest && age > outdatedSeconds })
	return young
}

// Oldest returns the lowest generation whose passes may still be taken. A recovery can undo a generation, so later ones do not count.
func (a Ages) Oldest(current uint64) (oldest uint64) {
	for generation, age := range a {
		if generation <= current && age > outdatedSeconds {
			oldest = max(oldest, generation)
		}
	}
	return oldest
}
