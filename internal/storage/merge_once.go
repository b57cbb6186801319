package storage

import (
	"slices"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Events that are kept for long would be merged twice. A set with a long history therefore saves up the windows of a whole
// top-level run, and merges them in one step. With a short history such a run would be too coarse for retention, and its
// events expire before a second merge anyway. See journal/merging-once.md.

// An archive gets such runs too, which are a sixteenth as many. Its windows wait only if their group fills within so many times
// the age at which runs move. At the default age, no set then makes over 200 objects a day until its windows take under 1.7 s.
// See journal/a-year-of-objects.md.
const fillsWithin = 2

// So many groups may be saved up: one that is being merged, and one that is growing. Any more windows are merged as usual.
const savedGroups = 2

// toMergeOnce returns the groups of windows that are worth merging straight to the top level. The last may not be whole yet.
func (s *set) toMergeOnce(runs catalog.Runs) (groups []catalog.Runs) {
	n, listing := s.cfg.FanIn, s.layout.Load().listing
	if runs = sinceMerged(runs, listing.Local); len(runs) == 0 {
		return nil
	}
	earlier := listing.Bytes - listing.Runs.From(runs[0].After).Bytes()
	for before, group := range runs.WindowGroups(n) {
		first := group[:min(n, len(group))].Bytes()
		if len(group) >= n && first > s.cfg.SmallGroup && earlier+before >= int64(n*n)*first && len(groups) < savedGroups && s.fillsInTime(group) {
			groups = append(groups, group)
		}
	}
	return groups
}

// fillsInTime reports whether a group of windows has filled, or will at its rate so far, soon enough for the archive.
func (s *set) fillsInTime(group catalog.Runs) bool {
	if !s.node.archive.Any() {
		return true
	}
	all, end := s.cfg.FanIn*s.cfg.FanIn, s.serviceTime()
	first, err := s.header(group[0])
	if err == nil && len(group) == all {
		var last run.Header
		last, err = s.header(group[all-1])
		end = last.EndMilli
	}
	return err == nil && (end-first.StartMilli)*int64(all)/int64(len(group)) <= fillsWithin*s.cfg.KeepLocal.Milliseconds()
}

// sinceMerged leaves out the earlier runs, of which there is nothing to merge. It keeps the last one of the top level, from which groups are counted off.
func sinceMerged(runs, local catalog.Runs) catalog.Runs {
	first := slices.IndexFunc(local, func(r catalog.Run) bool { return r.Level < topLevel })
	if first < 0 {
		return nil
	}
	for i := len(runs) - len(runs.From(local[first].After)) - 1; i >= 0; i-- {
		if runs[i].Level >= topLevel {
			return runs[i:]
		}
	}
	return runs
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
