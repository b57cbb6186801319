package report

import "math"

// settleS is the time that a cluster gets to move away from a fault.
const settleS = 3

// Lasting says how much of a fault's harm lasts. Its waits are means of the seconds' p99.
type Lasting struct {
	// CalmP99Ms is of the seconds with no fault, and P99Ms of the worst fault's whole seconds from settleS on.
	CalmP99Ms float64 `json:"calm_p99_ms"`
	P99Ms     float64 `json:"p99_ms"`
	TimesCalm float64 `json:"times_calm"`
}

// FillLasting works out Lasting from the Timeline and the Faults.
func (r *Report) FillLasting() {
	l := Lasting{CalmP99Ms: r.meanP99(func(s Second) bool { return len(s.Faults) == 0 })}
	for _, f := range r.Faults {
		from, end := int(math.Round(f.StartS))+settleS, int(math.Round(f.EndS))
		l.P99Ms = max(l.P99Ms, r.meanP99(func(s Second) bool { return from <= s.Second && s.Second < end }))
	}
	if l.CalmP99Ms > 0 {
		l.TimesCalm = l.P99Ms / l.CalmP99Ms
	}
	r.Lasting = l
}

func (r *Report) meanP99(counts func(Second) bool) float64 {
	var sum, n float64
	for _, s := range r.Timeline {
		if counts(s) {
			sum, n = sum+s.P99Ms, n+1
		}
	}
	return sum / max(n, 1)
}
