package check

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

func TestATrailRestsInTheComparedStretchesUnlessEventsWouldExpire(t *testing.T) {
	const m = time.Minute
	for _, c := range []struct{ retention, at, age, want time.Duration }{
		{8 * m, -m / 6, 0, 5*m + m/6},
		{8 * m, m, m, 4 * m},
		{8 * m, 5 * m, 5 * m, 0},
		{8 * m, 24 * m, 2 * m, 0},
		{8 * m, 25 * m, 2 * m, 5 * m},
		{8 * m, 25 * m, 6 * m, 2*m - restMargin},
		{8 * m, 26 * m, 8 * m, 0},
		{8 * m, 31 * m, 2 * m, 0},
		{5 * m, m, m, 0},
		{0, m, m, 0},
	} {
		var s scenario.Scenario
		s.Duration.Duration, s.History.Retention.Duration = 30*m, c.retention
		if got := rest(&s, c.at, c.age); got != c.want {
			t.Errorf("%v: it rests for %v", c, got)
		}
	}
}
