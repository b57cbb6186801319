package holder

import (
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// After a refusal the pause doubles for as long as refusals keep coming and nothing is stored.
	firstPause, longestPause = 8 * time.Millisecond, 512 * time.Millisecond
	diskFullPause            = 500 * time.Millisecond
	stoppedSetPause          = 500 * time.Millisecond

	// A copy that the door no longer holds is taken for lost if the service answers other things this
	// long after it was sent.
	forgottenAfter = 3 * time.Second
	sweepEvery     = time.Second
)

// Outcome is what became of an append.
type Outcome uint8

// The outcomes.
const (
	Stored Outcome = iota
	NotStored
	// Unknown is said only if the service can no longer be asked, or after a conflict.
	Unknown
)

// Ticket tells a batch from the others that are pending.
type Ticket slot

// Answer is the outcome of the append that has the numbers from Seq on, or of a save, whose Count is 0.
type Answer struct {
	Lease   *Lease
	Tag     uint64
	Seq     wire.Seq
	Count   uint32
	Ticket  Ticket
	Outcome Outcome
	Err     error // the cause, unless it was stored
}

// fetchLeases brings the leases of a frame of acks into the cache together. Ack would wait for each in turn.
func (w *window) fetchLeases(acks []byte) {
	var sum int
	for ; len(acks) >= wire.AckSize; acks = acks[wire.AckSize:] {
		if tag := wire.AckTag(acks); uint64(tag) < uint64(len(w.slots)) && w.slots[tag].lease != nil {
			l := w.slots[tag].lease
			sum += len(l.Shard) + int(l.head) // one from each line
		}
	}
	w.fetched = sum
}

// Ack takes the answer to one copy of an append.
func (c *Core) Ack(ack wire.Ack) {
	w := &c.window
	if ack.Status != wire.Busy && ack.Status != wire.SetStopped { // which a door that is cut off says by itself
		w.movedAt, c.watch.progressAt = c.now, c.now
		c.watch.leaderless = c.watch.leaderless && ack.Status == wire.DiskFull
	}
	if uint64(ack.Tag) >= uint64(len(w.slots)) {
		return
	}
	b := &w.slots[ack.Tag]
	l := b.lease
	if l == nil || l.ID != ack.Shard || l.Token != ack.Token || b.seq != ack.Seq {
		return // about a batch that has had its answer
	}
	if b.sentAt > c.watch.probedAt { // or else it was overdue, and the probe has measured the door
		c.noteStrain(c.now.Sub(b.sentAt))
	}
	if b.inFlight && ack.Status != wire.Busy && ack.Status != wire.DiskFull && ack.Status != wire.SetStopped { // those skip the door's queue
		w.flights.answered(b.sentAt, c.now)
		w.passedUpTo = max(w.passedUpTo, b.sentAt)
	}
	switch ack.Status {
	case wire.Stored:
		w.pause = min(w.pause, firstPause)
		for b.lease != nil && !w.slots[l.head].rejected {
			w.allowed = min(w.allowed+len(w.slots[l.head].item)/4, windowBytes)
			c.answer(l, Stored, nil)
		}
	case wire.Fenced:
		if l.phase != PhaseLost {
			l.lose(errRevoked)
			l.session.fetchChanges() // the whole session may have ended
		}
	case wire.Conflict, wire.Misplaced:
		b.rejected = true
		l.giveUp(ErrConflict)
	case wire.CursorRequired:
		l.giveUp(ErrCursorRequired)
	case wire.DiskFull:
		c.pushedBack(b, diskFullPause)
	case wire.SetStopped:
		c.park(b)
	case wire.Busy:
		c.pushedBack(b, firstPause)
	default:
		c.refused(b, firstPause)
	}
	c.sendReady()
	c.send(l)
	c.unwatchIfIdle()
}

// send sends what the lease may send now, and sees to it that the rest is sent later.
func (c *Core) send(l *Lease) {
	w := &c.window
	if !l.Pending() || l.phase == PhaseLost {
		return
	}
	if l.stalled && l.parked {
		c.retryLater(l)
		return
	}
	if l.stalled || !c.connected || l.session.Remaining() == 0 {
		if !l.listed {
			l.listed, w.waiting = true, append(w.waiting, l)
		}
		if l.stalled && l.inFlight == 0 {
			c.retryAfterPause()
		}
		return
	}
	for l.hasSendable() && c.maySend() {
		if w.inFlight == 0 {
			w.movedAt = c.now
			c.watchBy(c.now.Add(overdueAfter))
		}
		b := &w.slots[l.unsent]
		b.everSent, b.inFlight, b.sentAt = true, true, c.now
		w.flights.sentAt = c.now
		l.unsent = b.next
		l.inFlight++
		w.inFlight += len(b.item)
		c.host.SendAppend(b.item)
	}
	if l.hasSendable() && !l.queued {
		l.queued, w.ready = true, append(w.ready, l)
	}
}

// hasSendable says whether a batch waits to be sent. A parked lease tries only its first.
func (l *Lease) hasSendable() bool { return l.unsent != none && (!l.parked || l.unsent == l.head) }

func (c *Core) sendReady() {
	w := &c.window
	for len(w.ready) > 0 && c.maySend() {
		l := w.ready[0]
		w.ready[0], w.ready = nil, w.ready[1:]
		l.queued = false
		c.send(l)
	}
}

func (c *Core) sendWaiting() {
	c.sendReady()
	waiting := c.window.waiting
	c.window.waiting = nil
	for _, l := range waiting {
		l.listed = false
		c.send(l)
	}
}

// pushedBack follows a refusal by the door, which is meant for the whole connection. No lease sends until the pause ends.
func (c *Core) pushedBack(b *batch, pause time.Duration) {
	w := &c.window
	if !b.inFlight {
		return
	}
	// One overload refuses many copies together, and counts once.
	if b.sentAt >= w.halvedAt {
		w.allowed, w.halvedAt = max(min(w.allowed, w.inFlight)/2, 1), c.now+1
	}
	c.refused(b, pause)
	w.turnedBack = true
	c.retryAfterPause()
}

func (c *Core) retryAfterPause() {
	if w := &c.window; !w.retry.isSet() {
		c.set(&w.retry, c.now.Add(c.jitter(w.pause)))
	}
}

func (c *Core) refused(b *batch, atLeast time.Duration) {
	if !b.inFlight {
		return
	}
	c.land(b)
	b.lease.stalled = true
	w := &c.window
	if c.now.Sub(w.refusedAt) > 2*max(w.pause, longestPause) {
		w.pause = 0
	}
	w.pause, w.refusedAt = max(w.pause, atLeast), c.now
}

func (c *Core) resendStalled() {
	w := &c.window
	w.pause, w.turnedBack = min(2*w.pause, longestPause), false
	for _, l := range w.waiting {
		if l.stalled && l.inFlight == 0 && !l.parked {
			l.stalled, l.unsent = false, l.head
		}
	}
	c.sendWaiting()
}

// land notes that no copy of the batch awaits an answer.
func (c *Core) land(b *batch) {
	if b.inFlight {
		b.inFlight = false
		b.lease.inFlight--
		c.window.inFlight -= len(b.item)
	}
}

// rewind stops waiting for answers to the lease's copies.
func (c *Core) rewind(l *Lease) {
	for at := l.head; at != none; at = c.window.slots[at].next {
		c.land(&c.window.slots[at])
	}
	l.unsent, l.stalled = l.head, false
}

// rewindAll has every pending batch sent again on the next connection.
func (c *Core) rewindAll() {
	for at := range c.window.slots {
		if l := c.window.slots[at].lease; l != nil && l.head == slot(at) {
			c.rewind(l)
			c.send(l)
		}
	}
}

// sweepForgotten treats a copy that the service has missed as refused. One that is only slow is never
// sent again, since that would lengthen the queue that it waits in.
func (c *Core) sweepForgotten() {
	if c.window.inFlight == 0 {
		return
	}
	for at := range c.window.slots {
		if b := &c.window.slots[at]; b.inFlight && b.sentAt < c.window.passedUpTo && c.watch.progressAt.Sub(b.sentAt) > forgottenAfter {
			c.refused(b, firstPause)
			c.send(b.lease)
		}
	}
	c.sendReady()
}
