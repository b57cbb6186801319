package archiver

import (
	"maps"
	"slices"
)

// Needless returns the names of the objects that wait to be deleted, and of those among them that came late, after an erasure.
func (ar *Archiver) Needless() (all, late []string) {
	defer ar.Pause()()
	return slices.Sorted(maps.Keys(ar.collector.needless)), slices.Sorted(maps.Keys(ar.collector.late))
}
