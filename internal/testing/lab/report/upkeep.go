package report

import "math"

// UpkeepSecond is what waited on the node with the largest backlog at the end of a second, and what the mean node finished in it.
type UpkeepSecond struct {
	UnmergedRuns int     `json:"unmerged_runs"`
	UnmergedMiB  float64 `json:"unmerged_mib"`
	MergedMiB    float64 `json:"merged_mib"` // and not archived
	SealedMiB    float64 `json:"sealed_mib"`
	ArchivedMiB  float64 `json:"archived_mib"`
}

// BacklogMiB is all that is sealed and not archived.
func (s UpkeepSecond) BacklogMiB() float64 { return s.UnmergedMiB + s.MergedMiB }

// Upkeep says whether merging and archiving kept up. The rates leave out the first third of the timed part, in which the backlog builds up.
type Upkeep struct {
	SealedMiBPerS   float64 `json:"sealed_mib_per_s"`
	ArchivedMiBPerS float64 `json:"archived_mib_per_s"`
	// GrowthPercent is the backlog's rise from the second third to the last, as a share of what was sealed in such a time.
	GrowthPercent    float64 `json:"growth_percent"`
	MostUnmergedRuns int     `json:"most_unmerged_runs"`
	MostMergedMiB    float64 `json:"most_merged_mib"`
	MostBacklogMiB   float64 `json:"most_backlog_mib"`
	// RecoveryS is the time from the end of the last fault until the backlog stayed within levelTimes its peak before the first.
	RecoveryS float64 `json:"recovery_s"`
}

// levelTimes leaves room for the backlog's peaks to differ, as they do in a calm run.
const levelTimes = 1.25

// FillUpkeep works out Upkeep from the Timeline and the Faults.
func (r *Report) FillUpkeep() {
	var u Upkeep
	var rise, calm float64
	firstStart, lastEnd := math.Inf(1), math.Inf(-1)
	for _, f := range r.Faults {
		firstStart, lastEnd = min(firstStart, f.StartS), max(lastEnd, f.EndS)
	}
	third := len(r.Timeline) / 3
	for i, second := range r.Timeline {
		s, left := second.Upkeep, len(r.Timeline)-i
		u.MostUnmergedRuns, u.MostMergedMiB = max(u.MostUnmergedRuns, s.UnmergedRuns), max(u.MostMergedMiB, s.MergedMiB)
		u.MostBacklogMiB = max(u.MostBacklogMiB, s.BacklogMiB())
		if end := float64(i + 1); end <= firstStart {
			calm = max(calm, s.BacklogMiB())
		} else if end > lastEnd && s.BacklogMiB() > levelTimes*calm {
			u.RecoveryS = end - lastEnd
		}
		if left > 2*third {
			continue
		}
		u.SealedMiBPerS, u.ArchivedMiBPerS = u.SealedMiBPerS+s.SealedMiB/float64(2*third), u.ArchivedMiBPerS+s.ArchivedMiB/float64(2*third)
		if left > third {
			rise -= s.BacklogMiB() / float64(third)
		} else {
			rise += s.BacklogMiB() / float64(third)
		}
	}
	if u.SealedMiBPerS > 0 {
		u.GrowthPercent = 100 * rise / (u.SealedMiBPerS * float64(third))
	}
	r.Upkeep = u
}
