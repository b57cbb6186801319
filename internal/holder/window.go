package holder

import (
	"math/bits"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// An append of any size is taken while fewer bytes than this are pending, so a large one cannot
	// starve. The largest then still leaves the total under the 8 MiB that a door allows.
	windowBytes = 3584 << 10
	// Blocked writers are woken at this level, so that each wake-up finds room for many appends.
	writableBytes = windowBytes * 3 / 4

	// An item's tag and head are at most this long, apart from the cursor.
	headRoom = 56
	// Buffers come in powers of two, and are kept for reuse up to this total.
	smallestBuffer = 7
	spareBytes     = 2 * windowBytes
)

// slot is a batch's place in window.slots, and the tag that its acks echo.
type slot uint32

const none slot = 0

type batch struct {
	lease  *Lease // nil while the slot is free
	item   []byte // as it is sent, unchanged for good
	seq    wire.Seq
	tag    uint64
	sentAt clock.Instant
	count  uint32
	next   slot // in its lease's list, or in the free list

	everSent, inFlight bool
	// rejected says that the service will never store this batch, whatever its numbers hold.
	rejected bool
}

func (b *batch) end() wire.Seq { return b.seq + wire.Seq(b.count) }

// window holds the pending batches of all leases. It allocates nothing once it is warm.
type window struct {
	slots []batch
	free  slot
	bytes int // of the pending batches

	spare      [bits.UintSize][][]byte // by the logarithm of the capacity
	spareBytes int
	events     []byte // scratch

	blocked []*Session // those owed a Writable
	waiting []*Lease   // those that wait for a connection, a resumption or the end of a pause
	ready   []*Lease   // those that wait for inFlight to fall below allowed, in turn

	// inFlight is the bytes of the copies that await an answer. Push-back halves allowed, and
	// each batch that is stored raises it.
	inFlight, allowed int
	halvedAt          clock.Instant
	movedAt           clock.Instant // when an append was last answered, or the first was sent

	retry     timer
	pause     time.Duration
	refusedAt clock.Instant
}

func (c *Core) admit(s *Session) bool {
	w := &c.window
	if w.bytes < windowBytes {
		return true
	}
	if !s.blocked {
		s.blocked, w.blocked = true, append(w.blocked, s)
	}
	return false
}

// bind makes a batch with the lease's next numbers.
func (c *Core) bind(l *Lease, tag uint64, cursor []byte, events [][]byte) {
	w := &c.window
	at := w.free
	if at == none {
		at, w.slots = slot(len(w.slots)), append(w.slots, batch{})
	}
	w.free = w.slots[at].next

	coded := w.events[:0]
	for _, e := range events {
		coded = wire.AppendEvent(coded, e)
	}
	if cap(coded) <= wire.MaxEventBytes {
		w.events = coded
	}
	a := wire.Append{Secret: l.session.secret, Token: l.Token, Seq: l.next, Shard: l.ID, Count: uint32(len(events)), Cursor: cursor}
	item := wire.AppendTagged(w.buffer(headRoom+len(cursor)+len(coded)), uint32(at), &a, coded)
	w.slots[at] = batch{lease: l, item: item, seq: l.next, tag: tag, count: a.Count}
	w.bytes += len(item)

	l.next += wire.Seq(a.Count)
	l.session.pending++
	if l.head == none {
		l.head = at
	} else {
		w.slots[l.tail].next = at
	}
	l.tail = at
	if l.unsent == none {
		l.unsent = at
	}
}

// answer ends the lease's first batch with its outcome.
func (c *Core) answer(l *Lease, outcome Outcome, cause error) {
	w := &c.window
	at := l.head
	b := &w.slots[at]
	c.land(b)
	if outcome == Stored {
		l.stored = b.end()
	}
	a := Answer{Lease: l, Tag: b.tag, Seq: b.seq, Count: b.count, Outcome: outcome, Err: cause}

	l.head = b.next
	if l.unsent == at {
		l.unsent = b.next
	}
	l.session.pending--
	w.bytes -= len(b.item)
	w.recycle(b.item)
	*b, w.free = batch{next: w.free}, at
	c.host.Answered(a)

	if len(w.blocked) > 0 && w.bytes <= writableBytes {
		for _, s := range w.blocked {
			s.blocked = false
			s.tell(Event{Kind: Writable})
		}
		w.blocked = nil
	}
	if !l.Pending() {
		l.stalled = false
		l.releaseIfFlushed()
		l.session.closeIfFlushed()
	}
}

func (w *window) buffer(size int) []byte {
	class := max(bits.Len(uint(size-1)), smallestBuffer)
	spare := w.spare[class]
	if len(spare) == 0 {
		return make([]byte, 0, 1<<class)
	}
	last := len(spare) - 1
	b := spare[last]
	spare[last], w.spare[class] = nil, spare[:last]
	w.spareBytes -= cap(b)
	return b
}

func (w *window) recycle(b []byte) {
	if w.spareBytes+cap(b) <= spareBytes {
		class := bits.Len(uint(cap(b))) - 1
		w.spare[class] = append(w.spare[class], b[:0])
		w.spareBytes += cap(b)
	}
}
