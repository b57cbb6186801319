package holder

import (
	"time"

	"github.com/driftproof/driftproof/internal/clock"
)

// Most of what a small append costs, here and at the door, is its packet. So once answers show that
// appends queue, a client sends nothing while it awaits an answer, and then sends all that has gathered
// (as in Nagle's algorithm). The slower the service, the fewer and larger the packets, and the more it carries.
const (
	// queueingFrom is how much slower than the connection's quickest answer one must be to show a queue.
	queueingFrom = 40 * time.Millisecond
	// With this many bytes in flight the packets are large already, and waiting would only empty the pipeline.
	largeFlight = 64 << 10
)

// flights decides when appends wait to be sent together.
type flights struct {
	sentAt   clock.Instant // of the latest append
	measured bool
	quickest time.Duration // answer on this connection
	queued   time.Duration // how much longer the latest answer took
}

func (f *flights) answered(took time.Duration) {
	if !f.measured || took < f.quickest {
		f.measured, f.quickest = true, took
	}
	f.queued = took - f.quickest
}

// maySend reports whether one more append may go now.
func (c *Core) maySend() bool {
	w := &c.window
	gathers := w.flights.queued >= queueingFrom && 0 < w.inFlight && w.inFlight < largeFlight && w.flights.sentAt != c.now
	return w.inFlight < w.allowed && !gathers && !w.turnedBack
}
