package holder

import (
	"errors"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// A copy that the door no longer holds is taken for lost if the service answers other things this
	// long after it was sent.
	forgottenAfter = 3 * time.Second
)

var (
	errConfirmedIsGone = errors.New("the service no longer has appends that it confirmed, so its disks have gone back")
	errMisplaced       = errors.New("a block or a share holds no events of its own, and a block's lease covers only its shards")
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
type Ticket batchID

// Answer is the outcome of the append that has the numbers from Seq on, or of a save, whose Count is 0.
type Answer struct {
	Lease   *Lease
	Tag     uint64
	Seq     wire.Seq
	Count   uint32
	Events  uint32 // which a block's save can have too
	MadeAt  clock.Instant
	Ticket  Ticket
	Outcome Outcome
	Err     error // the cause, unless it was stored
}

// fetchLeases brings the leases of a frame of acks into the cache together. Ack would wait for each in turn.
func (w *window) fetchLeases(acks []byte) {
	var sum int
	for ; len(acks) >= wire.AckSize; acks = acks[wire.AckSize:] {
		if tag := wire.AckTag(acks) &^ aboutCopy; uint64(tag) < uint64(len(w.batches)) && w.batches[tag].lease != nil {
			l := w.batches[tag].lease
			sum += len(l.Shard) + int(l.head) // one from each line
		}
	}
	w.fetched = sum
}

// Ack takes the answer to one copy of an append.
func (c *Core) Ack(ack wire.Ack) {
	w, slot := &c.window, wire.WindowSlotOf(ack.Tag)
	c.noteAck(ack)
	at := ack.Tag &^ aboutCopy
	if uint64(at) >= uint64(len(w.batches)) {
		return
	}
	b := &w.batches[at]
	l := b.lease
	if l == nil || l.ID != ack.Shard || l.Token != ack.Token || b.seq != ack.Seq {
		return // about a batch that has had its answer
	}
	f, latest := w.flows[b.sentBy], slot == b.slot
	if latest && b.inFlight && !ack.Status.IsPushBack() { // that skips the door's queue
		took := c.now.Sub(b.sentAt)
		if f.pace.Answered(took, c.now); b.slot == 0 { // a datagram overtakes the connection
			f.passedUpTo = max(f.passedUpTo, b.sentAt)
		}
		c.doors.Answered(b.sentAt)
		c.doors.Queued(f.pace.QueuePause(c.now))
	}
	switch ack.Status {
	case wire.Stored:
		f.storedAt, f.turnedBack = c.now, false
		for b.lease != nil && !w.batches[l.head].rejected {
			c.answer(l, Stored, nil)
		}
	case wire.Fenced:
		if l.phase != PhaseLost {
			l.lose(errRevoked)
			l.session.fetchChanges() // the whole session may have ended
		}
	case wire.Misplaced:
		b.rejected = true
		l.giveUp(errMisplaced)
	case wire.Conflict:
		b.rejected = true
		l.giveUp(ErrConflict)
	case wire.CursorRequired:
		l.giveUp(ErrCursorRequired)
	case wire.OutOfOrder:
		if ack.Tag&sentAsHead != 0 {
			l.giveUp(errConfirmedIsGone)
		} else if latest {
			c.refused(b)
		}
	default:
		f.turnedBack = true
		f.pace.Refused(c.now)
		c.refused(b)
	}
	c.sendReady()
	c.send(l)
	c.endWaitIfIdle()
}

// send sends what the lease may send now, and sees to it that the rest is sent later.
func (c *Core) send(l *Lease) {
	w := &c.window
	if !l.Pending() || l.phase == PhaseLost {
		return
	}
	set := c.setOf(l)
	f := c.flowTo(set)
	if l.stalled && l.inFlight == 0 {
		c.rewind(l)
	}
	if l.stalled {
		return // the answer to its last copy brings it here again
	}
	if l.session.Remaining() == 0 {
		w.enlist(l)
		return
	}
	for l.unsent != none && c.maySend(f) {
		by := c.wayFor(l, f)
		if by == noWay {
			w.enlist(l)
			return
		}
		at, b := l.unsent, &w.batches[l.unsent]
		b.everSent, b.inFlight, b.sentAt, b.sentBy = true, true, c.now, set
		l.unsent = b.next
		l.inFlight++
		w.inFlight += len(b.item)
		c.transmit(at, by, f.pace.Sent(b.cost(), c.now))
	}
	if l.unsent != none && !l.queued {
		f.enqueue(l)
	}
}

// enlist has the lease looked at again by sendWaiting.
func (w *window) enlist(l *Lease) {
	if !l.listed {
		l.listed, w.waiting = true, append(w.waiting, l)
	}
}

func (c *Core) sendReady() {
	for _, f := range c.window.flows {
		for q := f.nextTurn(); len(*q) > 0 && c.maySend(f); q = f.nextTurn() {
			l := (*q)[0]
			(*q)[0], *q = nil, (*q)[1:]
			l.queued = false
			c.send(l)
		}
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

// refused has the batch's lease sent again from its head, once its other copies are answered.
func (c *Core) refused(b *batch) {
	if b.inFlight {
		c.land(b)
		b.lease.stalled = true
	}
}

// land notes that no copy of the batch awaits an answer.
func (c *Core) land(b *batch) {
	if b.inFlight {
		b.inFlight = false
		b.lease.inFlight--
		c.window.flows[b.sentBy].pace.Landed(b.cost(), c.now)
		if c.window.inFlight -= len(b.item); b.slot != 0 {
			c.freeSlot(b)
		}
	}
}

// rewind stops waiting for answers to the lease's copies.
func (c *Core) rewind(l *Lease) {
	for at := l.head; at != none; at = c.window.batches[at].next {
		c.land(&c.window.batches[at])
	}
	l.unsent, l.stalled = l.head, false
}

// rewindConnection has every pending batch sent again, unless it is on the path.
func (c *Core) rewindConnection() {
	for at := range c.window.batches {
		if l := c.window.batches[at].lease; l != nil && l.head == batchID(at) && (!l.onPath || l.inFlight == 0) {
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
	for at := range c.window.batches {
		if b := &c.window.batches[at]; b.inFlight && b.slot == 0 && b.sentAt < c.window.flows[b.sentBy].passedUpTo && c.doors.ServedAt().Sub(b.sentAt) > forgottenAfter {
			c.refused(b)
			c.send(b.lease)
		}
	}
	c.sendReady()
}
