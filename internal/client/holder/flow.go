package holder

import (
	"slices"

	"github.com/driftproof/driftproof/internal/pace"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A flow is the client's appends to one storage set. Each has its own memory, credit and pauses, so a
// set that is slow or has stopped holds back only its own shards.
type flow struct {
	arena   arena
	blocked []*Session // those owed a Writable
	// These wait for maySend, in turn. The recalled go first, since their shards stand still until their appends are answered.
	recalled, ready []*Lease
	pending         int // the wire.Cost of the batches in its arena
	pace            pace.Sender
	resume          timer // at the end of a pause

	// A door answers a set's appends in order. It holds no copy that was sent before passedUpTo.
	passedUpTo clock.Instant
	storedAt   clock.Instant // of the latest append, whichever way it went
	turnedBack bool          // by this door, since then
}

// flowTo returns a set's flow.
func (c *Core) flowTo(set uint8) *flow {
	w := &c.window
	for len(w.flows) <= int(set) {
		f := &flow{resume: timer{fire: c.sendReady}}
		f.pace.Welcomed(w.firstCredit)
		f.pace.Measured(c.doors.Distance())
		w.flows = append(w.flows, f)
	}
	return w.flows[set]
}

func (f *flow) enqueue(l *Lease) {
	if l.queued = true; l.recalled {
		f.recalled = append(f.recalled, l)
	} else {
		f.ready = append(f.ready, l)
	}
}

func (f *flow) nextTurn() *[]*Lease {
	if len(f.recalled) > 0 {
		return &f.recalled
	}
	return &f.ready
}

// hurry follows a recall. The lease's earlier place in the queue stays, and only gives it one more turn.
func (c *Core) hurry(l *Lease) {
	if l.recalled = true; l.queued {
		c.flowTo(c.setOf(l)).enqueue(l)
	}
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
		ready := slices.Concat(f.recalled, f.ready)
		f.recalled, f.ready = nil, nil
		for _, l := range ready {
			l.queued = false
			c.send(l)
		}
		f.wakeWriters()
	}
	c.sendWaiting()
}

// FirstCredit takes what a door's Welcome says of that.
func (c *Core) FirstCredit(bytes int) {
	c.window.firstCredit = bytes
	for _, f := range c.window.flows {
		f.pace.Welcomed(bytes)
	}
}

// maySend reports whether one more append may go now. If a pause is in the way, it sets the timer for its end.
func (c *Core) maySend(f *flow) bool {
	may, at := f.pace.MaySend(c.now)
	if at != 0 && (!f.resume.isSet() || at < f.resume.at) {
		c.set(&f.resume, at)
	}
	return may
}

// fits reports whether the pending batches fill less than so many quarters of the flow's room. A lease's first batch has more,
// since a program that sends one from each grant's hook cannot wait. A batch of any size is taken while there is room, so a large one cannot starve.
func (c *Core) fits(f *flow, quarters int, first bool) bool {
	most, room := f.pace.Room(c.now)
	if first {
		room = most
	}
	return f.arena.used < most*quarters/4 && f.pending <= room*quarters/4 && !c.window.isFull()
}

// admit reports whether the flow has room for one more batch. If not, the session is owed a Writable.
func (f *flow) admit(l *Lease) bool {
	s := l.session
	if s.core.fits(f, 4, !l.Pending()) {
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
