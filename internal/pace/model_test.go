package pace

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	ms     = time.Millisecond
	origin = clock.Instant(time.Hour)
)

// A client joins a Sender to a list of batches, and has the door's record of it.
type client struct {
	Sender
	use     Use
	unsent  []batch
	pending int
}

type batch struct {
	cost          int
	dueAt, sentAt clock.Instant
}

// A packet is what a client sends at one instant.
type packet struct {
	from    *client
	batches []batch
	trip    wire.Trip
	terms   Terms
	held    time.Duration
}

// append is false if there is no room.
func (c *client) append(cost int, dueAt, now clock.Instant) bool {
	if _, room := c.Room(now); c.pending > room && c.pending > 0 {
		return false
	}
	c.unsent, c.pending = append(c.unsent, batch{cost: cost, dueAt: dueAt}), c.pending+cost
	return true
}

// send returns up to so many batches that may go, or nil.
func (c *client) send(most int, now clock.Instant) (p *packet) {
	for ; len(c.unsent) > 0 && most > 0; most-- {
		if may, _ := c.MaySend(now); !may {
			break
		}
		if p == nil {
			p = &packet{from: c}
		}
		b := c.unsent[0]
		b.sentAt, c.unsent = now, c.unsent[1:]
		p.batches, p.trip = append(p.batches, b), c.Sent(b.cost, now)
	}
	return p
}

// answer is the door's part, once it has held the packet for so long.
func (g *Governor) answer(p *packet, held time.Duration, clients int, now clock.Instant) {
	cost := 0
	for _, b := range p.batches {
		cost += b.cost
	}
	g.Offered(&p.from.use, p.trip)
	g.Answered(held, clients, now)
	if p.terms = g.Grant(&p.from.use, cost, p.trip, held, now); g.IsCrowded() {
		p.held = held
	}
}

// land gives the client its answer.
func (p *packet) land(now clock.Instant) {
	c := p.from
	c.Granted(wire.Credit{Bytes: p.terms.Credit, Pause: p.terms.Pause}, now)
	c.Held(p.held)
	for _, b := range p.batches {
		c.Answered(now.Sub(b.sentAt), now)
		c.Landed(b.cost, now)
		c.pending -= b.cost
	}
}
