package replica

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestApplyIsOverloadedOnlyWhileItHardlyRests(t *testing.T) {
	var s applyLoad
	var now clock.Instant
	for _, c := range []struct {
		rest, work time.Duration
		overloaded bool
	}{
		{time.Millisecond, time.Millisecond, false},
		{10 * time.Microsecond, time.Millisecond, true},
		{100 * time.Millisecond, 100 * time.Millisecond, false}, // large batches alone say nothing
		{0, 100 * time.Millisecond, true},
		{time.Second, time.Microsecond, false},
	} {
		for range 50 {
			s.begin(now.Add(c.rest))
			now = now.Add(c.rest + c.work)
			s.end(now)
		}
		if s.overloaded.Load() != c.overloaded {
			t.Errorf("resting %v for each %v of work: overloaded is %v", c.rest, c.work, !c.overloaded)
		}
	}
}
