package plan

import (
	"iter"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A merge writes every event again, and filters make unmerged runs cheap to pass over. So runs are
// merged only when that costs little, when they are bound for the archive, or when there are too many of them.
const (
	topLevel = catalog.TopLevel
	// ArchiveLevel is the lowest of the runs that move to the archive.
	ArchiveLevel = 1
	// Runs are sparse if their indexes have this much for each event. A larger group is opened to see that only if it has few events.
	sparseIndexBytes, fewEvents = 32, 1 << 18
	// MaxUnmerged runs of one level may wait. Those of all levels can stay open together.
	MaxUnmerged = 240
	_           = uint(catalog.MaxOpen - topLevel*MaxUnmerged)
)

// Events that are kept for long would be merged twice. A set with a long history therefore saves up the windows of a whole
// top-level run, and merges them in one step. With a short history such a run would be too coarse for retention, and its
// events expire before a second merge anyway. See journal/merging-once.md.
const (
	// An archive gets such runs too, which are a sixteenth as many. Its windows wait only if their group fills within so many times
	// the age at which runs move. At the default age, no set then makes over 200 objects a day until its windows take under 1.7 s.
	// See journal/a-year-of-objects.md.
	fillsWithin = 2
	// So many groups may be saved up: one that is being merged, and one that is growing. Any more windows are merged as usual.
	savedGroups = 2
)

// Stock is a node's runs, with all else that decides which of them are due for a merge.
type Stock struct {
	catalog.Listing
	// Committed are the runs that the ledger has in the archive.
	Committed catalog.Runs
	// A merge joins FanIn runs. A group of up to SmallGroup bytes is merged at once.
	FanIn      int
	SmallGroup int64
	// Archives says that the set has an archive, which takes runs once they are KeepLocal old.
	Archives  bool
	KeepLocal time.Duration
	// ServiceMilli is the present service time.
	ServiceMilli int64
	// ShortOfRoom says that the disk has no room to merge windows straight to the top level.
	ShortOfRoom bool
	// Split is the end of a group of windows that is no longer saved up, since a peer has merged some of them.
	Split uint64
	// Header and IndexBytes look up what a run's name does not say. The second gives zero if the run cannot be opened.
	Header     func(catalog.Run) (run.Header, error)
	IndexBytes func(catalog.Run) int64
}

// Due returns the groups of settled runs that are to become runs of the level above the given one, and how many runs that level has.
func (s *Stock) Due(level uint8, settled catalog.Runs) (due []catalog.Runs, unmerged int) {
	runs := s.sinceMerged(settled)
	for _, r := range runs {
		if r.Level == level && !r.Archived {
			unmerged++
		}
	}
	if level+1 == topLevel {
		due = s.Whole(runs)
	}
	saved, overdue, left := s.SavedUp(runs), holdsUpThrough(runs, level+1), unmerged
	for group := range Groups(runs, s.Committed, s.FanIn) {
		if group[0].Level != level || anyArchived(group) {
			continue
		}
		if _, waits := saved.Next(group[0].After); !waits && (group[0].After < overdue || left > MaxUnmerged || s.isWorthMerging(group)) {
			due = append(due, group)
		}
		left -= len(group)
	}
	return due, unmerged
}

func anyArchived(runs catalog.Runs) bool {
	return slices.ContainsFunc(runs, func(r catalog.Run) bool { return r.Archived })
}

// Groups yields those groups of some runs that overlap no committed run in part. Others can arise while a stand-in shifts the count, and
// no node could hold both their merge and that run. See journal/bugs/merge-crosses-the-edge-of-a-lost-object.md.
func Groups(runs, committed catalog.Runs, fanIn int) iter.Seq[catalog.Runs] {
	return func(yield func(catalog.Runs) bool) {
		for group := range runs.Groups(fanIn) {
			whole := group.Joined(0)
			crosses := func(a catalog.Run) bool { return !whole.Covers(a.Extent) && !a.Covers(whole) }
			if !slices.ContainsFunc(committed.Overlap(whole.After, whole.Through), crosses) && !yield(group) {
				return
			}
		}
	}
}

// sinceMerged leaves out the earlier runs, of which there is nothing to merge. It keeps the last one of the top level, from which groups are counted off.
func (s *Stock) sinceMerged(runs catalog.Runs) catalog.Runs {
	first := slices.IndexFunc(s.Local, func(r catalog.Run) bool { return r.Level < topLevel })
	if first < 0 {
		return nil
	}
	for i := len(runs) - len(runs.From(s.Local[first].After)) - 1; i >= 0; i-- {
		if runs[i].Level >= topLevel {
			return runs[i:]
		}
	}
	return runs
}

// holdsUpThrough returns the log index below which runs of a lower level keep too many of this level from being merged, or 0.
// Groups are counted off only after runs of a higher level. See journal/bugs/burst-keeps-later-runs-from-merging.md.
func holdsUpThrough(runs catalog.Runs, level uint8) uint64 {
	later := 0
	for _, r := range slices.Backward(runs) {
		if r.Level == level && level < topLevel && !r.Archived {
			if later++; later > MaxUnmerged/2 {
				return r.After
			}
		}
	}
	return 0
}

func (s *Stock) isWorthMerging(group catalog.Runs) bool {
	// Runs of ArchiveLevel go as they are. Those that are worth more were merged straight to the top level.
	if s.Archives && group[0].Level >= ArchiveLevel {
		return false
	}
	cheap := group.Bytes() <= s.SmallGroup || group.Events() <= fewEvents && IsSparse(group, s.IndexBytes)
	return cheap || s.Archives && s.isOlder(group[len(group)-1], s.KeepLocal)
}

func (s *Stock) isOlder(r catalog.Run, age time.Duration) bool {
	h, err := s.Header(r)
	return err == nil && h.EndMilli <= s.ServiceMilli-age.Milliseconds()
}

// IsSparse reports whether runs are little but the marks of trimmed spans. Each has one for every stream, and a merge joins those.
func IsSparse(runs catalog.Runs, indexBytes func(catalog.Run) int64) bool {
	left := runs.Events() * sparseIndexBytes
	for i := 0; i < len(runs) && left > 0; i++ {
		left -= indexBytes(runs[i])
	}
	return left <= 0
}

// toMergeOnce returns the groups of windows that are worth merging straight to the top level. The last may not be whole yet.
func (s *Stock) toMergeOnce(runs catalog.Runs) (groups []catalog.Runs) {
	n := s.FanIn
	if runs = s.sinceMerged(runs); len(runs) == 0 {
		return nil
	}
	earlier := s.Bytes - s.Runs.From(runs[0].After).Bytes()
	for before, group := range runs.WindowGroups(n) {
		first := group[:min(n, len(group))].Bytes()
		if len(group) >= n && first > s.SmallGroup && earlier+before >= int64(n*n)*first && len(groups) < savedGroups &&
			group[len(group)-1].Through != s.Split && s.fillsInTime(group) {
			groups = append(groups, group)
		}
	}
	return groups
}

// fillsInTime reports whether a group of windows has filled, or will at its rate so far, soon enough for the archive.
func (s *Stock) fillsInTime(group catalog.Runs) bool {
	if !s.Archives {
		return true
	}
	all, end := s.FanIn*s.FanIn, s.ServiceMilli
	first, err := s.Header(group[0])
	if err == nil && len(group) == all {
		var last run.Header
		last, err = s.Header(group[all-1])
		end = last.EndMilli
	}
	return err == nil && (end-first.StartMilli)*int64(all)/int64(len(group)) <= fillsWithin*s.KeepLocal.Milliseconds()
}

// SavedUp returns those of some runs that wait for such a merge. None do while the disk has no room for it.
func (s *Stock) SavedUp(runs catalog.Runs) catalog.Runs {
	if s.ShortOfRoom {
		return nil
	}
	return slices.Concat(s.toMergeOnce(runs)...)
}

// Whole returns the groups of windows that are ready to be merged straight to the top level.
func (s *Stock) Whole(runs catalog.Runs) []catalog.Runs {
	return slices.DeleteFunc(s.toMergeOnce(runs), func(group catalog.Runs) bool { return len(group) < s.FanIn*s.FanIn })
}
