package report

import (
	"cmp"
	"slices"
)

// recoveredMs is the p99 wait below which a second counts as free of any backlog.
const recoveredMs = 100

// Phase is a stretch of whole seconds with one load.
type Phase struct {
	StartS        int     `json:"start_s"`
	OfferedPerS   float64 `json:"offered_per_s"`
	ConfirmedPerS float64 `json:"confirmed_per_s"`
	WorstP99Ms    float64 `json:"worst_p99_ms"` // of its seconds
}

// Overload compares the heaviest phase with the others. It is zero unless there are several.
type Overload struct {
	// PeakPerS is the most that an earlier phase confirmed.
	PeakPerS      float64 `json:"peak_per_s"`
	OfferedPerS   float64 `json:"offered_per_s"`
	ConfirmedPerS float64 `json:"confirmed_per_s"`
	// TimesPeak and PercentOfPeak relate those two to the peak.
	TimesPeak     float64 `json:"times_peak"`
	PercentOfPeak float64 `json:"percent_of_peak"`
	// RecoveryS runs from its end until the waits stay short.
	RecoveryS float64 `json:"recovery_s"`
}

// FillPhases works out the rest of Phases, and Overload, from the Timeline and each phase's start
// and offered rate. It drops the phases that have no second.
func (r *Report) FillPhases(phases []Phase) {
	r.Phases = []Phase{}
	for i, p := range phases {
		end := len(r.Timeline)
		if i+1 < len(phases) {
			end = min(end, phases[i+1].StartS)
		}
		if p.StartS >= end {
			continue
		}
		for _, s := range r.Timeline[p.StartS:end] {
			p.ConfirmedPerS += float64(s.Confirmed) / float64(end-p.StartS)
			p.WorstP99Ms = max(p.WorstP99Ms, s.P99Ms)
		}
		r.Phases = append(r.Phases, p)
	}
	if len(r.Phases) > 1 {
		r.fillOverload()
	}
}

func (r *Report) fillOverload() {
	heaviest := slices.MaxFunc(r.Phases, func(a, b Phase) int { return cmp.Compare(a.OfferedPerS, b.OfferedPerS) })
	at, o := slices.Index(r.Phases, heaviest), Overload{OfferedPerS: heaviest.OfferedPerS, ConfirmedPerS: heaviest.ConfirmedPerS}
	for _, p := range r.Phases[:at] {
		o.PeakPerS = max(o.PeakPerS, p.ConfirmedPerS)
	}
	if o.PeakPerS == 0 {
		return
	}
	o.TimesPeak, o.PercentOfPeak = o.OfferedPerS/o.PeakPerS, 100*o.ConfirmedPerS/o.PeakPerS
	if at+1 < len(r.Phases) {
		for i, s := range r.Timeline[r.Phases[at+1].StartS:] {
			if s.P99Ms > recoveredMs || s.Confirmed == 0 {
				o.RecoveryS = float64(i + 1)
			}
		}
	}
	r.Overload = o
}
