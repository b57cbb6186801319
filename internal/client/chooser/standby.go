package chooser

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Whenever the active door fails a probe, the standby is probed. The client fails over once the standby has won two such checks in
// a row. When the leader, the network or the client's own process is slow, the standby is no quicker, and so nobody moves.
const (
	// The standby wins if it has a leader, and answers so many times sooner than the active door.
	quicker = 4
	// Doors hear from the leader once in a beat, so for that long one may know what another does not.
	recheckAfter = wire.Beat
	// After so long a silence, any standby that answers wins, since a status and a vouch need no leader.
	abandonAfter = 10 * time.Second
)

type failover struct {
	probe func() // nil while there is no standby
	probes
	verdict Door
	// restUntil is when the standby may be probed again. After a slow answer an outage may just have ended, for both doors.
	restUntil     clock.Instant
	wins          int
	activeUnsound bool          // the active door's latest answer was bad, and came while there was this standby
	carryingAt    clock.Instant // when a large frame was last crossing the active connection
	// trying says that the host would rather use the standby, and passed that the standby has since passed a probe.
	trying, passed bool
}

// StandbyConnected says that a connection to another door is ready, and how long its handshake took. probe has the rules of a Host's methods.
func (c *Chooser) StandbyConnected(probe func(), took time.Duration) {
	c.failover = failover{probe: probe, restUntil: c.now.Add(min(took, ProbeTimeout)), carryingAt: c.failover.carryingAt}
	if c.watch.verdict == CutOff {
		c.probeStandby()
		c.probe() // its earlier answers cannot be compared with this standby's, and the next probe may be a long way off
	}
	if c.watch.overdue {
		c.watchBy(c.now)
	}
}

// StandbyDisconnected says that there is no standby any more.
func (c *Chooser) StandbyDisconnected() { c.failover = failover{carryingAt: c.failover.carryingAt} }

// Swap makes the standby the active connection, by a call of connect. If the client keeps the old one as the standby, probe is for that.
func (c *Chooser) Swap(probe, connect func()) {
	old, next := c.watch.probes, c.failover.probes
	connect()
	c.watch.probing, c.watch.probedAt = next.probing, next.probedAt
	if c.failover = (failover{probe: probe}); probe != nil {
		c.failover.probing, c.failover.probedAt = old.probing, old.probedAt
	}
}

// Standby says how the standby is doing, while the active door is not Well.
func (c *Chooser) Standby() Door { return c.failover.verdict }

// StandbyIsSilent reports whether the standby has left its latest probe unanswered for too long.
func (c *Chooser) StandbyIsSilent() bool {
	return c.failover.probing && (c.failover.verdict == Silent || c.now.Sub(c.failover.probedAt) > c.Stretch(stuckAfter/2))
}

// ShouldFailOver reports whether the standby has shown itself better than the active door.
func (c *Chooser) ShouldFailOver() bool { return c.failover.wins >= 2 }

// TryStandby probes the standby for a move by choice, which StandbyPassed then allows.
func (c *Chooser) TryStandby() {
	c.failover.trying = true
	c.probeStandby()
}

// StandbyPassed is for TryStandby.
func (c *Chooser) StandbyPassed() bool { return c.failover.passed }

// StandbyProbed takes the standby's answer to a probe.
func (c *Chooser) StandbyProbed(answer wire.Probed) {
	f, w := &c.failover, &c.watch
	if answer.Receiving || !f.probing {
		return
	}
	f.answered(answer, c.now)
	f.verdict = Well // until the next check, if the active door needs one
	f.passed = f.trying && isSound(answer) && f.trip < c.Stretch(ProbeTimeout)
	since, timeout := c.awaitedSince()
	waited := c.now.Sub(since)
	switch {
	case isSound(answer) && w.overdue && (f.activeUnsound || w.probing && waited >= max(timeout, quicker*f.trip)):
		f.wins++
	case w.overdue && w.probing && c.now.Sub(max(w.probedAt, w.heardAt)) >= max(abandonAfter, timeout, quicker*f.trip):
		f.wins = 2 // a standby with no leader may be replaced before its next check
	default:
		f.wins = 0
	}
	f.restUntil = c.now.Add(min(c.probeGap(f.trip), trickle))
	if w.overdue {
		c.checkConnection()
	}
}

func isSound(answer wire.Probed) bool { return answer.HasLeader && !answer.LeaderIsLate }

// compareAnswer takes the active door's answer to a probe.
func (c *Chooser) compareAnswer(answer wire.Probed) {
	f, w := &c.failover, &c.watch
	stuck := w.verdict == CutOff && w.ledAt != c.now
	if f.activeUnsound = !isSound(answer) || stuck; f.activeUnsound {
		w.unsound = min(w.unsound+1, 2)
		c.probeStandby()
	} else {
		w.unsound, f.wins = 0, 0
	}
}

// compareSilence is part of checkConnection, whose next run is no later than any time that it has yet to reach.
func (c *Chooser) compareSilence(h *horizon, slack time.Duration) {
	f := &c.failover
	since, timeout := c.awaitedSince()
	due := max(since.Add(timeout), f.restUntil)
	if f.wins == 0 { // or else its prompt answer pays for the next
		due = c.affordAt(due, f.probedAt, packetCost)
	}
	if f.probe != nil && !f.probing && c.watch.probing && h.reached(due) {
		c.probeStandby()
	}
	switch {
	case f.probing && h.reached(f.probedAt.Add(ProbeTimeout+slack)):
		f.verdict = Silent
	case f.leaderless:
		f.verdict = CutOff
	default:
		f.verdict = Well
	}
}

// awaitedSince returns from when the wait for the active door's probe counts, and how long it may take. One that is behind the client's
// own traffic cannot be compared with the idle standby's. Then only silence counts, beside the time that such traffic takes.
func (c *Chooser) awaitedSince() (since clock.Instant, timeout time.Duration) {
	w := &c.watch
	if c.host.Traffic().Appends < LargeFlight && c.failover.carryingAt < w.probedAt.Add(-c.overdueAfter()) {
		return w.probedAt, ProbeTimeout
	}
	since = max(w.probedAt, w.heardAt)
	return since, ProbeTimeout + 3*min(max(since.Sub(w.probedAt), w.trip), c.delay.is)
}

func (c *Chooser) probeStandby() {
	if f := &c.failover; f.probe != nil && !f.probing {
		f.probing, f.probedAt = true, c.now
		f.probe()
	}
}
