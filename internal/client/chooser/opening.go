package chooser

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A client asks for a path to its connection's door, and to another once it has a reason to leave. A door opens a path only
// while it has a leader, so its answer shows that it is the better one. Where UDP is blocked, nothing waits for a path.
const (
	// pathIdle is well short of the time after which a door forgets a path.
	pathIdle = datagram.PathLifetime / 2
	// Tries are this far apart, each at another door. In a crowd it is longer, since a late answer mostly means that all are asking.
	reopenAfter = 100 * time.Millisecond
	// After so many tries, datagrams may have stopped passing.
	quickTries = 3
	// A door whose path was left is not asked again for the first time, which doubles up to the second if that keeps happening.
	firstBackoff, longestBackoff = 2 * time.Second, time.Minute
)

type opening struct {
	allowed bool // the client has a pass
	// proven says that datagrams passed when they were last used, and failed that they once did and no longer do.
	proven, failed bool
	tries          int
	own            bool          // the latest try was at the connection's door
	paid           bool          // the allowance had enough for the first, which covers quickTries more
	heardAt        clock.Instant // of the latest datagram from any door, or of the first try
	packetAt       clock.Instant // likewise, but a search does not begin it anew
	triedAt        clock.Instant

	backoff      time.Duration
	backoffUntil clock.Instant
}

// AllowPaths says that the client can open paths from now on.
func (c *Chooser) AllowPaths() {
	if !c.opening.allowed {
		c.opening.allowed, c.path.usedAt = true, c.now
		c.reviewPath()
	}
}

// UsePath notes something that a path could carry, and reports whether one is open.
func (c *Chooser) UsePath() bool {
	p := &c.path
	if c.now.Sub(p.usedAt) > pathIdle && p.open && !p.awaits {
		c.ReplacePath()
	}
	c.delay.noteUse(c.now.Sub(p.usedAt))
	if p.usedAt = c.now; !p.open && c.due[ofOpening] == Never {
		c.reviewPath()
	}
	return p.open
}

// ReplacePath closes the path, and has another opened.
func (c *Chooser) ReplacePath() {
	if p := &c.path; p.open {
		c.PathIsIdle()
		*p = path{usedAt: p.usedAt, debt: p.debt}
		c.opening.failed = !c.opening.proven
		c.host.ClosePath()
	}
	c.reviewPath()
}

// reviewPath follows whatever may call for another path. It acts through a check, since a connection that has
// just ended may be replaced in the same moment.
func (c *Chooser) reviewPath() {
	if c.opening.allowed {
		c.set(ofOpening, c.now)
	}
}

// wantsPath says whether the client should ask for a path, and whether that is at the connection's door.
func (c *Chooser) wantsPath() (wants, own bool) {
	p, well := &c.path, !c.ConnectionFailed()
	switch {
	case !p.awaits && c.now.Sub(p.usedAt) > pathIdle:
		return false, false
	case !p.open:
		return true, well
	case !p.works(): // a crowd leaves a door one by one, each client with its next append or renewal
		return p.awaits || !c.inCrowd || c.connected && !well, false
	case p.own:
		return !well, false
	}
	return well, true
}

func (c *Chooser) checkOpening() {
	p, o := &c.path, &c.opening
	wants, own := c.wantsPath()
	if !wants || own != o.own && o.proven {
		o.tries = 0
	}
	if o.own = own; !wants {
		return
	}
	// Only the search for another door answers a delay. Any other try saves the door work, and merely comes ever less often.
	searches, due := o.proven && !own, c.now
	gap := reopenAfter + 2*c.delay.distance
	if c.inCrowd {
		gap = max(gap, min(c.thriftily(2*reopenAfter), c.trickle()))
	}
	switch {
	case !searches && o.tries > 0:
		due = o.triedAt.Add(min(c.Stretch(gap)<<min(o.tries-1, 16), longestBackoff))
	case searches && o.tries > 0 && o.tries <= quickTries && o.paid:
		due = o.triedAt.Add(gap * time.Duration(o.tries))
	case searches && o.tries > 0:
		due = c.affordAt(o.triedAt.Add(gap), o.triedAt, doorCost+oneFault) // its own door may be the first to recover
	case searches && p.open && !p.ended:
		due = c.affordAt(due, max(o.triedAt, p.movedAt), doorCost)
	}
	if !searches {
		due = max(due, o.backoffUntil)
	}
	if c.now >= due {
		if searches && (o.tries == 0 || o.tries > quickTries || !o.paid) {
			o.paid = c.canPay(doorCost)
			c.pay(doorCost)
		} else if !searches && !p.open && o.tries > quickTries {
			o.proven = false
		}
		if o.tries == 0 {
			o.heardAt = c.now
		}
		c.host.OpenPath(own, o.tries)
		o.tries, o.triedAt, due = o.tries+1, c.now, c.now.Add(gap)
	}
	c.set(ofOpening, due)
}

func (c *Chooser) backOff() {
	o := &c.opening
	if c.now.Sub(o.backoffUntil) > longestBackoff {
		o.backoff = 0
	}
	o.backoff = min(max(2*o.backoff, firstBackoff), longestBackoff)
	if o.backoffUntil = c.now.Add(c.jitter(o.backoff)); c.inCrowd { // all of them have left at once
		o.backoffUntil = o.backoffUntil.Add(time.Duration(c.rand.Int64N(int64(2 * o.backoff))))
	}
}

// Refused takes the word of a door's host that nothing listens there: on the path, or else where one was last asked for.
// That has cost no door anything, so the next is asked at once.
func (c *Chooser) Refused(onPath bool) {
	if o := &c.opening; onPath {
		c.path.ended = c.path.open
	} else if o.proven && !o.own && o.tries <= quickTries {
		o.triedAt = 0
	}
	c.reviewPath()
}

// TakesPath reports whether a path that took so long to open should replace the present one. A door that has recovered
// meanwhile is not left, and one that was left must be prompt again.
func (c *Chooser) TakesPath(own bool, took time.Duration) bool {
	wants, wantsOwn := c.wantsPath()
	if wantsOwn && (c.opening.failed || c.path.rerouted) {
		return wants && own && took < c.Stretch(ProbeTimeout)
	}
	return wants && (own || !wantsOwn || !c.path.open)
}

// PathOpened says that a new path has replaced the last, and whether it leads to the connection's door.
func (c *Chooser) PathOpened(own bool) {
	p, o := &c.path, &c.opening
	rerouted := c.connected && !o.own
	if p.stuck { // all doors may be as slow, so the next gets longer
		c.delay.atLeast(max(2*c.delay.is, stuckAfter/4), c.now)
	}
	if rerouted && !own { // the connection's door may be only as slow as this one, though this one datagram may have been held up
		c.delay.atLeast(min(c.now.Sub(o.triedAt), 2*ProbeTimeout), c.now)
		c.earn(o.triedAt)
	}
	if rerouted { // the connection is used again only once it shows that its door is well
		if c.backOff(); o.paid {
			c.probe()
			c.watchBy(c.now)
		}
	}
	// The trouble may be the client's own network, so after a failed path only answers pay the debt.
	debt := min(p.debt, mostDebt)
	if p.open {
		debt = 0
	}
	c.PathIsIdle()
	*p = path{open: true, own: own, rerouted: rerouted, usedAt: p.usedAt, debt: debt, trip: c.now.Sub(o.triedAt)}
	o.tries, o.proven, o.failed, o.packetAt = 0, true, false, c.now
	c.reviewPath()
}

// PathIsOwn says that the new connection leads to the door at which the path is open.
func (c *Chooser) PathIsOwn() { c.path.own = c.path.open }

// DatagramsPass reports whether they did when they were last used, so that the client can change doors with no connection.
func (c *Chooser) DatagramsPass() bool { return c.opening.proven }

// DatagramsFailed reports whether a path was given up for the connection, and no other has opened since.
func (c *Chooser) DatagramsFailed() bool { return c.opening.failed }

// PathsSuffice reports whether the client has a sound path, or is likely to have one soon.
func (c *Chooser) PathsSuffice() bool {
	p, o := &c.path, &c.opening
	found := o.tries <= quickTries || c.inCrowd && c.now.Sub(o.heardAt) < c.Stretch(stuckAfter)
	if (!c.connected || c.Door() == Silent) && o.packetAt < o.heardAt { // no door has answered this search, and perhaps only the last one took datagrams
		found = found && c.now.Sub(o.heardAt) < c.Stretch(3*trickle/2)
	}
	if p.open && !p.silent && !p.ended { // datagrams may still reach only doors that are of no use
		found = o.tries <= 2*quickTries || !c.IsExpiring() || c.delay.is >= trickle
	}
	return o.proven && found && !c.hearsNoDatagram() && c.Expiring() == 0 && (p.debt <= mostDebt || p.silent)
}

// hearsNoDatagram reports whether a session is short of time, and no door has sent anything since about its renewal was due. UDP may
// be blocked, and a search that is paid from the allowance would find that out only after the lease has ended.
func (c *Chooser) hearsNoDatagram() bool {
	e := &c.expiry
	return e.at != 0 && c.now >= e.at.Add(min(2*c.delay.is, e.lease/5)) && c.opening.packetAt < e.at.Add(-e.lease/4)
}

// HasLeftConnection reports whether the path has moved away from a door that has failed. The host should then take any other connection.
func (c *Chooser) HasLeftConnection() bool {
	return c.connected && c.path.rerouted && c.path.works() && c.ConnectionFailed()
}
