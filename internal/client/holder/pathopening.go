package holder

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A client asks for a path to its connection's door, and to another while that one is in doubt. Meanwhile its
// appends go as before, so where UDP is blocked none of them waits for it.
const (
	// pathIdle is well short of the time after which a door forgets a path.
	pathIdle = datagram.PathLifetime / 2
	// The first tries are firstReopen or four delays apart, since each may go to another door. Later ones double that.
	quickTries                 = 3
	firstReopen, longestReopen = 100 * time.Millisecond, time.Minute
	// A path that has failed is not asked for again for this long, which doubles if they keep failing.
	firstPathBackoff = 2 * time.Second
	// In a crowd, a late answer mostly means that all are asking. So each try waits this much longer than the last, and
	// the return to a door is spread over the second time.
	crowdReopen, crowdReturnsOver = 400 * time.Millisecond, 4 * time.Second
)

type pathOpening struct {
	timer timer
	// proven says that the latest path has not failed, though it may have been closed for want of use.
	proven  bool
	tries   int
	own     bool // the latest try was at the connection's door
	triedAt clock.Instant

	backoff      time.Duration
	backoffUntil clock.Instant
}

// usePath notes an append that a path could carry, and reports whether one is open.
func (c *Core) usePath() bool {
	p := &c.path
	if c.now.Sub(p.usedAt) > pathIdle && p.inFlight == 0 {
		c.closePath()
	}
	if p.usedAt = c.now; !p.own && !p.opening.timer.isSet() {
		c.reviewPath()
	}
	return p.open
}

func (c *Core) wantsPath() bool {
	p := &c.path
	return p.host != nil && c.aborted == nil && (c.now.Sub(p.usedAt) <= pathIdle || p.inFlight != 0) && !c.prefersConnection()
}

// reviewPath follows whatever may call for another path. It acts through a timer, since a connection that has
// just ended may be replaced in the same moment.
func (c *Core) reviewPath() {
	if c.wantsPath() {
		c.set(&c.path.opening.timer, c.now)
	}
}

func (c *Core) tryOpening() {
	p, o := &c.path, &c.path.opening
	own := !c.doorHasFailed() && !c.hasLeftDoor() && (!p.own || !p.loss.silent())
	works := c.pathWorks()
	idle := !slices.ContainsFunc(c.window.flows, func(f *flow) bool { return f.pending > 0 })
	// A crowd leaves a door one by one, each client with its next append.
	if !c.wantsPath() || !own && idle && c.overload.inCrowd || works && (own && p.own || !own && p.rerouted) {
		o.own, o.tries = own, 0
		return
	}
	if own != o.own && c.overload.datagramsPass {
		if o.tries = 0; works && p.rerouted && c.overload.inCrowd { // all that have left a door see it come back at once
			o.backoffUntil = max(o.backoffUntil, c.now.Add(time.Duration(c.rand.Int64N(int64(crowdReturnsOver)))))
		}
	}
	o.own = own
	due, gap := o.backoffUntil, max(firstReopen, 4*c.delay.is)
	if c.overload.inCrowd {
		gap = max(gap, crowdReopen*time.Duration(min(o.tries, quickTries)))
	}
	if o.tries > 0 {
		due = max(due, o.triedAt.Add(min(gap<<min(max(o.tries-quickTries, 0), 16), longestReopen)))
	}
	if !own && c.overloaded() && c.Door() == DoorWell {
		until := c.now.Add(c.delay.is)
		if s := &p.loss; s.delay < overloadFrom {
			until = min(until, s.silentSince.Add(outageAfter+4*s.delay))
		}
		due = max(due, until)
	}
	if c.now >= due {
		o.proven = o.proven && (p.open || !c.doorTakesNoDatagrams())
		p.host.OpenPath(own, o.tries)
		o.tries, o.triedAt, due = o.tries+1, c.now, c.now.Add(firstReopen)
	}
	c.set(&o.timer, due)
}

// PathOpened says that a new path has replaced the last. Whatever that one left unanswered is sent again.
func (c *Core) PathOpened(own bool) {
	p, unanswered := &c.path, c.path.inFlight
	if c.overload.datagramsPass = true; !own && p.opening.tries == 1 {
		c.answeredElsewhere(p.opening.triedAt)
	}
	if p.open && !p.loss.silent() && !c.pathWorks() { // all doors may be as slow, so the next gets longer
		c.delay.atLeast(max(2*c.delay.is, firstProbeAfter), c.now)
	}
	p.open, p.own, p.limit, p.opening.tries, p.opening.proven = true, own, wire.LastWindowSlot, 0, true
	p.rerouted, p.loss.unanswered = !own, 0
	c.notePathTrip(p.opening.triedAt)
	// The trouble may be the client's own network, so only answers pay the debt, as long as the connection can take over.
	if p.loss.debt = min(p.loss.debt, mostDebt); !c.connected || c.Door() != DoorWell {
		p.loss.debt = 0
	}
	if !own && c.connected && c.doubtsDoor() && c.window.inFlight < largeFlight {
		c.rewindConnection()
	}
	c.sendAgain(unanswered)
	c.reviewPath()
}

// PathIsOwn says that the new connection leads to the door at which the path is open.
func (c *Core) PathIsOwn() { c.path.own = c.pathWorks() }

// ReplacePath has a new path opened in place of this one.
func (c *Core) ReplacePath() {
	c.closePath()
	c.sendAgain(c.path.inFlight)
	c.reviewPath()
}

// TakesPath reports whether a path that took so long to open should replace the present one. A door that was left must be prompt again,
// and one that has recovered meanwhile is not left.
func (c *Core) TakesPath(own bool, took time.Duration) bool {
	works := c.pathWorks()
	if own {
		return !works || !c.path.rerouted || took < c.stretch(probeTimeout)
	}
	return !works || c.doorHasFailed()
}

// doorTakesNoDatagrams reports whether the connection's door is well, and yet opens no path.
func (c *Core) doorTakesNoDatagrams() bool {
	return c.path.opening.own && c.path.opening.tries > quickTries && c.Door() == DoorWell
}

func (c *Core) failPath() {
	o := &c.path.opening
	if c.connected && !c.path.own && !c.path.rerouted { // it leads to a door that the client has left, so datagrams are not to blame
		c.path.loss.debt = 0
		c.ReplacePath()
		return
	}
	if c.now.Sub(o.backoffUntil) > longestReopen {
		o.backoff = 0
	}
	o.backoff = min(max(2*o.backoff, firstPathBackoff), longestReopen)
	o.backoffUntil, o.proven = c.now.Add(c.jitter(o.backoff)), false
	c.closePath()
	c.sendAgain(c.path.inFlight)
}

// closePath leaves it to the caller to send again what the path had.
func (c *Core) closePath() {
	if p := &c.path; p.open {
		p.open, p.own = false, false
		p.host.ClosePaths()
	}
}
