package door

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
)

func TestBundlesAreSpacedEvenlyOverARoundTrip(t *testing.T) {
	const step = 50 * time.Microsecond
	for _, trip := range []time.Duration{time.Millisecond, 6 * time.Millisecond, 80 * time.Millisecond} {
		var p pace
		var flying []clock.Instant
		var longest time.Duration
		for elapsed := time.Duration(0); elapsed < 200*trip; elapsed += step {
			now := clock.Instant(elapsed)
			if len(flying) > 0 && now.Sub(flying[0]) >= trip {
				p.answered(trip)
				flying = flying[1:]
			}
			if elapsed == 100*trip {
				p.answered(time.Hour)
				p.answered(-time.Hour)
			}
			if p.due(len(flying), true, now) {
				if elapsed > 100*trip {
					longest = max(longest, now.Sub(p.sent))
				}
				p.sent, flying = now, append(flying, now)
			}
		}
		if even := max(leastSpacing, trip/bundlesPerTrip); longest < even || longest > even*11/10 {
			t.Errorf("with a round trip of %v, bundles were up to %v apart", trip, longest)
		}
	}
}
