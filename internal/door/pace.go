package door

import (
	"time"

	"github.com/driftproof/driftproof/internal/clock"
)

// What has arrived goes at once if nothing is unanswered. Otherwise a few bundles go in each round
// trip, so that it is not waited out twice; more would cost the servers more than they save. They
// are spaced evenly, since after a clump appends would wait for most of the trip.
//
// A round costs the servers as much as several hundred events, whatever it holds. So under a heavy and
// steady load, bundles are further apart even if nothing is unanswered. See journal/rounds.md.
const (
	bundlesPerTrip = 3
	leastSpacing   = 750 * time.Microsecond
	// The rest between bundles grows with the square of the load, to mostRest at heavyLoad appends a second.
	mostRest  = 3 * time.Millisecond
	heavyLoad = 200_000
	// A load is steady after so many answers in a row at which other appends were waiting. Callers who
	// wait for their answers before they send more never get that far, and a rest would only slow them down.
	steadyAfter = 32
)

// pace says when a bundle is due.
type pace struct {
	sent clock.Instant // of the last bundle
	trip time.Duration // smoothed
	// gap and appends are smoothed, for each bundle.
	gap     time.Duration
	appends float64
	steady  int
	asked   clock.Instant
}

// wait returns how much longer a bundle should fill. It is zero or less if the bundle is due, or will be within early.
func (p *pace) wait(flying int, now clock.Instant, early time.Duration) time.Duration {
	if now == p.asked { // the clock stands still, and would never end a rest
		p.steady = 0
	}
	p.asked = now
	spacing := p.rest()
	if flying > bundlesPerTrip {
		return time.Hour
	} else if flying > 0 {
		spacing = max(spacing, leastSpacing, p.trip/bundlesPerTrip)
	}
	return spacing - now.Sub(p.sent).Abs() - early
}

func (p *pace) rest() time.Duration {
	if p.steady < steadyAfter || p.gap == 0 {
		return 0
	}
	load := min(p.appends/p.gap.Seconds()/heavyLoad, 1)
	return time.Duration(float64(mostRest) * load * load)
}

// send takes a bundle that leaves.
func (p *pace) send(appends int, now clock.Instant) {
	p.gap += (min(now.Sub(p.sent).Abs(), 4*mostRest) - p.gap) / 8
	p.appends += (float64(appends) - p.appends) / 8
	p.sent = now
}

// answered takes a bundle's round trip, and whether other appends are unanswered. One stall, or a step of
// the clock, counts for little.
func (p *pace) answered(trip time.Duration, others bool) {
	p.trip += (min(max(trip, 0), 2*p.trip+time.Millisecond) - p.trip) / 16
	if p.steady = min(p.steady+1, steadyAfter); !others {
		p.steady = 0
	}
}
