package holder

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Most of what a small append costs, here and at the door, is its packet. So once answers show that
// appends queue, a flow sends nothing while it awaits an answer, and then sends all that has gathered
// (as in Nagle's algorithm). The slower the service, the fewer and larger the packets, and the more it carries.
const (
	// queueingFrom is how much slower than the quickest answer one must be to show a queue.
	queueingFrom = 40 * time.Millisecond
	// Behind a queue of less than deepQueue, a flow waits only for most of the excess over that. Jitter would otherwise cost a far client a whole round trip.
	deepQueue = 200 * time.Millisecond
	// With this many bytes in flight the packets are large already, and waiting would only empty the pipeline.
	largeFlight = 64 << 10
	// A new door may be this much farther away than the last. Beyond farthest, any delay is a queue.
	fartherDoor, farthest = 100 * time.Millisecond, 300 * time.Millisecond
)

// A flow is the client's appends to one storage set. Each has its own memory, credit and pauses, so a
// set that is slow or has stopped holds back only its own shards.
type flow struct {
	arena   arena
	blocked []*Session // those owed a Writable
	ready   []*Lease   // those that wait for maySend, in turn

	// These are in wire.Cost.
	pending  int // the batches in its arena
	inFlight int // the copies that await an answer
	// credit is the door's bound on inFlight, and flight the client's own. A move keeps the credit until the new door has
	// answered, so that a fleet's backlog does not arrive there at once.
	credit int
	flight flight

	sentAt      clock.Instant // of the latest append
	readyAt     clock.Instant // when one first waited since, or 0
	quickest    time.Duration // answer
	queued      time.Duration // how much longer the latest answer took
	behindCrowd time.Duration // the same, or 0 if the door has few clients
	// A door answers a set's appends in order. It holds no copy that was sent before passedUpTo.
	passedUpTo clock.Instant

	retry      timer
	pause      time.Duration
	refusedAt  clock.Instant
	storedAt   clock.Instant // of the latest append, whichever way it went
	turnedBack bool          // by the door, until retry fires
}

// flowTo returns a set's flow.
func (c *Core) flowTo(set uint8) *flow {
	w := &c.window
	for len(w.flows) <= int(set) {
		f := &flow{credit: wire.MaxCredit, quickest: farthest}
		f.retry.fire = func() { c.resendStalled(f) }
		w.flows = append(w.flows, f)
	}
	return w.flows[set]
}

// setOf returns the set that a lease's next copy goes to.
func (c *Core) setOf(l *Lease) uint8 { return c.window.slotSets[l.slot] }

// Place takes the storage set of each slot, as a door's Welcome gives them.
func (c *Core) Place(slotSets []byte) {
	w, was := &c.window, c.window.slotSets
	clear(w.slotSets[copy(w.slotSets[:], slotSets):])
	if w.slotSets == was {
		return
	}
	for _, f := range slices.Clone(w.flows) { // whoever waits for a flow may now belong to another
		ready := f.ready
		f.ready = nil
		for _, l := range ready {
			l.queued = false
			c.send(l)
		}
		f.wakeWriters()
	}
	c.sendWaiting()
}

// newDoor does not forget the quickest answer, or a client that moved during an overload would take its delay for distance.
func (f *flow) newDoor() {
	f.flight.refused, f.turnedBack = false, false
	f.quickest = min(f.quickest+fartherDoor, farthest)
}

// answered takes an answer that has been through the door's queue.
func (f *flow) answered(b *batch, stored bool, now clock.Instant) {
	took := now.Sub(b.sentAt)
	if f.quickest = min(f.quickest, took); stored {
		if f.flight.grow(b.cost(), took, now); f.quickest >= queueingFrom {
			f.flight.growQuickly(b.cost(), took, now)
		}
	}
	if f.queued = took - f.quickest; b.slot == 0 { // a datagram overtakes the connection
		f.passedUpTo = max(f.passedUpTo, b.sentAt)
	}
}

// maySend reports whether one more append may go now.
func (c *Core) maySend(f *flow) bool {
	return !f.turnedBack && (f.inFlight == 0 || f.inFlight < min(f.credit, f.flight.bound()) && !c.lingers(f))
}

// lingers reports whether the flow's appends should gather, and if so sets the timer that ends that.
func (c *Core) lingers(f *flow) bool {
	until, deep := f.sentAt.Add((f.queued-queueingFrom)*3/4), f.queued >= deepQueue
	if c.now >= until && !deep || f.inFlight >= largeFlight || f.sentAt == c.now {
		return false
	}
	if t := &c.window.nextPacket; !deep && (!t.isSet() || t.at > until) {
		c.set(t, until)
	}
	return true
}

// fits reports whether the pending batches fill less than so many quarters of the flow's room. That is twice the
// credit, which is one flight on its way and one gathering. Any further backlog stays with the caller, who
// can make larger batches of it, and those cost everyone less. While answers are slow, it is also no more than two flights,
// except for a lease's first batch: a program that sends one from each grant's hook cannot wait.
// A batch of any size is taken while there is room, so a large one cannot starve.
func (f *flow) fits(quarters int, first bool) bool {
	ceiling := f.flight.ceiling(f.quickest, f.behindCrowd)
	room := min(2*f.credit, ceiling)
	if f.flight.slow && !first {
		room = min(room, 2*f.flight.bound())
	}
	return f.arena.used < ceiling*quarters/4 && f.pending <= room*quarters/4
}

// admit reports whether the flow has room for one more batch. If not, the session is owed a Writable.
func (f *flow) admit(l *Lease) bool {
	s := l.session
	if f.pending == 0 {
		f.flight.fade(s.core.now)
	}
	if f.fits(4, !l.Pending()) {
		return true
	}
	if !slices.Contains(s.blockedIn, f) {
		s.blockedIn, f.blocked = append(s.blockedIn, f), append(f.blocked, s)
	}
	return false
}

func (f *flow) wakeWriters() {
	for _, s := range f.blocked {
		s.blockedIn = slices.DeleteFunc(s.blockedIn, func(other *flow) bool { return other == f })
		s.tell(Event{Kind: Writable})
	}
	f.blocked = nil
}
