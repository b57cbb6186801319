package holder

import (
	"math/bits"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// An append is sent again only on the door's word that it does not hold it, and never for being late. Each answer to appends says
// which the door holds. If none comes, the chooser asks for one with a probe.
const (
	// A missing append may only have been overtaken, so it gets this long from when it was sent.
	overtakenFor = 15 * time.Millisecond
	// A path that loses one append this often never carries it, as when the MTU has shrunk and only smaller ones pass.
	mostLosses = 8
)

type loss struct {
	timer   timer
	missing wire.WindowSlots // by the latest reply
	probe   uint32           // the packet of the latest
	dueAt   clock.Instant    // when an answer to what is missing should have come, if it was only overtaken
}

// PathReply takes a reply that came on the path.
func (c *Core) PathReply(r datagram.Reply) {
	p := &c.path
	for t, body, ok := r.NextFrame(); ok; t, body, ok = r.NextFrame() {
		switch t {
		case wire.TypeProbed:
			c.doors.PathProbed(wire.ParseProbed(body), r.Highest >= p.loss.probe)
		case wire.TypeReply:
			c.replyOnPath(body)
		default:
			_ = c.take(t, body, byPath) // what it cannot read is as good as lost
		}
	}
	if c.doors.PathHeard(); p.crowdedOut {
		p.crowdedOut = false
		c.sendWaiting()
	}
	if r.Highest != 0 {
		c.noteMissing(r)
	}
}

func (c *Core) replyOnPath(body []byte) {
	response := new(pb.Response)
	id, body, err := wire.SplitID(body)
	if err != nil || id&plainCall != 0 || wire.ParseMessage(body, response) != nil {
		return
	}
	if e := response.GetError(); e.GetCode() != pb.Code_CODE_UNAVAILABLE || e.GetRetryAfterMs() > 0 {
		upTo := c.now
		if slots := c.path.inFlight; slots != 0 { // the reply does not say whether the door holds them
			upTo = c.batchIn(slots).sentAt
		}
		c.doors.PathAnswered(upTo)
	}
	c.reply(id, response)
}

func (c *Core) noteMissing(r datagram.Reply) {
	p, s := &c.path, &c.path.loss
	if s.missing == 0 {
		grace := time.Millisecond + c.doors.Delay()/2
		if !r.Early {
			grace = min(grace, overtakenFor)
		}
		s.dueAt = c.now.Add(grace)
	}
	s.missing = 0
	for slots := p.inFlight &^ r.Held; slots != 0; slots &= slots - 1 {
		if slot := bits.TrailingZeros32(uint32(slots)); p.slots[slot].packet <= r.Highest {
			s.missing |= 1 << slot
		}
	}
	c.watchMissing()
}

// lostAt returns when the append in the lowest of the slots counts as lost, if it stays missing.
func (c *Core) lostAt(slots wire.WindowSlots) clock.Instant {
	return max(c.batchIn(slots).sentAt.Add(overtakenFor+c.doors.Distance()), c.path.loss.dueAt)
}

func (c *Core) watchMissing() {
	s, at := &c.path.loss, never
	for slots := s.missing; slots != 0; slots &= slots - 1 {
		at = min(at, c.lostAt(slots))
	}
	if at != never {
		c.set(&s.timer, at)
	}
}

func (c *Core) resendLost() {
	p := &c.path
	var lost wire.WindowSlots
	var losses uint8
	for slots := p.loss.missing; slots != 0; slots &= slots - 1 {
		if c.now >= c.lostAt(slots) {
			b := c.batchIn(slots)
			b.losses++
			f := c.window.flows[b.sentBy]
			f.pace.Lost(b.sentAt, c.now)
			c.doors.Queued(f.pace.QueuePause(c.now))
			lost, losses = lost|b.slot.Bit(), max(losses, b.losses)
		}
	}
	if lost != 0 {
		if c.doors.PathLost(losses >= mostLosses) {
			p.busyUntil, lost = c.now.Add(busyFor), p.inFlight
		}
	}
	p.crowdedOut = false // see freeSlot
	c.sendAgain(lost)
	c.watchMissing()
}
