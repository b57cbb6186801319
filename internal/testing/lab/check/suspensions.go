package check

import (
	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
)

// suspensions sums up how long workers that no fault had hit could not use their leases.
type suspensions struct {
	lengths record.Histogram
	seconds float64
}

// noteSuspension counts one that ended after the traffic began.
func (h *history) noteSuspension(p *process, from, to record.Time) {
	if to < h.epoch || h.hit(h.hits[p.Machine], from, to) {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.suspensions.lengths.Add(to.Sub(from))
	h.suspensions.seconds += to.Sub(from).Seconds()
}

func (s *suspensions) report() report.Suspensions {
	return report.Suspensions{Count: s.lengths.Count(), P50: millis(s.lengths.Quantile(0.5)), Max: millis(s.lengths.Max), Total: s.seconds * 1000}
}
