package holder

// parking keeps the batches of a stopped storage set out of the window, so that other shards go on.
//
// A lease is parked from the door's refusal until its first batch is answered. The client learns only from that
// refusal which leases a set has, so each of them could fill the window once before it is parked. Once parked batches
// fill windowBytes, a lease may therefore have more than one batch pending only if it was answered in this
// epoch. Parking such a lease begins the next. That bounds the memory by a window for each stop, and a batch for each lease.
type parking struct {
	bytes int
	epoch uint16
	due   []*Lease // those that try their first batch again when retry fires
	retry timer
}

// holdsBack says whether the lease must wait for an answer of its own before it takes another batch.
func (p *parking) holdsBack(l *Lease) bool {
	return p.bytes >= windowBytes && (l.parked || l.answeredIn != p.epoch && l.Pending())
}

// reserve returns a chunk for one parked item. In a shared one, a small item would keep much memory in use.
func (p *parking) reserve(size int) *chunk {
	p.bytes += size
	return &chunk{bytes: make([]byte, 0, size), items: 1}
}

// park follows a stopped set's refusal of a copy.
func (c *Core) park(b *batch) {
	if !b.inFlight {
		return
	}
	w, l := &c.window, b.lease
	c.land(b)
	if l.stalled = true; l.parked {
		return
	}
	if l.parked = true; l.answeredIn == w.parking.epoch {
		w.parking.epoch++
	}
	for at := l.head; at != none; at = w.slots[at].next {
		b := &w.slots[at]
		own := w.parking.reserve(len(b.item))
		own.bytes = append(own.bytes, b.item...)
		w.arena.release(b.chunk)
		b.chunk, b.item = own, own.bytes
	}
	c.wakeWriters()
}

// resume follows an answer to a lease that is parked, or has had none in this epoch.
func (c *Core) resume(l *Lease) {
	w := &c.window
	if l.parked {
		for at := l.head; at != none; at = w.slots[at].next {
			size := cap(w.slots[at].chunk.bytes)
			w.parking.bytes -= size
			w.arena.used += size
		}
	}
	l.parked, l.answeredIn = false, w.parking.epoch
	if l.rare != nil && l.rare.heldBack {
		l.rare.heldBack = false
		l.session.tell(Event{Kind: Writable, Lease: l})
	}
}

// retryLater has its own timer, or a stopped set would lengthen every other pause.
func (c *Core) retryLater(l *Lease) {
	p := &c.window.parking
	if r := l.needRare(); !r.due {
		r.due, p.due = true, append(p.due, l)
	}
	if !p.retry.isSet() {
		c.set(&p.retry, c.now.Add(c.jitter(stoppedSetPause)))
	}
}

func (c *Core) retryParked() {
	due := c.window.parking.due
	c.window.parking.due = nil
	for _, l := range due {
		if l.rare.due = false; l.parked && l.inFlight == 0 {
			l.stalled, l.unsent = false, l.head
		}
		c.send(l)
	}
}
