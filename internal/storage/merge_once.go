package storage

import (
	"slices"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Events that are kept for long would be merged twice. A set with a long history therefore saves up the windows of a whole
// top-level run, and merges them in one step. With a short history such a run would be too coarse for retention, and its
// events expire before a second merge anyway. See journal/merging-once.md.

// So many groups may be saved up: one that is being merged, and one that is growing. Any more windows are merged as usual.
const savedGroups = 2

// toMergeOnce returns the groups of windows that are worth merging straight to the top level. The last may not be whole yet.
func (s *set) toMergeOnce(runs catalog.Runs) (groups []catalog.Runs) {
	if s.node.archive.Any() {
		return nil
	}
	n := s.cfg.FanIn
	for before, group := range runs.WindowGroups(n) {
		first := group[:min(n, len(group))].Bytes()
		if len(group) >= n && first > s.cfg.SmallGroup && before >= int64(n*n)*first && len(groups) < savedGroups {
			groups = append(groups, group)
		}
	}
	return groups
}

// savedUp returns the runs that wait for such a merge. None do while the disk has no room for it.
func (s *set) savedUp(runs catalog.Runs) catalog.Runs {
	if s.shortOfRoom.Load() {
		return nil
	}
	return slices.Concat(s.toMergeOnce(runs)...)
}

// wholeGroups returns those of toMergeOnce that are due.
func (s *set) wholeGroups(runs catalog.Runs) []catalog.Runs {
	due := slices.DeleteFunc(s.toMergeOnce(runs), func(group catalog.Runs) bool { return len(group) < s.cfg.FanIn*s.cfg.FanIn })
	s.shortOfRoom.Store(len(due) > 0 && !s.hasRoom(roomToMerge(due[0].Bytes())))
	return due
}

// raiseCuts marks where the runs of the skipped level would have ended, so that a run comes apart in the same way however it was merged.
func raiseCuts(cuts []run.Cut, fanIn int) {
	for i := fanIn - 1; i < len(cuts); i += fanIn {
		cuts[i].Level = 1
	}
}
