package lab

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/report"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

func TestASearchEndsJustBelowTheKnee(t *testing.T) {
	for _, knee := range []float64{90_000, 500_000, 1_700_000} {
		tried := map[float64]int{}
		search := Search{P99: 10 * time.Millisecond, Runs: 3, Within: 0.05, Run: func(s *scenario.Scenario) (*report.Report, error) {
			rate := s.Traffic.Rate
			if each := rate / float64(s.Fleet.Workers); each < 12.49 || each > 12.51 || s.Gateways() != 4 {
				t.Errorf("at %v events/s, a worker has %v, and there are %d gateways", rate, each, s.Gateways())
			}
			// Only every third run shows how long the waits are.
			tried[rate]++
			return &report.Report{Wait: report.Waits{P99: float64(tried[rate]/3) * 10 * rate / knee}}, nil
		}}
		worst, rate, err := search.Highest(load(t, "harborline.toml"))
		if err != nil || rate > knee || rate < knee/1.05 || worst.Wait.P99 == 0 {
			t.Errorf("with a knee at %v it found %v, with %+v, %v", knee, rate, worst.Wait, err)
		}
	}
}

func TestASearchCountsNoRunThatLostSomething(t *testing.T) {
	for _, r := range []report.Report{{Unconfirmed: 1}, {HealthyLeasesLost: 1}, {Violations: []string{"lost"}}} {
		search := Search{P99: time.Second, Runs: 1, Within: 0.05, Run: func(*scenario.Scenario) (*report.Report, error) { return &r, nil }}
		if shown, rate, err := search.Highest(load(t, "harborline.toml")); rate != 0 || err != nil || (shown != nil) != (r.Violations != nil) {
			t.Errorf("%+v: found %v, %v", r, rate, err)
		}
	}
}
