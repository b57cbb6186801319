package check

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/record"
)

// faults answers what was being done to whom.
type faults struct {
	lease        time.Duration
	hits         map[int][]window // by machine, in the order of their starts
	serverClocks []window
	revokes      map[uint32][]record.Time // by shard, in order
}

// window is the time for which a fault was in force.
type window struct {
	start, end     record.Time
	ends, badClock bool
}

func newFaults(in Input) faults {
	fs := faults{lease: in.Scenario.Fleet.Lease.Duration, hits: map[int][]window{}, revokes: map[uint32][]record.Time{}}
	for _, f := range slices.SortedFunc(slices.Values(in.Faults), func(a, b Fault) int { return a.Start.Compare(b.Start) }) {
		w := window{end: forever, ends: f.Ends, badClock: f.BadClock}
		if !f.Start.IsZero() {
			w.start = record.At(f.Start)
		}
		if !f.End.IsZero() {
			w.end = record.At(f.End)
		}
		for _, m := range f.Machines {
			fs.hits[m] = append(fs.hits[m], w)
		}
		if f.BadClock && len(f.Machines) == 0 {
			fs.serverClocks = append(fs.serverClocks, w)
		}
		for _, shard := range f.Shards {
			fs.revokes[shard] = append(fs.revokes[shard], w.start)
		}
	}
	return fs
}

// touches says whether the fault, or a time after it, overlaps the time between from and to.
func (w window) touches(from, to record.Time, afterward time.Duration) bool {
	return w.start <= to && from <= w.end.Add(afterward)
}

// hit says whether one of a machine's faults made it hit at some moment between from and to.
func (fs *faults) hit(hits []window, from, to record.Time) bool {
	for _, w := range hits {
		if w.touches(from, to, fs.lease) {
			return true
		}
	}
	return false
}

// revoked says whether a revocation of the shard began between from and to.
func (fs *faults) revoked(shard uint32, from, to record.Time) bool {
	return slices.ContainsFunc(fs.revokes[shard], func(at record.Time) bool { return from <= at && at <= to })
}

// endedBy says whether a fault had begun to end this very process by then.
func (fs *faults) endedBy(p *process, at record.Time) bool {
	first := fs.firstEnd(p)
	return first != 0 && first <= at
}

// firstHit returns when a fault first hit any machine, or forever.
func (fs *faults) firstHit() record.Time {
	first := forever
	for _, hits := range fs.hits {
		first = min(first, hits[0].start)
	}
	return first
}

// firstEnd returns when a fault first began to end this very process, or 0 if none did.
func (fs *faults) firstEnd(p *process) record.Time {
	for _, w := range fs.hits[p.Machine] {
		if w.ends && w.start >= record.At(p.Started) {
			return w.start
		}
	}
	return 0
}

// badClock says whether promise 5 was void for a machine's lease that was held at this time. A
// clock that has come back within the bound can spoil the lease then running, which lasts less
// than twice its duration on either side.
func (fs *faults) badClock(machine int, at record.Time) bool {
	spoils := func(w window) bool { return w.badClock && w.touches(at, at, 2*fs.lease) }
	return slices.ContainsFunc(fs.hits[machine], spoils) || slices.ContainsFunc(fs.serverClocks, spoils)
}

// cause returns the fault that ended a process's session, which was over by then. It is the
// latest that hit the process, taken back to the start of any others that run into it.
func (fs *faults) cause(p *process, over record.Time) (cause window, found bool) {
	for _, w := range slices.Backward(fs.hits[p.Machine]) {
		switch {
		case w.ends && w.start < record.At(p.Started): // it ended an earlier process
		case !found && w.touches(over, over, fs.lease):
			cause, found = w, true
		case found && w.end >= cause.start:
			cause.start = w.start
		}
	}
	return cause, found
}
