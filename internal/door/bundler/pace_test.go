package bundler

import (
	"testing"
	"time"
)

func TestSpacingAddsLittleToARoundTrip(t *testing.T) {
	for _, trip := range []time.Duration{time.Millisecond, 6 * time.Millisecond, 80 * time.Millisecond, 2 * time.Second} {
		var inFlight []time.Duration // when each was sent
		var last, longest time.Duration
		most := 0
		for now := time.Duration(0); now < 20*trip; now += 50 * time.Microsecond {
			if len(inFlight) > 0 && now-inFlight[0] >= trip {
				inFlight = inFlight[1:]
			}
			if now-last >= spacing(len(inFlight)) {
				inFlight, last, longest = append(inFlight, now), now, max(longest, now-last)
				most = max(most, len(inFlight))
			}
		}
		if longest > minSpacing+trip/8 || most > 200 {
			t.Errorf("with a round trip of %v, bundles are up to %v apart, and %d are unanswered", trip, longest, most)
		}
	}
}
