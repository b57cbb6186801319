package holder

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Renewals, releases and a recalled lease's last appends all wait behind what is in flight, whether that queues on the
// client's link or in the door. Credit sees only the door, and is the same for all of its clients. So a flow also keeps in flight no more
// than was stored in about the last flightTime. With quicker answers than that, the bound doubles in each round trip.
// All sizes are in wire.Cost. See journal/one-credit.md.
const (
	flightTime = 1500 * time.Millisecond
	// The bound is at least firstFlight, or leastFlight while answers are slow.
	firstFlight, leastFlight = 64 << 10, 8 << 10
	// A flow has so much pending beyond what the distance to the service takes. It is thus all that a flood adds to others' queue.
	sendBufferBytes = 3584 << 10
	// A crowd's queue would then cap a hot shard's rate, though its events cost least of all. So the flow also has room for this many bytes
	// for each second of that queue. A flood is far quicker, so its own queue adds little room.
	crowdRate = 32 << 20
	// Doubling would take a far client seconds. So its bound follows the rate of the latest round trip alone, but only up to this many
	// times what that carried: a link may let a burst through, and no more.
	farGrowth = 6
)

// flight is a flow's own bound on its unanswered appends.
type flight struct {
	stored int // lately
	at     clock.Instant
	slow   bool // the latest answer took over half of flightTime
	// burst is what was stored since burstAt, which is no longer ago than an answer takes.
	burst   int
	burstAt clock.Instant
	// refused says that nothing was stored since a refusal, and halvedAt when that last counted.
	refused  bool
	halvedAt clock.Instant
}

func (f *flight) grow(cost int, took time.Duration, now clock.Instant) {
	if f.fade(now); took > flightTime {
		cost = int(float64(cost) * float64(flightTime) / float64(took))
	}
	f.stored, f.slow, f.refused = f.stored+cost, took > flightTime/2, false
}

// growQuickly follows grow, for a client that is far from the service.
func (f *flight) growQuickly(cost int, took time.Duration, now clock.Instant) {
	if now.Sub(f.burstAt) >= took {
		f.burst, f.burstAt = 0, now
	}
	f.burst += cost
	f.stored = max(f.stored, int(float64(f.burst)*min(float64(flightTime)/float64(took+now.Sub(f.burstAt)), farGrowth)))
}

// halve follows a refusal. One overload refuses many copies together, and counts once.
func (f *flight) halve(inFlight int, sentAt, now clock.Instant) {
	if sentAt >= f.halvedAt {
		f.stored, f.refused, f.halvedAt = min(f.bound(), inFlight)/2, true, now+1
	}
}

// fade is not called during a wait for answers, so that an outage leaves the bound as it was.
func (f *flight) fade(now clock.Instant) {
	if passed := min(now.Sub(f.at), flightTime); passed > 0 {
		f.stored, f.at = int(float64(f.stored)*(1-float64(passed)/float64(flightTime))), now
		f.slow = f.slow && passed < flightTime
	}
}

func (f *flight) bound() int {
	switch {
	case f.refused:
		return f.stored
	case f.slow:
		return max(f.stored, leastFlight)
	}
	return max(f.stored, firstFlight)
}

// ceiling bounds all that is pending. It has room for three times the present rate over the distance, so that the rate can grow quickly.
func (f *flight) ceiling(distance, behindCrowd time.Duration) int {
	return min(sendBufferBytes+int(crowdRate*behindCrowd.Seconds())+int(3*int64(f.stored)*distance.Microseconds()/flightTime.Microseconds()), wire.MaxCredit)
}
