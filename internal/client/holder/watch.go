package holder

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A door is probed only while a request is overdue, and answers by itself. That tells a door that is paused or unreachable from
// one that waits for an election, which a client should sit out. This file judges the active door alone, which can cost a
// handshake, so its times grow with the delay of answers. failover.go compares it with the standby, which costs none.
const (
	overdueAfter = 150 * time.Millisecond
	// A probe should be answered within this time. The next goes as long after it.
	probeTimeout = 200 * time.Millisecond
	// An election takes no longer than this. Nor does a machine that can be reached leave a packet unacknowledged for so long.
	outageAfter = 450 * time.Millisecond
	// Probes slow down to this in an outage.
	probeEveryInOutage = 800 * time.Millisecond
	// A door is stuck if it claims a leader and yet answers nothing else for this long.
	stuckAfter = 4 * time.Second
)

// Door is what a Core makes of a door.
type Door uint8

// The host should look for another door while neither of its own is DoorWell.
const (
	DoorWell Door = iota
	DoorSilent
	DoorCutOff // or stuck
)

// probes is the state of one connection's health checks.
type probes struct {
	probing    bool // a probe is unanswered
	probedAt   clock.Instant
	trip       time.Duration // of the latest that was answered
	leaderless bool          // a probe was told so, and no leader has answered since
	unsound    uint8         // bad answers in a row, up to two
}

func (p *probes) answered(answer wire.Probed, now clock.Instant) {
	if p.probing {
		p.trip = now.Sub(p.probedAt)
	}
	p.probing, p.leaderless = false, !answer.HasLeader
}

func (p *probes) inDoubt() bool { return p.probing || p.unsound > 0 }

type watch struct {
	timer   timer
	verdict Door

	heardAt    clock.Instant // of anything on the connection
	progressAt clock.Instant // of any answer from the service behind it
	sweptAt    clock.Instant
	leftAt     clock.Instant // when the client last left a silent door

	probes
	overdue      bool
	overdueSince clock.Instant
	behindFrame  bool          // part of a frame has come since the unanswered probe was sent
	busyUntil    clock.Instant // see Receiving
	arrivedUpTo  clock.Instant // when the last probe that was answered was sent
	ledAt        clock.Instant // when the door last went from leaderless to having a leader

	// The service does not wait for a patient client. From expiresAt on, an unconfirmed session with this lease time is down to the
	// last third of its hold. The lease is 0 if there is none.
	expiresAt clock.Instant
	lease     time.Duration
	// hurried says that the client has changed doors since then, or has left one that was stuck. If the next is no quicker the cause is load.
	hurried bool
}

// Door says how the active door is doing.
func (c *Core) Door() Door { return c.watch.verdict }

// DoorMissesLeader reports whether the active door answers, and has no leader or a late one.
func (c *Core) DoorMissesLeader() bool { return c.connected && c.watch.unsound > 0 }

// doorHasFailed is enough to ask for a path elsewhere. That costs little, and a door whose own leader is late opens none.
func (c *Core) doorHasFailed() bool {
	return !c.connected || c.Door() != DoorWell || c.watch.unsound > 1
}

// Expiring returns the lease time of a session that is about to run out or is suspended, or 0 if there is none. The host
// should then reach a door well within that time of its coming back.
func (c *Core) Expiring() time.Duration {
	if !c.isExpiring() || c.reliesOnDatagrams() {
		return 0
	}
	return c.watch.lease
}

func (c *Core) isExpiring() bool {
	return c.watch.lease > 0 && c.now >= c.watch.expiresAt && len(c.bySecret) > 0
}

// awaitConfirmation follows each try to renew the session.
func (s *Session) awaitConfirmation() {
	w, v := &s.core.watch, &s.validity
	at := v.deadline.Add(-v.hold / 3)
	if s.mayBypass() {
		at = max(at, v.bypass.answeredAt.Add(s.duration))
	}
	if w.lease == 0 || at < w.expiresAt {
		w.expiresAt, w.lease = at, s.duration
	}
}

// Probed takes the answer to a probe from a door that holds none of this connection's appends.
func (c *Core) Probed(hasLeader bool) { c.probed(wire.Probed{HasLeader: hasLeader}) }

func (c *Core) probed(answer wire.Probed) {
	if answer.Receiving {
		if answer.HasLeader {
			c.window.storingAt = c.now
		}
		if c.watch.probing { // a slow link delivers in bursts, and a move would throw away all that has crossed it
			c.delay.atLeast(min(c.now.Sub(c.watch.probedAt), probeTimeout), c.now)
		}
		c.carrying()
		return
	}
	c.heard()
	w := &c.watch
	if !answer.HoldsAppends {
		c.doorHoldsNothingBefore(w.probedAt)
	}
	if w.probing {
		c.delay.probedAt, c.delay.probeTrip = w.probedAt, c.now.Sub(w.probedAt)
		if w.arrivedUpTo = w.probedAt; !c.Rerouted() { // or else the end of a long pause would pass for an overload
			c.delay.atLeast(c.now.Sub(w.probedAt), c.now)
		}
	}
	if !answer.HasLeader {
		c.delay.outageAt, w.hurried = c.now, false
	} else if w.leaderless {
		w.ledAt = c.now
	}
	w.answered(answer, c.now)
	w.behindFrame = false
	c.compareAnswer(answer)
	if w.overdue {
		c.checkDoor()
	}
}

// Carrying says that part of a frame has come from the door. The answer to a probe waits behind that frame, so
// it is known to be slow before it comes. The client thus grows patient with the time that a move would throw away.
func (c *Core) Carrying() {
	if w := &c.watch; w.probing {
		w.behindFrame = true
		c.delay.atLeast(c.now.Sub(w.probedAt), c.now)
	}
	c.watch.busyUntil = c.now.Add(outageAfter)
	c.carrying()
}

// Receiving reports whether large frames are coming from the door, such as a reader's pages. Confirmations wait behind them.
func (c *Core) Receiving() bool { return c.now < c.watch.busyUntil }

// carrying takes a sign that part of a frame has crossed the connection, either way. On a slow link the delay of
// what waits behind it says nothing against the door.
func (c *Core) carrying() {
	c.watch.progressAt, c.failover.carryingAt = c.now, c.now
	c.heard()
}

func (c *Core) heard() {
	w := &c.watch
	w.heardAt = c.now
	if w.verdict != DoorWell {
		c.watchBy(c.now)
	}
}

// led takes an answer that the door must have had from a leader.
func (c *Core) led() {
	w := &c.watch
	if w.leaderless, w.unsound = false, 0; w.verdict != DoorWell {
		c.watchBy(c.now)
	}
}

// watchBy has the door checked no later than at.
func (c *Core) watchBy(at clock.Instant) {
	if t := &c.watch.timer; c.connected && (!t.isSet() || at < t.at) {
		c.set(t, at)
	}
}

// leaveDoor makes the client more patient with the next door, if this one had a leader and yet answered nothing, or
// fell silent right after the last. The leader or the client's own link may be what is slow, and then it would go from door to door.
func (c *Core) leaveDoor() {
	w := &c.watch
	switch w.hurried = c.Expiring() > 0; {
	case w.verdict == DoorCutOff && !w.leaderless:
		w.hurried = true
		c.delay.atLeast(max(2*c.delay.is, stuckAfter/4), c.now)
	case w.verdict == DoorSilent || w.probing && c.ShouldFailOver():
		if w.leftAt != 0 && c.now.Sub(w.leftAt) < c.stretch(stuckAfter) {
			c.delay.atLeast(max(2*c.delay.is, probeTimeout/2), c.now)
		}
		w.leftAt = c.now
	}
	w.probes = probes{}
	c.resetWatch()
}

func (c *Core) resetWatch() {
	w := &c.watch
	if w.overdue {
		c.failover.wins, c.failover.leaderless = 0, false
	}
	w.verdict, w.overdue, w.behindFrame, w.leaderless = DoorWell, false, false, false
	c.stop(&w.timer)
}

func (c *Core) checkDoor() {
	w := &c.watch
	if c.now.Sub(w.sweptAt) >= sweepEvery {
		w.sweptAt = c.now
		c.sweepForgotten()
	}
	appendsDue := c.window.movedAt.Add(c.overdueAfter())
	if c.calls.overdue == 0 && !w.inDoubt() && (c.window.inFlight == 0 || c.now < appendsDue) {
		c.resetWatch()
		if c.window.inFlight > 0 {
			c.set(&w.timer, appendsDue)
		}
		return
	}
	if !w.overdue {
		w.overdue, w.overdueSince = true, c.now
		c.probe()
	}
	next := c.now.Add(sweepEvery)
	reached := func(at clock.Instant) bool {
		if at > c.now {
			next = min(next, at)
		}
		return at <= c.now
	}

	slack := 3 * c.delay.is
	stuck := stuckAfter + slack
	if w.lease > 0 && !w.hurried && reached(w.expiresAt) && !c.overloaded() {
		slack, stuck = min(slack, max(w.lease/8-probeTimeout, 0)), stuckAfter
	}
	// Probes are packets too, and a door that is slow for want of CPU must not get more of them than appends.
	if !w.probing && reached(w.probedAt.Add(c.probeEvery(slack))) {
		c.probe()
	}
	silentAt := max(w.probedAt, w.heardAt).Add(probeTimeout + min(slack, 3*c.doorDelay()))
	unreachableAt := max(w.overdueSince.Add(-c.overdueAfter()), w.heardAt).Add(outageAfter)
	switch {
	case w.probing && (reached(silentAt) || reached(unreachableAt) && c.host.Unreachable()):
		w.verdict = DoorSilent
	case w.leaderless && w.probedAt.Sub(w.overdueSince) >= outageAfter-probeTimeout/2+slack,
		c.now.Sub(max(w.overdueSince, w.progressAt, w.ledAt)) >= stuck:
		w.verdict = DoorCutOff
	default:
		w.verdict = DoorWell
	}
	if c.doorHasFailed() {
		c.reviewPath()
	}
	c.compareSilence(reached, slack)
	c.set(&w.timer, next)
}

func (c *Core) probeEvery(slack time.Duration) time.Duration {
	switch {
	case c.failover.wins > 0, c.watch.unsound == 1 && c.path.open:
		return recheckAfter
	case c.overloaded():
		return probeEveryInOutage + slack
	case c.now.Sub(c.watch.overdueSince) > 2*outageAfter:
		return min(probeEveryInOutage+slack, longestDelay)
	}
	return min(probeTimeout+slack, longestDelay)
}

func (c *Core) overdueAfter() time.Duration { return overdueAfter + c.doorDelay() }

// callOverdueAfter does not let a client get used to late renewals, or it would never probe a door that has slowed little by little.
func (c *Core) callOverdueAfter(call *Call) time.Duration {
	if c.overloaded() && c.DoorIsSlow() {
		return call.wait + c.stretch(overdueAfter)
	} else if call.request.GetRenew() != nil {
		return min(c.overdueAfter(), overdueAfter+probeTimeout)
	}
	return call.wait + c.overdueAfter()
}

func (c *Core) probe() {
	if w := &c.watch; !w.probing {
		w.probing, w.probedAt = true, c.now
		c.host.SendProbe()
	}
}
