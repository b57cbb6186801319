package holder

import (
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// An item's mark, tag and head are at most this long, apart from the cursor.
const headRoom = wire.MarkSize + 56

// batchID is a batch's place in window.batches, and the tag that its acks echo.
type batchID uint32

const none batchID = 0

// sentAsHead is set in the tag of a copy that was sent after all earlier batches of its lease were confirmed.
// Acks can be late or repeated, so nothing else says which copy one is about.
const sentAsHead = 1 << 31

// aboutCopy are the bits of a tag that are not its batchID.
const aboutCopy = sentAsHead | wire.WindowSlotBits | wire.TripBits

// mostBatches is how many ids the other bits can tell apart.
const mostBatches = ^uint32(aboutCopy)

type batch struct {
	lease  *Lease // nil while the id is free
	chunk  *chunk
	item   []byte // as it is sent, unchanged for good but for sentAsHead
	seq    wire.Seq
	tag    uint64
	madeAt clock.Instant
	sentAt clock.Instant
	count  uint32
	events uint32  // which a save can have too
	next   batchID // in its lease's list, or in the free list

	// heldBy is the flow whose memory it takes, and sentBy that of its latest copy. They differ if its slot has moved.
	heldBy, sentBy     uint8
	slot, lastSlot     wire.WindowSlot // of its copy in flight, and of its latest on a path
	losses             uint8           // of its copies on a path
	everSent, inFlight bool
	// rejected says that the service will never store this batch, whatever its numbers hold.
	rejected bool
}

func (b *batch) end() wire.Seq { return b.seq + wire.Seq(b.count) }

func (b *batch) cost() int { return wire.Cost(cap(b.item), int(b.events)) }

// isSave says that seq is wire.SaveSeq of the save's number.
func (b *batch) isSave() bool { return b.count == 0 }

// window holds the pending batches of all leases. It allocates nothing once it is warm.
type window struct {
	batches []batch
	// Free ids are used again in the order in which they were freed, which is mostly that of memory.
	firstFree, lastFree batchID
	scratch             []byte
	fetched             int // keeps the compiler from dropping the reads of fetchLeases

	flows    []*flow // by set
	slotSets [256]byte
	waiting  []*Lease // those that wait for a way to a door, or for their session to resume

	mark wire.ErasureMark // for new batches

	firstCredit int
	grantedTo   *flow // by the latest Credit frame

	inFlight int // bytes, in all flows
	// storingAt is when an append on the connection was last stored, or a door with a leader said that one is arriving.
	storingAt clock.Instant
}

// isFull is true only if several sets each have a whole window of tiny batches.
func (w *window) isFull() bool { return w.firstFree == none && len(w.batches) > int(mostBatches) }

// InFlight returns the bytes of the appends that were sent and await an answer.
func (c *Core) InFlight() int { return c.window.inFlight }

// StoringAt returns when the client's events last made progress.
func (c *Core) StoringAt() clock.Instant {
	at := c.window.storingAt
	for _, f := range c.window.flows {
		at = max(at, f.storedAt)
	}
	return at
}

// outgoing is InFlight with the publishes too.
func (c *Core) outgoing() int { return c.window.inFlight + c.calls.publishing }

// Published notes that the connection has confirmed events of a producer.
func (c *Core) Published() { c.window.storingAt = c.now }

// bind makes a batch of a head. The caller appends the coded events to its item, which has just the room for them.
func (c *Core) bind(l *Lease, tag uint64, a *wire.Append) *batch {
	w := &c.window
	at := w.firstFree
	if at == none {
		at, w.batches = batchID(len(w.batches)), append(w.batches, batch{})
	}
	w.firstFree = w.batches[at].next

	a.Secret, a.Token, a.Shard = l.session.secret, l.Token, l.ID
	set := c.setOf(l)
	f := c.flowTo(set)
	ch := f.arena.reserve(headRoom + len(a.Cursor) + int(a.Size))
	start := len(ch.bytes)
	head := wire.AppendTagged(w.mark.AppendTo(ch.bytes), uint32(at), a)
	ch.bytes = head[:len(head)+int(a.Size)]
	w.batches[at] = batch{lease: l, chunk: ch, item: head[start:len(head):len(ch.bytes)], seq: a.Seq, tag: tag, madeAt: c.now, count: a.Count, events: uint32(a.Events()), heldBy: set}
	f.pending += w.batches[at].cost()

	l.session.pending++
	if l.head == none {
		l.head = at
	} else {
		w.batches[l.tail].next = at
	}
	l.tail = at
	if l.unsent == none {
		l.unsent = at
	}
	return &w.batches[at]
}

// answer ends the lease's first batch with its outcome.
func (c *Core) answer(l *Lease, outcome Outcome, cause error) {
	w := &c.window
	at := l.head
	b := &w.batches[at]
	c.land(b)
	a := Answer{Lease: l, Tag: b.tag, Seq: b.seq, Count: b.count, Events: b.events, MadeAt: b.madeAt, Ticket: Ticket(at), Outcome: outcome, Err: cause}
	if b.isSave() {
		if a.Seq = l.stored; outcome == Stored {
			l.rare.saved++
		}
	} else if outcome == Stored {
		l.stored = b.end()
	}

	l.head = b.next
	if l.unsent == at {
		l.unsent = b.next
	}
	l.session.pending--
	f := w.flows[b.heldBy]
	f.pending -= b.cost()
	f.arena.release(b.chunk)
	*b = batch{}
	if w.firstFree == none {
		w.firstFree = at
	} else {
		w.batches[w.lastFree].next = at
	}
	w.lastFree = at
	c.host.Answered(a)

	if len(f.blocked) > 0 && c.fits(f, 3, !l.Pending()) { // so that each wake-up finds room for many appends
		f.wakeWriters()
	}
	if !l.Pending() {
		l.stalled = false
		l.releaseIfFlushed()
		l.session.closeIfFlushed()
	}
}
