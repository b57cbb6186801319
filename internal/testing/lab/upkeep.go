package lab

import (
	"os"
	"path/filepath"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
)

// backlog is the state of one node's upkeep at the end of a second.
type backlog struct {
	// Windows counts the runs that are not merged, and WindowBytes adds them up. MergedBytes are those of the others that are not archived.
	Windows                  int
	WindowBytes, MergedBytes int64
	// Sealed and Archived are the bytes that reached each of those stages in that second.
	Sealed, Archived int64
}

// runWatch follows a node's upkeep by the names of its runs, which works for any release, and also while the node is down.
// It has the highest index that each folder of runs was seen to have sealed, and to have archived.
type runWatch map[string]struct{ sealed, archived uint64 }

// look counts a run as new only if it begins at or after those seen before, so that a merge or a rewrite adds nothing.
func (w runWatch) look(nodeDir string) (b backlog) {
	dirs, _ := filepath.Glob(filepath.Join(nodeDir, "sets", "*", catalog.Dir)) // the pattern is sound
	for _, dir := range append(dirs, filepath.Join(nodeDir, catalog.Dir)) {
		files, _ := os.ReadDir(dir) // a wiped node has none
		before, now := w[dir], w[dir]
		for _, file := range files {
			r, ok := catalog.ParseFile(file.Name())
			if !ok {
				continue
			}
			if now.sealed = max(now.sealed, r.Through); r.After >= before.sealed {
				b.Sealed += r.Bytes
			}
			switch {
			case r.Archived:
				if now.archived = max(now.archived, r.Through); r.After >= before.archived {
					b.Archived += r.Bytes
				}
			case r.Level == 0:
				b.Windows, b.WindowBytes = b.Windows+1, b.WindowBytes+r.Bytes
			default:
				b.MergedBytes += r.Bytes
			}
		}
		w[dir] = now
	}
	return b
}

// fillUpkeep gives each second the backlog of the node that had most, and the mean of the nodes' rates.
func (r *run) fillUpkeep(out *report.Report) {
	nodes := map[string]bool{} // that sealed anything, which drained servers do not
	for _, u := range r.usages {
		for name, b := range u.Backlogs {
			if b.Sealed > 0 {
				nodes[name] = true
			}
		}
	}
	for _, u := range r.usages {
		if u.Second < 0 || u.Second >= len(out.Timeline) {
			continue
		}
		s := &out.Timeline[u.Second].Upkeep
		for _, b := range u.Backlogs {
			if unmerged, merged := float64(b.WindowBytes)/mib, float64(b.MergedBytes)/mib; unmerged+merged > s.BacklogMiB() {
				s.UnmergedRuns, s.UnmergedMiB, s.MergedMiB = b.Windows, unmerged, merged
			}
			s.SealedMiB += ratio(float64(b.Sealed)/mib, float64(len(nodes)))
			s.ArchivedMiB += ratio(float64(b.Archived)/mib, float64(len(nodes)))
		}
	}
	if r.scenario.History.HasArchive() {
		out.FillUpkeep()
	}
}
