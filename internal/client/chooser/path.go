package chooser

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A path is probed while an answer on it is late. The door answers a probe by itself, and says which appends it holds and whether
// it has a leader. If the path is silent, the client asks both another door and its connection, and takes the first that answers.
const (
	// The first probe for an append follows this long after its answer was due. A queue adds up to ProbeTimeout.
	firstProbeAfter = 40 * time.Millisecond
	// In a crowd it waits for as long as the client's usual gap exceeds idleGap, or else an idle fleet's probes would be many times its work.
	idleGap, latestFirstProbe = time.Second, 600 * time.Millisecond
	// An unanswered probe is repeated after this long, and after three such times the path is silent. Both grow with the door's delay.
	reprobeAfter = 80 * time.Millisecond
	// A client in a crowd that has enough for one fault at most waits so many times as long as answers queue.
	thrift = 6
	// A timer that is so late shows that this process has not run, so a reply may lie unread.
	stalledFrom = 15 * time.Millisecond
	// A failure is a lost append or probe, while answers are otherwise prompt. It takes so many answers to make up for
	// one, and the connection takes over once the path owes for more than two. So it bears a few per cent of loss.
	failureDebt, mostDebt = 8, 5 * failureDebt / 2
)

type path struct {
	open   bool
	own    bool // it leads to the door of the present connection
	awaits bool // an answer
	// rerouted says that it was opened at another door because the connection's had failed.
	rerouted bool
	// These are the reasons to leave it. ended says that the connection to its door has, or that its host refuses datagrams.
	silent, asks, stuck, ended bool

	unanswered, debt uint8 // the first counts probes
	putOff           bool  // the next check has been

	trip   time.Duration // of its opening
	usedAt clock.Instant
	// servedAt is when the service last answered, or the wait began. movedAt leaves out answers that do not say which appends the door holds.
	servedAt, movedAt clock.Instant
	idleAt            clock.Instant // when the last wait ended
	probeAt           clock.Instant // when the next is due
	// probedAt is the time of the latest probe, and silentSince that of the first unanswered one.
	probedAt, silentSince clock.Instant
	// patience is the door's delay as the wait began. A stall of this process since then must not count once for each probe.
	patience time.Duration
}

func (p *path) works() bool { return p.open && !p.silent && !p.asks && !p.stuck && !p.ended }

// PathWorks reports whether a path is open, and there is no reason to leave it.
func (c *Chooser) PathWorks() bool { return c.path.works() }

// PathInDoubt reports whether probes go unanswered, so that more appends would only add to a queue, or be sent again.
func (c *Chooser) PathInDoubt() bool { return c.path.unanswered > 1 || c.path.silent }

// AwaitOnPath follows each append or call that goes on the path.
func (c *Chooser) AwaitOnPath(isAppend bool) {
	p := &c.path
	pause := c.firstProbePause()
	if !isAppend { // a renewal has time, and any other call is sent again
		pause = max(pause, c.thriftily(min(c.expiry.lease/10, time.Second)))
	}
	switch at := c.now.Add(pause); {
	case !p.awaits:
		if p.awaits, p.servedAt, p.movedAt, p.probeAt, p.patience = true, c.now, c.now, at, c.pathPatience(); !p.silent {
			p.unanswered = 0
		}
		if c.set(ofPath, at); !p.works() {
			c.reviewPath()
		}
	case at < p.probeAt && p.unanswered == 0 && p.probedAt < p.movedAt:
		p.probeAt = at
		c.set(ofPath, at)
	}
}

// pathDelay returns the parts of the delay that are distance and that are a queue. A path that has lately failed teaches no patience.
func (c *Chooser) pathDelay() (far, queued time.Duration) {
	if far = min(c.delay.distance, c.delay.is); c.path.debt > 0 && !c.IsThrifty() {
		return far, 0
	}
	return far, c.delay.is - far
}

func (c *Chooser) firstProbePause() time.Duration {
	far, queued := c.pathDelay()
	first := firstProbeAfter
	if c.inCrowd {
		first = min(max(c.delay.usualGap-idleGap, first), latestFirstProbe)
	}
	if c.IsThrifty() {
		return first + far + min(thrift*queued, c.trickle())
	}
	return first + far + min(2*queued, ProbeTimeout)
}

// pathTrip returns the distance to the door alone. Openings are slow while a fleet starts.
func (c *Chooser) pathTrip() time.Duration { return min(c.path.trip, c.delay.distance) }

// pathPatience returns how long the door may take to answer by itself.
func (c *Chooser) pathPatience() time.Duration {
	_, queued := c.pathDelay()
	if c.IsThrifty() {
		return c.pathTrip() + queued
	}
	return min(c.pathTrip()+queued, c.doorDelay())
}

// PathIsIdle says that nothing awaits an answer on the path.
func (c *Chooser) PathIsIdle() {
	if p := &c.path; p.awaits {
		p.awaits, p.putOff, p.idleAt = false, false, c.now
		c.set(ofPath, Never)
	}
}

// PathHeard follows each reply on the path, after the calls that say what was in it.
func (c *Chooser) PathHeard() {
	p := &c.path
	if c.opening.heardAt, c.opening.packetAt = c.now, c.now; p.unanswered > 0 && p.probedAt >= p.movedAt { // the door is there, so each probe waits as long as all before it
		p.probeAt = c.now.Add(min(max(c.now.Sub(p.movedAt), 2*firstProbeAfter)+firstProbeAfter, c.trickle()))
	}
	if p.asks && !c.inCrowd { // any answer at the end of an outage may be lost
		p.probeAt = min(p.probeAt, c.now.Add(ProbeTimeout))
	}
	if p.unanswered, p.silent, p.ended, p.patience = 0, false, false, c.pathPatience(); p.awaits {
		c.set(ofPath, min(p.probeAt, c.stuckAt()))
	}
	c.leavePathIfLossy()
}

// PathAnswered says that the service has answered an append or a call on the path. Nothing that was sent before `upTo` is in doubt any more.
func (c *Chooser) PathAnswered(upTo clock.Instant) {
	p := &c.path
	p.debt, p.asks, p.stuck, p.servedAt = max(p.debt, 1)-1, false, false, c.now
	if upTo > p.movedAt || upTo == c.now {
		p.movedAt, p.probeAt = upTo, upTo.Add(c.firstProbePause())
	}
}

// PathProbed takes the door's answer to a probe, which may be an earlier one than the latest.
func (c *Chooser) PathProbed(answer wire.Probed, latest bool) {
	p := &c.path
	if p.unanswered > 0 && latest {
		c.delay.probed(p.probedAt, c.now)
		c.noteProbed(answer, p.probedAt)
		c.noteFailures(p.unanswered - 1)
	} else if p.unanswered > 0 {
		c.delay.probed(p.silentSince, c.now)
	}
	if !answer.HasLeader {
		c.delay.outageAt = c.now
	}
	if answer.Receiving { // the leader's answers wait for a large entry
		p.servedAt, p.movedAt, p.probeAt = c.now, c.now, c.now.Add(trickle)
	}
	// Every door of an overloaded cluster misses beats of its leader.
	if p.asks = !isSound(answer) && (c.allowance.prompt || !c.inCrowd || c.now.Sub(p.servedAt) > c.Stretch(trickle)); p.asks {
		c.reviewPath()
	}
}

// PathLost says that the door lacks appends that were sent on the path. forGood says that one of them never passes.
// It reports whether that keeps happening, so that they had better take the connection.
func (c *Chooser) PathLost(forGood bool) (again bool) {
	if c.noteFailures(1); forGood {
		c.path.debt = mostDebt + failureDebt
	}
	c.leavePathIfLossy()
	return c.path.open && c.path.debt > failureDebt && c.ConnectionWorks()
}

// noteFailures lets off a crowded door whose answers are slow. That drops datagrams because it is full, and the connection would cost it more.
func (c *Chooser) noteFailures(n uint8) {
	if p := &c.path; c.allowance.prompt || !c.inCrowd {
		p.debt = min(p.debt+n*failureDebt, mostDebt+failureDebt)
	}
}

func (c *Chooser) checkPath(lateBy time.Duration) {
	p, h := &c.path, horizon{c.now, Never}
	if p.putOff = lateBy > stalledFrom && !p.putOff; p.putOff {
		c.set(ofPath, c.now.Add(min(2*lateBy, ProbeTimeout)))
		return
	}
	works, silentAt := p.works(), p.silentSince.Add(3*reprobeAfter+2*p.patience)
	if p.unanswered > 0 && !p.silent && h.reached(silentAt) {
		p.silent, p.probeAt = true, c.now.Add(c.trickle()/2)
	}
	p.stuck = p.stuck || h.reached(c.stuckAt())
	if h.reached(c.affordProbeAt(p.probeAt, p.probedAt)) {
		c.probePath()
		h.next = min(h.next, p.probeAt)
	}
	if works && !p.works() {
		c.reviewPath()
	}
	if c.askConnection(&h); p.awaits {
		c.set(ofPath, h.next)
	}
}

// affordProbeAt keeps enough for another door. Outside a crowd, only their own pauses space these probes: they cannot fill a door,
// and an outage must not leave a lost datagram waiting for the trickle.
func (c *Chooser) affordProbeAt(due, lastAt clock.Instant) clock.Instant {
	if !c.inCrowd {
		return due
	}
	return c.affordAt(due, max(lastAt, c.path.movedAt), packetCost+doorCost)
}

// stuckAt returns when a door that answers only probes counts as silent.
func (c *Chooser) stuckAt() clock.Instant { return c.path.servedAt.Add(stuckAfter + 3*c.delay.is) }

func (c *Chooser) probePath() {
	p, pause := &c.path, c.thriftily(reprobeAfter+c.path.patience*2/3)
	switch {
	case p.silent:
		pause = min(c.now.Sub(p.silentSince), c.trickle())
	case p.unanswered == 0:
		p.silentSince = c.now
	}
	p.unanswered, p.probedAt, p.probeAt = min(p.unanswered+1, 3), c.now, c.now.Add(pause)
	c.pay(packetCost)
	c.host.ProbePath()
}

// askConnection finds out whether a path's silence is its own, by a probe on the connection. A full door delays every answer, those
// on the connection too, and a bad path only its own. The path gets as long again as that probe took, since a pause may just have ended.
func (c *Chooser) askConnection(h *horizon) {
	p, w := &c.path, &c.watch
	if p.unanswered == 0 || !c.connected || c.Door() == Silent || c.IsThrifty() && (!p.silent || !c.allowance.prompt && !c.IsExpiring()) {
		return
	}
	prompt := w.trip < c.delay.distance+reprobeAfter || quicker*w.trip < c.now.Sub(p.silentSince)
	switch doubtAt := p.silentSince.Add(c.pathTrip() + reprobeAfter*time.Duration(2-min(p.debt/failureDebt, 1))); {
	case w.arrivedUpTo >= p.silentSince && prompt:
		if h.reached(w.arrivedUpTo.Add(max(2*w.trip, reprobeAfter/2))) && h.reached(doubtAt) {
			c.LeavePath()
		}
	case !w.probing && h.reached(c.affordProbeAt(max(doubtAt, w.probedAt.Add(ProbeTimeout)), w.probedAt)):
		c.probe()
		c.watchBy(c.now)
	}
}

func (c *Chooser) leavePathIfLossy() {
	if p := &c.path; p.open && p.debt > mostDebt && (!c.ConnectionFailed() || p.own && c.Door() != Silent) {
		c.LeavePath()
	}
}

// LeavePath has the connection take over, and datagrams tried again later.
func (c *Chooser) LeavePath() {
	c.backOff()
	c.opening.proven = false
	c.ReplacePath()
}
