package bundler

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pace"
	"github.com/driftproof/driftproof/internal/storage/remote"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Batching follows load. A bundle fills until its spacing has passed, or it is
// large enough to cost little for each event.
const (
	// LargeBundle is that size.
	LargeBundle = 256 << 10
	// No bundle goes while this much is on its way. A link to a storage node that keeps up thus never fills.
	maxInFlight = remote.LinkBacklog / 2
	// So many large bundles are compressed at once. One core packs about 300 MB/s.
	maxPacking = 4
)

// core makes the decisions of one set's queue: which appends are taken, which are screened, when a bundle leaves, and what the
// credit is. It has no clock, lock or goroutine. A bundle passes through due, packed, nextPacked, answered and recycle.
type core struct {
	budget
	governor   pace.Governor
	brake      brake
	erasure    erasure
	screenings screenings

	filling []*bundle // oldest first; only the last takes more
	packing []*bundle // likewise, and they leave in that order
	// These count the bundles that have been due and are not answered, and the bytes of those that are packed.
	inFlight, inFlightBytes int
	sentAt                  clock.Instant // when the last bundle was due

	// free holds answered bundles. The first `unused` of them have not been taken since the last trim.
	free   []*bundle
	unused int
}

// take copies in each offer's appends, or refuses it.
func (c *core) take(offers []offer, appends []Tagged, now clock.Instant) {
	start := 0
	for i := range offers {
		o := &offers[i]
		if !c.admits(o.share, o.meter.isAhead(now) || c.hasNoRoomForTiny(appends[start:o.end])) {
			c.refuse(o, wire.Busy, now)
			start = o.end
		}
		c.governor.Offered(&o.share.use, o.trip)
		for overhead := o.overhead; start < o.end; start, overhead = start+1, 0 {
			t := &appends[start]
			cost := t.cost() + overhead
			o.meter.charge(cost, now)
			c.tiny += t.tinyEvents()
			if c.charge(o.share, cost); o.share.screening != 0 || c.erasure.doubts(t) {
				c.holdForScreening(o.origin, t, cost, now)
			} else {
				c.place(o.origin, t, cost, now)
			}
		}
	}
}

func (c *core) refuse(o *offer, status wire.Status, now clock.Instant) {
	o.refused, o.terms = status, c.governor.Refuse(&o.share.use, status, now)
}

func (c *core) place(from origin, t *Tagged, cost int, since clock.Instant) {
	if n := len(c.filling); n == 0 || c.filling[n-1].builder.Size() >= LargeBundle {
		c.open(since)
	}
	b := c.filling[len(c.filling)-1]
	b.builder.Add(&t.Append, t.Coded)
	b.replies.add(from, t, 0, cost, since)
}

func (c *core) open(since clock.Instant) {
	if len(c.free) == 0 {
		c.free = append(c.free, new(bundle))
	}
	n := len(c.free) - 1
	b := c.free[n]
	c.free, c.unused = slices.Delete(c.free, n, n+1), min(c.unused, n)
	b.opened, b.clearFor, b.packed = since, c.erasure, false
	c.filling = append(c.filling, b)
}

// due returns a bundle to pack, if one is due within early. Otherwise it returns the time after which to ask again, or 0 if
// that depends on another input.
func (c *core) due(now clock.Instant, early time.Duration) (_ *bundle, wait time.Duration) {
	if len(c.filling) == 0 || len(c.packing) >= maxPacking || c.inFlightBytes >= maxInFlight {
		return nil, 0
	}
	b := c.filling[0]
	wait, small := c.brake.wait(now), b.builder.Size() < LargeBundle
	if small {
		wait = max(wait, spacing(c.inFlight)-now.Sub(c.sentAt).Abs()-early)
	}
	if wait > 0 || small && len(c.packing) > 0 {
		return nil, wait
	}
	c.brake.send(b.builder.Size(), now)
	c.filling, c.packing = slices.Delete(c.filling, 0, 1), append(c.packing, b)
	c.inFlight, c.sentAt = c.inFlight+1, now
	return b, 0
}

// packed takes a bundle that now has its size.
func (c *core) packed(b *bundle) { b.packed, c.inFlightBytes = true, c.inFlightBytes+b.size }

// nextPacked returns the bundle to send next, or nil.
func (c *core) nextPacked() (b *bundle) {
	if len(c.packing) > 0 && c.packing[0].packed {
		b = c.packing[0]
		c.packing = slices.Delete(c.packing, 0, 1)
	}
	return b
}

// answered takes a bundle whose acks have their statuses.
func (c *core) answered(b *bundle, clients int, now clock.Instant) {
	c.inFlight, c.inFlightBytes = c.inFlight-1, c.inFlightBytes-b.size
	c.governor.Answered(now.Sub(b.opened), clients, now)
	c.settle(&b.replies, now)
}

// settle gives the answers to some appends their terms.
func (c *core) settle(r *replies, now clock.Instant) {
	c.governor.Holds(c.cost, c.large)
	c.refund(r)
	for _, o := range r.byOutlet {
		for i := range o.spans {
			s := &o.spans[i]
			if status := r.acks[s.start].Status; status.IsPushBack() {
				s.terms = c.governor.Refuse(&s.share.use, status, now)
			} else {
				s.terms = c.governor.Grant(&s.share.use, s.cost, s.trip, now.Sub(s.since), now)
			}
			s.terms.Credit = min(s.terms.Credit, c.credit(s.share))
		}
	}
}

// recycle takes a bundle whose answers have been delivered.
func (c *core) recycle(b *bundle) { c.free = append(c.free, b) }

// trim drops half of the bundles that only a backlog needed. A sync.Pool would keep them for minutes,
// since a door makes so little garbage.
func (c *core) trim() {
	c.free = slices.Delete(c.free, 0, c.unused/2)
	c.unused = len(c.free)
}
