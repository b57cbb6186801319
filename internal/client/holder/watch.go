package holder

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A door is probed only while a request is overdue, and answers by itself. That tells a door that
// is paused or unreachable from one that waits for an election, which a client should sit out.
// These times are for a calm service. All but unreachableAfter grow with the delay, as far as haste.go lets them.
const (
	overdueAfter = 150 * time.Millisecond
	probeEvery   = 200 * time.Millisecond
	// A door is silent if a probe goes unanswered for this long.
	silentAfter = 200 * time.Millisecond
	// The kernel of an overloaded door still acknowledges packets. One that does not is unreachable, and the client
	// leaves it sooner.
	unreachableAfter = 450 * time.Millisecond
	// A door is cut off if it still has no leader this long after a request became overdue.
	cutOffAfter = 450 * time.Millisecond
	// It is also if it claims a leader and yet answers nothing for this long.
	stuckAfter = 4 * time.Second
	// Probes slow down to this once a wait is no ordinary election.
	probeEveryInOutage = 800 * time.Millisecond
)

// Door is what a Core makes of its door.
type Door uint8

// The host should look for another door while this one is not DoorWell.
const (
	DoorWell Door = iota
	DoorSilent
	DoorCutOff
)

type watch struct {
	timer   timer
	verdict Door
	turn    time.Duration // how much longer than the first of its door's clients this one bears with silence

	heardAt    clock.Instant // of anything from the door
	progressAt clock.Instant // of any answer from the service behind it
	sweptAt    clock.Instant
	leftAt     clock.Instant // when the client last left a silent door

	overdue      bool
	overdueSince clock.Instant
	probing      bool // a probe is unanswered
	behindFrame  bool // and part of a frame has come since it was sent
	probedAt     clock.Instant
	arrivedUpTo  clock.Instant // when the last probe that was answered was sent
	leaderless   bool          // a probe was told so, and no leader has answered since
	ledAt        clock.Instant // when the door last went from leaderless to having a leader
}

// Door says how the door is doing.
func (c *Core) Door() Door { return c.watch.verdict }

// Crowd takes the time over which the door's clients are to leave it if it falls silent, and draws this one's turn.
func (c *Core) Crowd(spread time.Duration) {
	if c.watch.turn = 0; spread > 0 {
		c.watch.turn = time.Duration(c.rand.Int64N(int64(spread)))
	}
}

// Probed takes the answer to a probe from a door that holds none of this connection's appends.
func (c *Core) Probed(hasLeader bool) { c.probed(wire.Probed{HasLeader: hasLeader}) }

func (c *Core) probed(answer wire.Probed) {
	if answer.Receiving {
		if answer.HasLeader {
			c.window.storingAt = c.now
		}
		c.carrying()
		return
	}
	c.heard()
	w, hasLeader := &c.watch, answer.HasLeader
	if !answer.HoldsAppends {
		for _, f := range c.window.flows {
			f.passedUpTo = max(f.passedUpTo, w.probedAt)
		}
	}
	if w.probing {
		w.arrivedUpTo = w.probedAt
		c.delay.atLeast(c.now.Sub(w.probedAt), c.now)
	}
	if !hasLeader {
		c.delay.outageAt, c.haste.moved = c.now, false
	}
	if w.leaderless && hasLeader {
		w.ledAt = c.now
	}
	w.probing, w.behindFrame, w.leaderless = false, false, !hasLeader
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
	c.carrying()
}

// carrying takes a sign that part of a frame has crossed the connection, either way. On a slow link the delay of
// what waits behind it says nothing against the door.
func (c *Core) carrying() {
	c.watch.progressAt = c.now
	c.heard()
}

func (c *Core) heard() {
	w := &c.watch
	w.heardAt = c.now
	if w.verdict != DoorWell {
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
	switch w := &c.watch; {
	case w.verdict == DoorCutOff && !w.leaderless:
		c.delay.atLeast(max(2*c.delay.is, stuckAfter/4), c.now)
	case w.verdict == DoorSilent:
		if w.leftAt != 0 && c.now.Sub(w.leftAt) < c.stretch(stuckAfter) {
			c.delay.atLeast(max(2*c.delay.is, silentAfter/2), c.now)
		}
		w.leftAt = c.now
	}
	c.resetWatch()
}

func (c *Core) resetWatch() {
	w := &c.watch
	w.verdict, w.overdue, w.probing, w.behindFrame, w.leaderless = DoorWell, false, false, false, false
	c.stop(&w.timer)
}

// unwatchIfIdle spares a client whose appends are answered in time from any wake-up.
func (c *Core) unwatchIfIdle() {
	if c.window.inFlight == 0 && c.calls.overdue == 0 && !c.haste.hurries() {
		c.resetWatch()
	}
}

func (c *Core) checkDoor() {
	w := &c.watch
	if c.now.Sub(w.sweptAt) >= sweepEvery {
		w.sweptAt = c.now
		c.sweepForgotten()
	}
	appendsDue := c.window.movedAt.Add(c.overdueAfter())
	if c.calls.overdue == 0 && !c.haste.hurries() && (c.window.inFlight == 0 || c.now < appendsDue) {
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
	slack, turn := c.patience()
	every, stuck := probeEvery, stuckAfter+slack
	if c.haste.hurries() {
		stuck = stuckAfter
	}
	if c.now.Sub(w.overdueSince) > 2*cutOffAfter {
		every = probeEveryInOutage
	}
	// Probes are packets too, and a door that is slow for want of CPU must not get more of them than appends.
	every = min(every+slack, longestDelay)
	if !w.probing && c.now.Sub(w.probedAt) >= every {
		c.probe()
	}

	silentAt := max(w.probedAt, w.heardAt).Add(silentAfter + slack + turn)
	unreachableAt := max(w.overdueSince.Add(-c.overdueAfter()), w.heardAt).Add(unreachableAfter)
	switch {
	case w.probing && (c.now >= silentAt || c.now >= unreachableAt && c.host.Unreachable()):
		w.verdict = DoorSilent
	case w.leaderless && w.probedAt.Sub(w.overdueSince) >= cutOffAfter-probeEvery/2+slack,
		c.now.Sub(max(w.overdueSince, w.progressAt, w.ledAt)) >= stuck:
		w.verdict = DoorCutOff
	default:
		w.verdict = DoorWell
	}
	if w.verdict != DoorWell {
		c.reviewPath()
	}
	switch {
	case !w.probing:
		c.set(&w.timer, w.probedAt.Add(every))
	case c.now < min(silentAt, unreachableAt):
		c.set(&w.timer, min(silentAt, unreachableAt))
	case c.now < silentAt:
		c.set(&w.timer, min(silentAt, c.now.Add(unreachableAfter)))
	default:
		c.set(&w.timer, c.now.Add(sweepEvery))
	}
}

func (c *Core) overdueAfter() time.Duration { return overdueAfter + c.delay.is }

func (c *Core) probe() {
	c.watch.probing, c.watch.probedAt = true, c.now
	c.host.SendProbe()
}
