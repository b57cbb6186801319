package door

import (
	"time"

	"github.com/driftproof/driftproof/internal/clock"
)

// What has arrived goes at once if nothing is unanswered. Otherwise a few bundles go in each round
// trip, so that it is not waited out twice; more would cost the servers more than they save. They
// are spaced evenly, since after a clump appends would wait for most of the trip.
const (
	bundlesPerTrip = 3
	leastSpacing   = 750 * time.Microsecond
	// A bundle that is stored before it is ordered takes twice the messages and syncs of one that rides.
	leastStoredSpacing = 2 * time.Millisecond
)

// pace says when a bundle is due.
type pace struct {
	sent clock.Instant // of the last bundle
	trip time.Duration // smoothed
}

func (p *pace) due(flying int, rides bool, now clock.Instant) bool {
	least := leastStoredSpacing
	if rides {
		least = leastSpacing
	}
	return flying == 0 || flying <= bundlesPerTrip && now.Sub(p.sent) >= max(least, p.trip/bundlesPerTrip)
}

// answered takes a bundle's round trip. One stall, or a step of the clock, counts for little.
func (p *pace) answered(trip time.Duration) {
	p.trip += (min(max(trip, 0), 2*p.trip+time.Millisecond) - p.trip) / 16
}
