package door

import (
	"crypto/ecdh"
	"hash/crc32"
	"runtime"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/socket"
)

// When a door fails, thousands of its clients ask each of the others for a path at once. A key exchange takes too long for a round
// of reading, so up to half of the cores do them apart. They work in batches, since on a busy machine each wait for a lock costs more than the exchange.
const (
	mostOpeners, openingBatch = 4, 64
	// So many openings can wait, which is a quarter of a second's work for one core. Clients repeat those that are dropped.
	maxOpenings = 4096
	// A door draws a new key for X25519 this often, so that its memory soon holds nothing that opens old traffic.
	pathKeyBeats = 600 * beatsPerSecond
)

type opening struct {
	*datagram.Opening
	from socket.Peer
}

func (d *Door) startOpeners() {
	openers := min(max(runtime.GOMAXPROCS(0)/2, 1), mostOpeners)
	for range openers {
		queue := make(chan opening, maxOpenings/openers)
		d.paths.openings = append(d.paths.openings, queue)
		d.tasks.Go(func() { d.answerOpenings(queue) })
	}
}

func (t *paths) enqueue(o opening) {
	select {
	case t.openings[crc32.ChecksumIEEE(o.Ticket[:])%uint32(len(t.openings))] <- o:
	default:
	}
}

func (d *Door) answerOpenings(queue <-chan opening) {
	var key *ecdh.PrivateKey
	for drawnAt, batch := int64(0), map[datagram.Ticket]opening{}; ; clear(batch) {
		select {
		case <-d.ctx.Done():
			return
		case o := <-queue:
			batch[o.Ticket] = o
		}
		for range min(len(queue), openingBatch) {
			if o := <-queue; batch[o.Ticket].Opening == nil || batch[o.Ticket].Number <= o.Number {
				batch[o.Ticket] = o
			}
		}
		if now := d.beats.Load(); key == nil || now > drawnAt+pathKeyBeats {
			key, drawnAt = datagram.NewKey(), now
		}
		if inTouch, late := d.touch(); inTouch && !late {
			d.sendDatagrams(d.openPaths(batch, key))
		}
	}
}

func (d *Door) openPaths(batch map[datagram.Ticket]opening, key *ecdh.PrivateKey) (answers []socket.Packet) {
	t := &d.paths
	var made []*path
	t.mu.Lock()
	for _, o := range batch {
		if !d.passes.Takes(o.Ticket) || d.refusesPath(o.Ticket.KeyID(), o.Permit) {
			continue
		}
		if old := t.byTicket[o.Ticket]; old != nil && o.Number <= old.number {
			answers = append(answers, socket.Packet{Data: old.opened, Peer: o.from}) // which the sender of an earlier opening cannot read
		} else if handle, ok := t.reserve(o.Ticket.KeyID()); ok {
			made = append(made, &path{usedAt: d.beats.Load(), keyID: o.Ticket.KeyID(), permit: o.Permit, peer: o.from,
				pathOrigin: &pathOrigin{ticket: o.Ticket, handle: handle, number: o.Number}})
		}
	}
	t.mu.Unlock()

	for _, p := range made {
		if end, opened, err := batch[p.ticket].Accept(key, p.handle); err == nil {
			p.Path, p.opened = end, opened
			d.bundler.NoteKeyID(p.permit.Binding, p.keyID)
			answers = append(answers, socket.Packet{Data: opened, Peer: p.peer})
		}
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range made {
		if p.opened == nil || !d.passes.Takes(p.ticket) { // its generation may have just ended
			t.release(p)
			continue
		}
		if old := t.byTicket[p.ticket]; old != nil {
			d.removePath(old)
		} else {
			t.inUse.Add(1)
		}
		t.byHandle[p.handle], t.byTicket[p.ticket] = p, p
	}
	return answers
}
