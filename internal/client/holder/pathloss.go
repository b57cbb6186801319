package holder

import (
	"math/bits"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// An append is sent again only on the door's word that it does not hold it, and never for being late. Each reply says
// which appends the door holds. If none comes, the client asks for one with a probe, which the door answers by itself.
const (
	// firstProbeAfter grows with the delay of answers. While the door holds the appends, each probe waits three times as long as the last.
	firstProbeAfter, longestProbePause = 40 * time.Millisecond, 2 * time.Second
	// An unanswered probe is repeated after reprobeAfter and two round trips, or the delay. After silentProbes of them, the path is silent.
	reprobeAfter, silentProbes = 80 * time.Millisecond, 3
	// A missing append may only have been overtaken, so it gets this long from when it was sent.
	overtakenFor = 15 * time.Millisecond
	// A failure is a loss, or a probe that goes unanswered though the door has been heard on the connection. It takes so many
	// answers to make up for one, and a path is closed once it owes for more than two. So it bears a few per cent of loss.
	failureDebt, mostDebt = 8, 5 * failureDebt / 2
	// A path whose door is not heard at all is closed after so many probes.
	mostProbes = 25
	// So is one that loses one append this often, as when the MTU has shrunk and only smaller ones pass.
	mostLosses = 8
)

type loss struct {
	timer      timer
	missing    wire.WindowSlots // by the latest reply
	unanswered uint8            // probes
	debt       uint8
	probeAt    clock.Instant
	pause      time.Duration // before the next probe, while the door answers them
	// probedAt is the time of the latest probe, and silentSince that of the first unanswered one.
	probedAt, silentSince clock.Instant
	roundTrip             time.Duration // to the door alone
}

func (s *loss) silent() bool { return s.unanswered > silentProbes }

// notePathTrip believes no distance that the delay of answers belies, since this one datagram may have been held up.
func (c *Core) notePathTrip(sentAt clock.Instant) {
	c.path.loss.roundTrip = min(c.now.Sub(sentAt), reprobeAfter+c.delay.is)
}

// awaitPath begins the wait for an answer on a path that had nothing in flight.
func (c *Core) awaitPath() {
	s := &c.path.loss
	s.pause = c.stretch(firstProbeAfter)
	s.probeAt = c.now.Add(s.pause)
	c.set(&s.timer, s.probeAt)
}

// PathReply takes a reply that came on the path.
func (c *Core) PathReply(r datagram.Reply) {
	p, s := &c.path, &c.path.loss
	// A late reply would make the client patient with a path that is already one failure from its end.
	if s.unanswered > 1 && c.watch.heardAt > s.silentSince && s.debt+failureDebt > mostDebt && !c.overloaded() {
		c.failPath()
		return
	}
	if s.unanswered > 0 {
		if s.unanswered == 1 {
			c.notePathTrip(s.probedAt)
		}
		s.unanswered, s.pause = 0, min(3*s.pause, c.stretch(longestProbePause))
		s.probeAt = c.now.Add(c.jitter(s.pause))
	}
	for t, body, ok := r.NextFrame(); ok; t, body, ok = r.NextFrame() {
		if t == wire.TypeAcks {
			answers := len(body) / wire.AckSize
			s.debt, s.pause = uint8(max(int(s.debt)-answers, 0)), c.stretch(firstProbeAfter)
			s.probeAt = c.now.Add(s.pause)
			p.limit = min(p.limit+float32(answers)/p.limit, wire.LastWindowSlot)
		}
		_ = c.take(t, body) // what it cannot read is as good as lost
	}
	if p.crowdedOut {
		p.crowdedOut = false
		c.sendWaiting()
	}
	s.missing = 0
	for slots := p.inFlight &^ r.Held; slots != 0; slots &= slots - 1 {
		if slot := bits.TrailingZeros32(uint32(slots)); p.slots[slot].packet <= r.Highest {
			s.missing |= 1 << slot
		}
	}
	c.watchPath()
}

// lostAt returns when the append in the lowest of the slots counts as lost, if it stays missing.
func (c *Core) lostAt(slots wire.WindowSlots) clock.Instant {
	return c.batchIn(slots).sentAt.Add(overtakenFor + c.path.loss.roundTrip)
}

func (c *Core) watchPath() {
	if s := &c.path.loss; c.path.inFlight != 0 {
		at := s.probeAt
		for slots := s.missing; slots != 0; slots &= slots - 1 {
			at = min(at, c.lostAt(slots))
		}
		c.set(&s.timer, max(at, c.now))
	}
}

func (c *Core) checkPath() {
	p, s := &c.path, &c.path.loss
	if p.inFlight == 0 { // see freeSlot
		p.crowdedOut = false
		c.sendWaiting()
		return
	}
	var lost wire.WindowSlots
	var losses uint8
	for slots := s.missing; slots != 0; slots &= slots - 1 {
		if c.now >= c.lostAt(slots) {
			b := c.batchIn(slots)
			b.losses++
			lost, losses = lost|b.slot.Bit(), max(losses, b.losses)
		}
	}
	if lost != 0 {
		c.window.pacing.lost = p.limit < wire.LastWindowSlot
		if p.limit = max(p.limit/2, 1); !c.overloaded() { // a full door drops datagrams, and the connection would cost it more
			s.debt += failureDebt
		}
	} else if c.now >= s.probeAt {
		c.probePath()
	}
	if s.debt > mostDebt || s.unanswered > mostProbes || losses >= mostLosses {
		c.failPath()
		return
	}
	if lost != 0 {
		c.sendAgain(lost)
	}
	c.watchPath()
}

func (c *Core) probePath() {
	p, s := &c.path, &c.path.loss
	if heard := c.watch.heardAt; s.unanswered == 0 {
		s.silentSince = c.now
	} else if heard > s.silentSince && (heard < s.probedAt || s.silent()) {
		s.debt += failureDebt
	}
	s.unanswered++
	s.probedAt, s.probeAt = c.now, c.now.Add(max(reprobeAfter+2*s.roundTrip, c.delay.is))
	if p.host.ProbePath(); s.silent() {
		c.reviewPath()
	}
}
