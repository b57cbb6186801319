package holder

import "time"

const (
	// With this many bytes in flight, an answer may be late for the client's own load.
	largeFlight = 64 << 10
	// From leastFlight on, they can hold up a renewal on a slow link.
	leastFlight = 8 << 10
	// An answer that takes shortQueue longer than the quickest has waited in a queue.
	shortQueue = 10 * time.Millisecond
	// The quickest of the last 16 to 32 renewals is taken for the distance.
	keptTrips = 32
)

type trips struct {
	quickest [2]time.Duration // in this half of keptTrips, and in the last
	samples  uint8            // in this half
}

// senderTrip takes the time that a renewal took.
func (c *Core) senderTrip(took time.Duration) {
	t := &c.window.trips
	switch t.samples {
	case 0:
		t.quickest = [2]time.Duration{took, took}
	case keptTrips / 2:
		t.quickest, t.samples = [2]time.Duration{took, t.quickest[0]}, 0
	}
	t.quickest[0], t.samples = min(t.quickest[0], took), t.samples+1
	for _, f := range c.window.flows {
		f.pace.Measured(c.quickestTrip())
	}
}

func (c *Core) quickestTrip() time.Duration {
	return min(c.window.trips.quickest[0], c.window.trips.quickest[1])
}
