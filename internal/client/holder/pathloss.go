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
	mostProbes = 12
	// So is one that loses one append this often, as when the MTU has shrunk and only smaller ones pass.
	mostLosses = 8
)

type loss struct {
	timer      timer
	missing    wire.WindowSlots // by the latest reply
	unanswered uint8            // probes
	debt       uint8
	calm       uint8  // how many more answers must show a queue before the client believes in one
	putOff     bool   // the next probe has been
	probe      uint32 // the packet of the latest
	probeAt    clock.Instant
	movedAt    clock.Instant // when an append was last answered, or the first was sent
	dueAt      clock.Instant // when an answer to what is missing should have come, if it was only overtaken
	notedAt    clock.Instant // when calm was last set
	pause      time.Duration // before the next probe, while the door answers them
	// probedAt is the time of the latest probe, and silentSince that of the first unanswered one.
	probedAt, silentSince clock.Instant
	roundTrip             time.Duration // to the door alone
	// delay is that of answers as the silence began. A stall of this process since then must not count once for each probe.
	delay time.Duration
}

func (s *loss) silent() bool { return s.unanswered > silentProbes }

// pathWorks judges a door without a connection by its answers to appends, since no probe says whether it has a leader.
func (c *Core) pathWorks() bool {
	p := &c.path
	return p.open && !p.loss.silent() && (p.own || p.inFlight == 0 || c.now < c.pathStallsAt())
}

func (c *Core) pathStallsAt() clock.Instant {
	return c.path.loss.movedAt.Add(outageAfter + 3*c.delay.is)
}

// notePathTrip believes no distance that the delay of answers belies, since this one datagram may have been held up.
func (c *Core) notePathTrip(sentAt clock.Instant) {
	c.path.loss.roundTrip = min(c.now.Sub(sentAt), reprobeAfter+c.delay.is)
}

// awaitPath begins the wait for an answer on a path that had nothing in flight.
func (c *Core) awaitPath() {
	s := &c.path.loss
	s.pause, s.putOff, s.delay = c.firstProbePause(), false, c.delay.is
	s.movedAt, s.probeAt = c.now, c.now.Add(s.pause)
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
		if s.unanswered == 1 && r.Highest >= s.probe { // or else it was on its way already
			c.notePathTrip(s.probedAt)
		}
		s.unanswered, s.pause = 0, min(3*s.pause, c.stretch(longestProbePause))
		s.probeAt = c.now.Add(c.jitter(s.pause))
	}
	for t, body, ok := r.NextFrame(); ok; t, body, ok = r.NextFrame() {
		if t == wire.TypeAcks {
			answers := len(body) / wire.AckSize
			s.debt, s.pause = uint8(max(int(s.debt)-answers, 0)), c.firstProbePause()
			s.movedAt, s.probeAt = c.now, c.now.Add(s.pause)
			p.limit = min(p.limit+float32(answers)/p.limit, wire.LastWindowSlot)
		}
		_ = c.take(t, body) // what it cannot read is as good as lost
	}
	if s.delay = c.delay.is; p.crowdedOut {
		p.crowdedOut = false
		c.sendWaiting()
	}
	if s.missing == 0 {
		grace := time.Millisecond + c.delay.is/2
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
	c.watchPath()
}

// lostAt returns when the append in the lowest of the slots counts as lost, if it stays missing.
func (c *Core) lostAt(slots wire.WindowSlots) clock.Instant {
	s := &c.path.loss
	return max(c.batchIn(slots).sentAt.Add(overtakenFor+s.roundTrip), s.dueAt)
}

func (c *Core) watchPath() {
	if s := &c.path.loss; c.path.inFlight != 0 {
		at := s.probeAt
		if stallsAt := c.pathStallsAt(); !c.path.own && stallsAt > c.now {
			at = min(at, stallsAt)
		}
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
		if p.limit < wire.LastWindowSlot && !c.blamesPath() {
			c.senderLost()
		}
		if p.limit = max(p.limit/2, 1); !c.overloaded() || c.blamesPath() { // a full door drops datagrams, and the connection would cost it more
			s.debt += failureDebt
		}
	} else if late := c.now.Sub(s.probeAt); late > overtakenFor && !s.putOff {
		s.putOff, s.probeAt = true, c.now.Add(min(2*late, probeTimeout)) // this process has not run, so the reply may lie unread
	} else if late >= 0 {
		lost = c.probePath()
	}
	if s.debt > mostDebt || s.unanswered > mostProbes || losses >= mostLosses {
		c.failPath()
		return
	}
	if lost != 0 {
		if s.debt > failureDebt && c.blamesPath() {
			p.busyUntil, lost = c.now.Add(busyFor), p.inFlight
		}
		c.sendAgain(lost)
	}
	if !c.pathWorks() {
		c.reviewPath()
	}
	c.watchPath()
}

// probePath sends a probe, or else returns the slots that it has given up.
func (c *Core) probePath() wire.WindowSlots {
	p, s, w := &c.path, &c.path.loss, &c.watch
	if s.unanswered == 0 {
		s.silentSince = c.now
	}
	heard, blamed := w.heardAt > s.silentSince, c.blamesPath()
	switch {
	case blamed && s.debt > 0 && s.unanswered == 1:
		s.debt, s.unanswered = s.debt+failureDebt, 0
		return p.inFlight
	case blamed && heard && (s.unanswered >= silentProbes || s.unanswered > 1 && w.heardAt < s.probedAt.Add(s.roundTrip+overtakenFor)),
		s.silent() && !c.doorHasFailed() && w.heardAt.Sub(s.silentSince) > outageAfter+3*c.delay.is: // no queue explains that
		s.debt = mostDebt + 1
		return p.inFlight
	case heard && (w.heardAt < s.probedAt || s.silent()) && (!c.overloaded() || c.doorIsPrompt()):
		s.debt += failureDebt
	}
	if s.unanswered > 0 && s.calm > 0 && w.overdue && !c.doorHasFailed() && (!heard || !blamed) {
		c.probe() // the connection's next may be far off
	}
	pause := reprobeAfter + s.roundTrip
	if !blamed || !w.overdue && s.debt == 0 {
		pause = max(pause+s.roundTrip, min(c.delay.is, 2*s.delay+reprobeAfter))
	}
	if s.unanswered++; (s.silent() || !c.connected && !p.rerouted) && (!heard || s.calm == 0 && !c.doorIsPrompt()) {
		pause = max(pause, min(2*c.now.Sub(s.silentSince), c.stretch(longestProbePause/2)))
	}
	s.probedAt, s.probeAt, s.putOff = c.now, c.now.Add(pause), false
	s.probe = p.host.ProbePath()
	return 0
}
