package chooser

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pace"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A connection is probed only while a request on it is overdue, and the door answers by itself. That tells a door that is paused or
// unreachable from one that waits for an election, which a client should sit out. This file judges the connection alone, which can
// cost a handshake, so its times grow with the delay of answers. standby.go compares it with the standby, which costs none.
const (
	// OverdueAfter is when a calm client probes its connection.
	OverdueAfter = 150 * time.Millisecond
	// ProbeTimeout is the time within which a probe should be answered. The next goes as long after it.
	ProbeTimeout = 200 * time.Millisecond
	// An election takes no longer than this. Nor does a machine that can be reached leave a packet unacknowledged for so long.
	outageAfter = 450 * time.Millisecond
	// A door is stuck if it claims a leader and yet answers nothing else for this long.
	stuckAfter = 4 * time.Second
	// LargeFlight is so many bytes on their way that a probe behind them is slow for that alone.
	LargeFlight = 64 << 10
	sweepEvery  = time.Second
)

// Door is what a Chooser makes of the door of a connection.
type Door uint8

// The host should look for another door while neither of its own is Well.
const (
	Well Door = iota
	Silent
	CutOff // or stuck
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
	verdict Door

	heardAt    clock.Instant // of anything on the connection
	progressAt clock.Instant // of any answer from the service behind it
	movedAt    clock.Instant // when an append was last answered, or the first was sent
	sweptAt    clock.Instant
	leftAt     clock.Instant // when the client last left a silent door

	probes
	overdue      bool
	overdueSince clock.Instant
	behindFrame  bool          // part of a frame has come since the unanswered probe was sent
	busyUntil    clock.Instant // see Receiving
	arrivedUpTo  clock.Instant // when the last probe that was answered was sent
	ledAt        clock.Instant // when the door last went from leaderless to having a leader
}

// Connected says that a new connection has replaced the last.
func (c *Chooser) Connected() {
	c.Disconnected()
	c.connected, c.watch.progressAt, c.delay.distance = true, c.now, min(c.delay.distance+fartherDoor, pace.Farthest)
	if p := &c.path; p.open {
		p.ended, c.opening.backoffUntil = false, min(c.opening.backoffUntil, c.now)
	}
	c.reviewPath()
}

// Disconnected says that the connection has ended.
func (c *Chooser) Disconnected() {
	if p := &c.path; c.connected {
		c.connected = false
		p.ended, p.own, p.rerouted = p.own && !p.rerouted, false, false
		c.reviewPath()
		c.leaveConnection()
	}
}

// Door says how the connection's door is doing.
func (c *Chooser) Door() Door { return c.watch.verdict }

// DoorMissesLeader reports whether the door answers, and has no leader or a late one.
func (c *Chooser) DoorMissesLeader() bool {
	return c.connected && c.watch.unsound > 0 || c.path.asks
}

// ConnectionFailed is enough to ask for a path elsewhere. That costs little, and a door whose own leader is late opens none.
func (c *Chooser) ConnectionFailed() bool {
	return !c.connected || c.Door() != Well || c.watch.unsound > 1
}

// ConnectionWorks is false if what goes on the connection would likely have to wait there until the client has dialled another door.
func (c *Chooser) ConnectionWorks() bool {
	p := &c.path
	return !c.ConnectionFailed() && (!p.rerouted || !c.watch.inDoubt()) && (!p.own || !c.PathInDoubt() && !p.asks)
}

// Leaderless reports whether the connection's door has said so, and no leader has answered since.
func (c *Chooser) Leaderless() bool { return c.watch.leaderless }

// ArrivedUpTo returns a time before which all that was sent on the connection has reached the door.
func (c *Chooser) ArrivedUpTo() clock.Instant { return c.watch.arrivedUpTo }

// ProbedAt returns when the connection was last probed.
func (c *Chooser) ProbedAt() clock.Instant { return c.watch.probedAt }

// BehindFrame reports whether answers wait behind a large frame that is still coming.
func (c *Chooser) BehindFrame() bool { return c.watch.behindFrame }

// ServedAt returns when the service behind the connection last answered anything.
func (c *Chooser) ServedAt() clock.Instant { return c.watch.progressAt }

// Probed takes the answer to a probe on the connection.
func (c *Chooser) Probed(answer wire.Probed) {
	w := &c.watch
	if answer.Receiving {
		if w.probing { // a slow link delivers in bursts, and a move would throw away all that has crossed it
			c.delay.atLeast(min(c.now.Sub(w.probedAt), ProbeTimeout), c.now)
		}
		c.carrying()
		return
	}
	if c.Heard(); w.probing {
		c.noteProbed(answer, w.probedAt)
		if w.arrivedUpTo = w.probedAt; !c.path.rerouted { // or else the end of a long pause would pass for an overload
			c.delay.probed(w.probedAt, c.now)
		}
	}
	if !answer.HasLeader {
		c.delay.outageAt, c.expiry.hurried = c.now, false
	} else if w.leaderless {
		w.ledAt = c.now
	}
	w.answered(answer, c.now)
	w.behindFrame = false
	if c.compareAnswer(answer); w.overdue {
		c.checkConnection()
	}
	if c.path.awaits && c.path.unanswered > 0 {
		c.set(ofPath, c.now)
	}
}

// Carrying says that part of a frame has come from the door. The answer to a probe waits behind that frame, so
// it is known to be slow before it comes. The client thus grows patient with the time that a move would throw away.
func (c *Chooser) Carrying() {
	if w := &c.watch; w.probing {
		w.behindFrame = true
		c.delay.atLeast(c.now.Sub(w.probedAt), c.now)
	}
	c.watch.busyUntil = c.now.Add(outageAfter)
	c.carrying()
}

// Receiving reports whether large frames are coming from the door, such as a reader's pages. Confirmations wait behind them.
func (c *Chooser) Receiving() bool { return c.now < c.watch.busyUntil }

// carrying takes a sign that part of a frame has crossed the connection, either way. On a slow link the delay of
// what waits behind it says nothing against the door.
func (c *Chooser) carrying() {
	c.watch.progressAt, c.failover.carryingAt = c.now, c.now
	c.Heard()
}

// Heard follows any frame on the connection.
func (c *Chooser) Heard() {
	w := &c.watch
	if w.heardAt = c.now; w.verdict != Well {
		c.watchBy(c.now)
	}
}

// Served follows an answer on the connection that has come from behind the door.
func (c *Chooser) Served() { c.watch.progressAt = c.now }

// AppendAnswered is Served for an append. fromLeader says that the door cannot have given that answer by itself.
func (c *Chooser) AppendAnswered(fromLeader bool) {
	w := &c.watch
	if w.movedAt, w.progressAt = c.now, c.now; fromLeader && w.unsound > 0 {
		c.Led()
	}
}

// Led takes an answer that the door must have had from a leader.
func (c *Chooser) Led() {
	w := &c.watch
	if w.leaderless, w.unsound = false, 0; w.verdict != Well {
		c.watchBy(c.now)
	}
}

// AwaitOnConnection follows an append that goes on the connection while no other awaits an answer there.
func (c *Chooser) AwaitOnConnection() {
	w, p := &c.watch, &c.path
	if w.movedAt = c.now; p.own && (p.awaits || p.idleAt == c.now) { // it has waited for the same door on the path
		w.movedAt = p.movedAt
	}
	c.watchBy(w.movedAt.Add(OverdueAfter))
}

// CallIsOverdue says that Traffic has one more overdue call.
func (c *Chooser) CallIsOverdue() { c.watchBy(c.now) }

// CallOverdueAfter returns how long a call on the connection may take. A client must not get used to late renewals, or it
// would never probe a door that has slowed little by little.
func (c *Chooser) CallOverdueAfter(isRenewal bool) time.Duration {
	if isRenewal {
		return min(c.overdueAfter(), OverdueAfter+ProbeTimeout)
	}
	return c.overdueAfter()
}

// ConnectionIsIdle spares a client whose appends are answered in time from any wake-up.
func (c *Chooser) ConnectionIsIdle() {
	if c.due[ofConnection] != Never && !c.watch.inDoubt() {
		c.resetWatch()
	}
}

// watchBy has the connection checked no later than at.
func (c *Chooser) watchBy(at clock.Instant) {
	if c.connected && at < c.due[ofConnection] {
		c.set(ofConnection, at)
	}
}

// leaveConnection makes the client more patient with the next door, if this one had a leader and yet answered nothing, or
// fell silent right after the last. The leader or the client's own link may be what is slow, and then it would go from door to door.
func (c *Chooser) leaveConnection() {
	w := &c.watch
	switch c.expiry.hurried = c.IsExpiring(); {
	case w.verdict == CutOff && !w.leaderless:
		c.expiry.hurried = true
		c.delay.atLeast(max(2*c.delay.is, stuckAfter/4), c.now)
	case w.verdict == Silent || w.probing && c.ShouldFailOver():
		if w.leftAt != 0 && c.now.Sub(w.leftAt) < c.Stretch(stuckAfter) {
			c.delay.atLeast(max(2*c.delay.is, ProbeTimeout/2), c.now)
		}
		w.leftAt = c.now
	}
	w.probes = probes{}
	c.resetWatch()
}

func (c *Chooser) resetWatch() {
	w := &c.watch
	if w.overdue {
		c.failover.wins, c.failover.leaderless = 0, false
	}
	if w.verdict != Well {
		c.reviewPath()
	}
	w.verdict, w.overdue, w.behindFrame, w.leaderless = Well, false, false, false
	c.set(ofConnection, Never)
}

func (c *Chooser) checkConnection() {
	w := &c.watch
	if c.now.Sub(w.sweptAt) >= sweepEvery {
		w.sweptAt = c.now
		c.host.Sweep()
	}
	t, appendsDue := c.host.Traffic(), w.movedAt.Add(c.overdueAfter())
	if t.OverdueCalls == 0 && !w.inDoubt() && (t.Appends == 0 || c.now < appendsDue) {
		if c.resetWatch(); t.Appends > 0 {
			c.set(ofConnection, appendsDue)
		}
		return
	}
	h, slack, stuck := horizon{c.now, c.now.Add(sweepEvery)}, 3*c.delay.is, stuckAfter+3*c.delay.is
	if !w.overdue {
		w.overdue, w.overdueSince = true, c.now
	}
	waitsSince := w.overdueSince
	if e := &c.expiry; e.at != 0 && !e.hurried && h.reached(e.at) && !c.searchesByDatagram() {
		slack, stuck, waitsSince = min(slack, max(e.lease/8-ProbeTimeout, 0)), stuckAfter, min(waitsSince, e.since)
	}
	if !w.probing && h.reached(c.nextProbeAt(slack)) {
		c.probe()
	}
	silentAt := max(w.probedAt, w.heardAt).Add(ProbeTimeout + min(slack, 3*c.connectionDelay()))
	unreachableAt := max(w.overdueSince.Add(-c.overdueAfter()), w.heardAt).Add(outageAfter)
	was := w.verdict
	switch {
	case w.probing && (h.reached(silentAt) || h.reached(unreachableAt) && c.host.Unreachable()):
		w.verdict = Silent
	case w.leaderless && w.probedAt.Sub(w.overdueSince) >= outageAfter-ProbeTimeout/2+slack,
		t.OverdueCalls+t.Appends > 0 && h.reached(max(waitsSince, w.progressAt, w.ledAt).Add(stuck)): // an idle connection shows no progress
		w.verdict = CutOff
	default:
		w.verdict = Well
	}
	if c.ConnectionFailed() || was != Well {
		c.reviewPath()
	}
	c.compareSilence(&h, slack)
	c.set(ofConnection, h.next)
}

func (c *Chooser) nextProbeAt(slack time.Duration) clock.Instant {
	w := &c.watch
	due := w.probedAt.Add(c.probeGap(slack))
	switch {
	case c.failover.wins > 0: // the standby's prompt answer pays for it
		return due
	case c.IsThrifty() && c.PathWorks() && c.host.Traffic() == (Traffic{}): // nothing waits for the verdict
		due = w.probedAt.Add(stuckAfter)
	case w.probedAt < w.overdueSince && w.unsound == 0:
		due = w.overdueSince
	}
	return c.affordAt(due, max(w.probedAt, w.overdueSince), packetCost)
}

// probeGap grows with the delay, since a door that is slow for want of CPU must not get more probes than appends.
func (c *Chooser) probeGap(slack time.Duration) time.Duration {
	switch {
	case c.failover.wins > 0, c.watch.unsound == 1 && c.path.open:
		return recheckAfter
	case c.now.Sub(c.watch.overdueSince) > 2*outageAfter:
		return min(trickle+slack, longestDelay)
	}
	return min(ProbeTimeout+slack, longestDelay)
}

// connectionDelay is doorDelay, except that a crowd or a large flight can make a prompt door slow at any moment. A handshake
// then adds to the load, so those allow it the whole delay of answers.
func (c *Chooser) connectionDelay() time.Duration {
	if t := c.host.Traffic(); c.inCrowd || t.Appends+t.Publishes >= LargeFlight {
		return c.delay.is
	}
	return c.doorDelay()
}

func (c *Chooser) overdueAfter() time.Duration { return OverdueAfter + c.connectionDelay() }

func (c *Chooser) probe() {
	if w := &c.watch; !w.probing {
		w.probing, w.probedAt = true, c.now
		c.pay(packetCost)
		c.host.Probe()
	}
}
