package archiver

import (
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/splice"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// ledgerRuns are a ledger's archived runs. The lists never change.
type ledgerRuns struct {
	names []string
	// infos has the run of each name, or the zero Info.
	infos []run.Info
	// counting are those that no other supersedes, and superseded the names of the rest.
	counting   catalog.Runs
	superseded []string
}

// with returns the runs of a later list of names. It parses only those that are new.
func (l ledgerRuns) with(names []string) ledgerRuns {
	if splice.Same(l.names, names) {
		return l
	}
	steps, added := splice.Diff(l.names, names)
	parsed := make([]run.Info, len(added))
	for i, name := range added {
		if info, ok := run.ParseName(name); ok {
			parsed[i] = info
		}
	}
	next := ledgerRuns{names: names, counting: make(catalog.Runs, 0, len(names))}
	next.infos, _ = splice.Apply(l.infos, steps, parsed) // the steps are of a list as long
	for _, info := range slices.Compact(slices.SortedFunc(slices.Values(next.infos), run.Compare)) {
		if n := len(next.counting); n > 0 && next.counting[n-1].Supersedes(info) {
			next.superseded = append(next.superseded, info.Name())
		} else if info != (run.Info{}) {
			next.counting = append(next.counting, catalog.Run{Info: info, Archived: true})
		}
	}
	next.counting = slices.Clip(next.counting)
	return next
}

// Counting returns those of a set's committed runs that no other supersedes.
func Counting(committed []string) catalog.Runs { return ledgerRuns{}.with(committed).counting }

// latestRuns remembers the runs of the ledger that was last asked about.
type latestRuns struct {
	mu   sync.Mutex
	runs ledgerRuns
}

func (l *latestRuns) of(state *pb.SetState) ledgerRuns {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.runs = l.runs.with(state.GetArchived())
	return l.runs
}

// Committed is Counting for the node's ledger, and costs nothing while that names the same runs. The caller must not change them.
func (ar *Archiver) Committed() catalog.Runs { return ar.ledger.of(ar.state()).counting }

// Unmatched returns those of some runs that another list lacks.
func Unmatched(runs, other catalog.Runs) (lacking catalog.Runs) {
	for i := range runs {
		for len(other) > 0 && other[0].After < runs[i].After {
			other = other[1:]
		}
		if len(other) == 0 || other[0] != runs[i] {
			lacking = append(lacking, runs[i])
		}
	}
	return lacking
}

// Old returns those of the committed runs that a node may take without their indexes. It gets the newest from its peers if it
// can, since one of those may still have the only sound copy.
func Old(committed catalog.Runs) catalog.Runs { return committed[:max(len(committed)-atEachEnd, 0)] }
