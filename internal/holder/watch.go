package holder

import (
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/wire"
)

// A door is probed only while a request is overdue, and answers by itself. That tells a door that
// is paused or unreachable from one that waits for an election, which a client should sit out.
const (
	overdueAfter = 150 * time.Millisecond
	probeEvery   = 200 * time.Millisecond
	// A door is silent if a probe goes unanswered for this long, or for some times as long as
	// recent probes took, so that a saturated machine does not look like a dead one.
	silentAfter, silentAtMost = 200 * time.Millisecond, 4 * time.Second
	// A delay longer than this is a pause or a step of the clock, not strain.
	longestStrain       = time.Second
	forgetSlownessAfter = 10 * time.Second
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

	heardAt    clock.Instant // of anything from the door
	progressAt clock.Instant // of any answer from the service behind it
	sweptAt    clock.Instant

	overdue      bool
	overdueSince clock.Instant
	probing      bool // a probe is unanswered
	probedAt     clock.Instant
	leaderless   bool          // a probe was told so, and no leader has answered since
	ledAt        clock.Instant // when the door last went from leaderless to having a leader
	slowness     time.Duration // of recent probes, decaying

	strain     time.Duration // as it was at strainedAt; it fades from then
	strainedAt clock.Instant
}

// strain is the worst recent sign that machines are short of CPU: an append that was slow with no
// outage to explain it, or a timer of this process that ran late. A fleet that took slow doors for
// dead ones would add its probes, handshakes and resent appends to the load, and never recover.
func (c *Core) strain() time.Duration {
	w := &c.watch
	left := max(forgetSlownessAfter-c.now.Sub(w.strainedAt), 0)
	return time.Duration(float64(w.strain) * float64(left) / float64(forgetSlownessAfter))
}

func (c *Core) noteStrain(delay time.Duration) {
	if w := &c.watch; delay > silentAfter/8 && delay < longestStrain && delay > c.strain() {
		w.strain, w.strainedAt = delay, c.now
	}
}

// Door says how the door is doing.
func (c *Core) Door() Door { return c.watch.verdict }

// Probed takes the answer to a probe from a door that holds none of this connection's appends.
func (c *Core) Probed(hasLeader bool) { c.probed(wire.Probed{HasLeader: hasLeader}) }

func (c *Core) probed(answer wire.Probed) {
	c.heard()
	w, hasLeader := &c.watch, answer.HasLeader
	if !answer.HoldsAppends {
		c.window.passedUpTo = max(c.window.passedUpTo, w.probedAt)
	}
	if w.probing {
		w.slowness = max(c.now.Sub(w.probedAt), w.slowness/2)
	}
	if w.leaderless && hasLeader {
		w.ledAt = c.now
	}
	w.probing, w.leaderless = false, !hasLeader
	if w.overdue {
		c.checkDoor()
	}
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

func (c *Core) resetWatch() {
	w := &c.watch
	w.verdict, w.overdue, w.probing, w.leaderless = DoorWell, false, false, false
	c.stop(&w.timer)
}

// unwatchIfIdle spares a client whose appends are answered in time from any wake-up.
func (c *Core) unwatchIfIdle() {
	if c.window.inFlight == 0 && c.calls.overdue == 0 {
		c.resetWatch()
	}
}

func (c *Core) checkDoor() {
	w := &c.watch
	if c.now.Sub(w.sweptAt) >= sweepEvery {
		w.sweptAt = c.now
		c.sweepForgotten()
	}
	appendsDue := c.window.movedAt.Add(min(overdueAfter+max(c.strain(), c.queued()), longestStrain))
	if c.calls.overdue == 0 && (c.window.inFlight == 0 || c.now < appendsDue) {
		c.resetWatch()
		if c.window.inFlight > 0 {
			c.set(&w.timer, appendsDue)
		}
		return
	}
	if !w.overdue {
		if c.now.Sub(w.probedAt) > forgetSlownessAfter {
			w.slowness = 0
		}
		w.overdue, w.overdueSince = true, c.now
		c.probe()
	}
	waited, every := c.now.Sub(w.overdueSince), probeEvery
	if waited > 2*cutOffAfter {
		every = probeEveryInOutage
	}
	// Probes are packets too, and a door that is slow for want of CPU must not get more of them than appends.
	every = min(max(every, 4*w.slowness, 4*c.strain(), min(c.queued(), probeEveryInOutage)), silentAtMost)
	if !w.probing && c.now.Sub(w.probedAt) >= every {
		c.probe()
	}

	silentAt := max(w.probedAt, w.heardAt).Add(min(max(silentAfter+3*max(c.strain(), c.queued()), 4*w.slowness), silentAtMost))
	switch {
	case w.probing && c.now >= silentAt:
		w.verdict = DoorSilent
	case w.leaderless && w.probedAt.Sub(w.overdueSince) >= cutOffAfter-probeEvery/2,
		waited >= max(stuckAfter, min(2*c.queued(), 3*stuckAfter)) && c.now.Sub(max(w.progressAt, w.ledAt)) >= stuckAfter:
		w.verdict = DoorCutOff
	default:
		w.verdict = DoorWell
	}
	switch {
	case !w.probing:
		c.set(&w.timer, w.probedAt.Add(every))
	case c.now < silentAt:
		c.set(&w.timer, silentAt)
	default:
		c.set(&w.timer, c.now.Add(sweepEvery))
	}
}

func (c *Core) probe() {
	c.watch.probing, c.watch.probedAt = true, c.now
	c.host.SendProbe()
}
