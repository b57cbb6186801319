package catalog

import (
	"iter"
	"path"
	"sort"
	"strings"

	"github.com/driftproof/driftproof/internal/storage/run"
)

// Origin is the index that precedes the first run. A cluster is founded with a snapshot at it.
const Origin = 1

// TopLevel is where merging ends.
const TopLevel = 2

const (
	wholeExt = ".run"
	indexExt = ".index"
)

// Run is a run that a server has.
type Run struct {
	run.Info
	// Archived says that the local file holds only the run's index. The whole run is in object storage.
	Archived bool
}

// File returns the base name of the run's local file.
func (r Run) File() string {
	if r.Archived {
		return r.Name() + indexExt
	}
	return r.Name() + wholeExt
}

// ParseFile undoes File.
func ParseFile(name string) (Run, bool) {
	ext := path.Ext(name)
	info, ok := run.ParseName(strings.TrimSuffix(name, ext))
	return Run{info, ext == indexExt}, ok && (ext == indexExt || ext == wholeExt)
}

// Runs are sorted by log index and do not overlap. There may be holes between them.
type Runs []Run

// Bytes adds up the runs' sizes.
func (rs Runs) Bytes() (sum int64) {
	for _, r := range rs {
		sum += r.Bytes
	}
	return sum
}

// Events adds up the runs' events.
func (rs Runs) Events() (sum int64) {
	for _, r := range rs {
		sum += int64(r.Events)
	}
	return sum
}

// From returns the runs that end above an index.
func (rs Runs) From(after uint64) Runs {
	return rs[sort.Search(len(rs), func(i int) bool { return rs[i].Through > after }):]
}

// Overlap returns the runs that reach into the indexes above after, through through.
func (rs Runs) Overlap(after, through uint64) Runs {
	rs = rs.From(after)
	return rs[:sort.Search(len(rs), func(i int) bool { return rs[i].After >= through })]
}

// Next returns the run that holds the index after the given one.
func (rs Runs) Next(after uint64) (Run, bool) {
	if rs = rs.From(after); len(rs) > 0 && rs[0].After <= after {
		return rs[0], true
	}
	return Run{}, false
}

// Reach returns how far the runs go on from an index with no hole.
func (rs Runs) Reach(after uint64) uint64 {
	for _, r := range rs.From(after) {
		if r.After > after {
			break
		}
		after = r.Through
	}
	return after
}

// Groups yields, oldest first, each n runs that may be merged into one.
//
// Every server must find the same groups, whatever it has merged so far. So runs of one level are
// counted off from a known boundary of the next: the origin, or the end of a run of a higher level.
func (rs Runs) Groups(n int) iter.Seq[Runs] {
	return func(yield func(Runs) bool) {
		start, aligned := 0, len(rs) > 0 && rs[0].After == Origin
		for i := 1; i < len(rs); i++ {
			if r, last := rs[i], rs[i-1]; r.After != last.Through || r.Level != last.Level {
				start, aligned = i, r.After == last.Through && r.Level < last.Level
			}
			if aligned && (i+1-start)%n == 0 && !yield(rs[i+1-n:i+1]) {
				return
			}
		}
	}
}

// WindowGroups yields, oldest first, each n×n unmerged runs that make a run of the top level, with the size of all earlier runs.
// The newest runs count too if they begin such a group. They are counted off as in Groups.
func (rs Runs) WindowGroups(n int) iter.Seq2[int64, Runs] {
	return func(yield func(int64, Runs) bool) {
		var before, passed int64
		start, windows, aligned, at := 0, 0, true, uint64(Origin)
		for i, r := range rs {
			aligned = r.Level >= TopLevel || aligned && r.After == at
			at, passed, windows = r.Through, passed+r.Bytes, windows+[...]int{1, n, n * n}[min(r.Level, TopLevel)]
			if group := rs[start : i+1]; aligned && len(group) == windows && (windows == n*n || i == len(rs)-1) && !yield(before, group) {
				return
			}
			if windows >= n*n {
				start, windows, before = i+1, 0, passed
			}
		}
	}
}

// Joined returns the extent of the run of some level that the runs make together.
func (rs Runs) Joined(level uint8) run.Extent {
	first, last := rs[0], rs[len(rs)-1]
	return run.Extent{After: first.After, Through: last.Through, Level: level, AfterDigest: first.AfterDigest, Digest: last.Digest}
}
