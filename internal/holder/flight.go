package holder

import (
	"time"

	"github.com/driftproof/driftproof/internal/clock"
)

// Most of what a small append costs, here and at the door, is its packet. So once answers show that
// appends queue, a client sends nothing while it awaits an answer, and then sends all that has gathered
// (as in Nagle's algorithm). The slower the service, the fewer and larger the packets, and the more it carries.
const (
	// queueingFrom is how much slower than the quickest answer one must be to show a queue.
	queueingFrom = 40 * time.Millisecond
	// With this many bytes in flight the packets are large already, and waiting would only empty the pipeline.
	largeFlight = 64 << 10
)

const (
	// longQueue is the delay from which a client counts as backlogged.
	longQueue = 500 * time.Millisecond
	// An answer says something of the queue for this long.
	queueLasts = 3 * time.Second
	// A new door may be this much farther away than the last. Beyond farthest, any delay is a queue.
	fartherDoor, farthest = 100 * time.Millisecond, 300 * time.Millisecond
)

// flights is what answers have shown of the queue between the client and the leader.
type flights struct {
	sentAt     clock.Instant // of the latest append
	quickest   time.Duration // answer
	queued     time.Duration // how much longer the latest answer took
	answeredAt clock.Instant
}

// newDoor does not forget the quickest answer, or a client that moved during an overload would take its delay for distance.
func (f *flights) newDoor() { f.quickest = min(f.quickest+fartherDoor, farthest) }

func (f *flights) answered(sentAt, now clock.Instant) {
	took := now.Sub(sentAt)
	f.quickest = min(f.quickest, took)
	f.queued, f.answeredAt = took-f.quickest, now
}

// queued returns the delay that the latest answer showed, unless the client has since been idle for long.
func (c *Core) queued() time.Duration {
	w := &c.window
	if w.inFlight > 0 && w.movedAt.Sub(w.flights.answeredAt) < queueLasts || c.now.Sub(w.flights.answeredAt) < queueLasts {
		return w.flights.queued
	}
	return 0
}

// Backlogged reports whether appends wait in a long queue. A move to another door would then send them all
// again, so the host should make none that it can put off.
func (c *Core) Backlogged() bool {
	w := &c.window
	return c.queued() >= longQueue || w.inFlight > 0 && c.now.Sub(w.movedAt) >= longQueue
}

// maySend reports whether one more append may go now.
func (c *Core) maySend() bool {
	w := &c.window
	lingers := w.flights.queued >= queueingFrom && 0 < w.inFlight && w.inFlight < largeFlight && w.flights.sentAt != c.now
	return w.inFlight < w.allowed && !lingers && !w.turnedBack
}
