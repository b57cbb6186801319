package plan

import (
	"slices"
	"sort"
	"time"
)

const (
	// BusyGroups of one level, beyond MaxUnmerged runs, may be at work in a set that keeps up.
	BusyGroups = 3
	// More groups than calmAtWork at once take as much of the disk with their rests as fewer would without, so resting then gains nothing.
	calmAtWork = 2
	// BehindGroups of one level, waiting beyond MaxUnmerged runs, show that merging is behind. At 500,000 events a second, that is five minutes' windows.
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
	left := (BusyGroups + min(atWork, calmAtWork)) * n
	for _, r := range s.Local {
		if waits, _ := saved.Next(r.After); s.Archives && r.Level == 0 && waits != r {
			if left--; left == 0 {
				return s.isOlder(r, s.KeepLocal)
			}
		}
	}
	return false
}

// Overdue returns the size of the merged runs that have been due for the archive for some time, and that the node has yet to give up.
func (s *Stock) Overdue(by time.Duration) (bytes int64) {
	if !s.Archives {
		return 0
	}
	young := sort.Search(len(s.Local), func(i int) bool { return !s.isOlder(s.Local[i], s.KeepLocal+by) })
	for _, r := range s.Local[:young] {
		// One that differs from the archive's runs may have to stay, as after a loss.
		if there := s.Committed.Overlap(r.After, r.Through); r.Level >= ArchiveLevel && (len(there) == 0 || there[0].Extent == r.Extent) {
			bytes += r.Bytes
		}
	}
	return bytes
}

// fullBrake is the backlog, in runs, that leaves a door about 1 MB a second.
const fullBrake = 320

// ArchiveBacklog returns the runs by which doors should slow down for an archive that takes less than arrives, or less than zero.
// A disk is there to take bursts. So that begins once overdue runs have used up half of its room, and writers then settle at the archive's pace.
func ArchiveBacklog(overdue, free int64) int {
	if overdue == 0 {
		return -fullBrake
	}
	return int(fullBrake * float64(overdue-free) / float64(overdue+free))
}
