package lab

import (
	"fmt"
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/report"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// searchRange is how many times more or less than the scenario's own load a search tries.
const searchRange = 64

// Search looks for the highest load at which a scenario's waits stay short.
type Search struct {
	// P99 is the longest p99 wait that passes.
	P99 time.Duration
	// Runs is how many runs in a row must pass at a load.
	Runs int
	// Within ends the search once the load that failed is at most this share above the one that passed.
	Within float64
	// SameFleet changes only the rates. Otherwise each worker keeps its rate, and their number changes.
	SameFleet bool
	// Run runs one scenario.
	Run func(*scenario.Scenario) (*report.Report, error)
}

// Passes does not look at the scenario's [expect], whose bounds are for its own load.
func (s Search) Passes(r *report.Report) bool {
	return len(r.Violations) == 0 && r.Unconfirmed == 0 && r.HealthyLeasesLost == 0 && r.Wait.P99 <= s.P99.Seconds()*1000
}

// Highest doubles or halves the load until one passes and one fails, and then narrows the gap. It returns the worst run at the
// highest load that passed, or nil if none did. A run that breaks a promise ends the search, and is returned in its place.
func (s Search) Highest(base *scenario.Scenario) (best *report.Report, rate float64, err error) {
	passed, failed := 0.0, math.Inf(1)
	for scale := 1.0; failed > passed*(1+s.Within) && scale <= searchRange && scale >= 1.0/searchRange; {
		scaled, err := base.Scaled(scale, s.SameFleet)
		if err != nil {
			return best, rate, fmt.Errorf("at %.3g times the scenario's load: %w", scale, err)
		}
		switch worst, err := s.worst(scaled); {
		case err != nil:
			return best, rate, err
		case len(worst.Violations) > 0:
			return worst, 0, nil
		case s.Passes(worst):
			passed, best, rate = scale, worst, scaled.Traffic.Rate
		default:
			failed = scale
		}
		switch {
		case passed == 0:
			scale /= 2
		case math.IsInf(failed, 1):
			scale *= 2
		default:
			scale = math.Sqrt(passed * failed)
		}
	}
	return best, rate, nil
}

// worst returns the first run that fails, or else the one with the longest p99.
func (s Search) worst(scaled *scenario.Scenario) (worst *report.Report, err error) {
	for range s.Runs {
		r, err := s.Run(scaled)
		if err != nil || !s.Passes(r) {
			return r, err
		}
		if worst == nil || r.Wait.P99 > worst.Wait.P99 {
			worst = r
		}
	}
	return worst, nil
}
