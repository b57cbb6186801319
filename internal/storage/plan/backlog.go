package plan

import "slices"

const (
	// BusyGroups of one level, beyond MaxUnmerged runs, may be at work in a set that keeps up.
	BusyGroups = 3
	// Merging is behind once BehindGroups of one level wait, beyond MaxUnmerged runs. At 500,000 events a second, that is five minutes' windows.
	BehindGroups = 8
)

// Unmerged counts, by level, the runs that are yet to be merged, less those that are being saved up.
func (s *Stock) Unmerged() (counts [topLevel]int) {
	runs := s.Runs
	if s.Archives {
		runs = s.Local
	}
	for _, r := range runs {
		if r.Level < topLevel && (!s.Archives || r.Level < ArchiveLevel) {
			counts[r.Level]++
		}
	}
	counts[0] -= len(s.SavedUp(s.Runs))
	return counts
}

// Late reports whether merging must stop giving way to appends, while the set's nodes are at work on so many groups of windows.
// That comes before doors slow any writer.
func (s *Stock) Late(atWork int) bool {
	counts, saved, n := s.Unmerged(), s.SavedUp(s.Runs), s.FanIn
	if slices.Max(counts[:]) > MaxUnmerged+(BusyGroups-1)*n || len(saved) == savedGroups*n*n {
		return true
	}
	// With a young age for the archive, far fewer than MaxUnmerged runs are meant to wait.
	left := (BusyGroups + atWork) * n
	for _, r := range s.Local {
		if waits, _ := saved.Next(r.After); s.Archives && r.Level == 0 && waits != r {
			if left--; left == 0 {
				return s.isOldEnoughToMove(r)
			}
		}
	}
	return false
}
