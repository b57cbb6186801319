package sets

import (
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Doors slow down by the number of runs that wait to be merged. See journal/braking-for-a-set.md.

const (
	// spreadRuns is how far a Smoother may be from the true backlog. It is two rounds of merges by three nodes.
	spreadRuns = 96
	// This share of all merging goes to a backlog that was there from the start, and the rest to new appends.
	repaidShare = 0.25
)

// Smoother turns a backlog that falls by whole groups of runs into one that falls evenly, at the mean pace of merging since the backlog
// began. It passes on each rise at once, since a delay there would have the doors overshoot. The zero value has seen no backlog.
type Smoother struct {
	runs, merged int
	began, at    clock.Instant
	// owed are the merged runs that are yet to be taken off. It starts at spreadRuns, around which it stays.
	owed float64
	// inherited is left out. An upgrade, a restore or a full disk can leave hours of merging, and appends must not stop for that.
	inherited float64
}

// Next takes the present backlog, which is negative if more runs may wait, and returns the smooth one.
func (s *Smoother) Next(runs int, now clock.Instant) int {
	if *s == (Smoother{}) || now < s.at {
		*s = Smoother{runs: runs, began: now, at: now, owed: spreadRuns, inherited: float64(runs)}
	}
	if s.merged > 0 && now > s.at {
		s.owed *= math.Exp(-float64(s.merged) / spreadRuns * float64(now-s.at) / float64(now-s.began))
	}
	fall := max(s.runs-runs, 0)
	repaid := min(s.inherited, repaidShare*float64(fall))
	s.runs, s.at, s.merged = runs, now, s.merged+fall
	s.inherited, s.owed = min(s.inherited-repaid, float64(max(runs, 0))), min(s.owed+float64(fall)-repaid, 2*spreadRuns)
	smooth := max(runs+int(s.owed-s.inherited)-spreadRuns, 0)
	if smooth == 0 && runs <= 0 { // a dip alone must not let the doors rush
		*s = Smoother{}
	}
	return smooth
}

// MergeBacklogs returns each set's, or nil while some member has not been asked. Doors then keep to what the last leader said.
func MergeBacklogs(views []View, reports map[uint64]Report) (all []uint32) {
	for _, v := range views {
		for _, m := range v.GetMembers() {
			if _, asked := reports[m.GetId()]; !asked {
				return nil
			}
		}
		all = append(all, v.mergeBacklog(reports))
	}
	return all
}

// mergeBacklog returns the largest backlog of merging that most of a set's members have. The nodes share the merging, so
// one that lags alone is a slow node, and must not set the pace.
func (v View) mergeBacklog(reports map[uint64]Report) uint32 {
	var backlogs []uint32
	for _, m := range v.GetMembers() {
		if own := reports[m.GetId()].Of(v.ID); own != nil {
			backlogs = append(backlogs, own.GetMergeBacklog())
		}
	}
	slices.Sort(backlogs)
	if i := len(backlogs) - 1 - len(v.GetMembers())/2; i >= 0 {
		return backlogs[i]
	}
	return 0
}
