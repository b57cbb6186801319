package holder

import (
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Renewals, releases and a recalled lease's last appends all wait behind what is in flight, whether that queues on the
// client's link or in the door. Credit counts only bytes, and only at the door. So a flow also keeps in flight no more
// than was answered in about the last flightTime. With quicker answers than that, the bound doubles in each round trip.
const (
	flightTime = 1500 * time.Millisecond
	// The bound is at least firstFlight, or leastFlight while answers are slow.
	firstFlight, leastFlight = 64 << 10, 8 << 10
)

// flight bounds a flow's appends by the time that they will take.
type flight struct {
	bytes int // that were answered lately
	at    clock.Instant
	slow  bool // the latest answer took over half of flightTime
}

func (f *flight) answered(bytes int, took time.Duration, now clock.Instant) {
	f.fade(now)
	f.bytes += int(float64(bytes) * float64(flightTime) / float64(max(took, flightTime)))
	f.slow = took > flightTime/2
}

// fade is not called during a wait for answers, so that an outage leaves the bound as it was.
func (f *flight) fade(now clock.Instant) {
	passed := min(now.Sub(f.at), flightTime)
	f.bytes, f.at = int(float64(f.bytes)*(1-float64(passed)/float64(flightTime))), now
	f.slow = f.slow && passed < flightTime
}

func (f *flight) bound() int {
	if f.slow {
		return max(f.bytes, leastFlight)
	}
	return max(f.bytes, firstFlight)
}
