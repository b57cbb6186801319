package chooser

import (
	"cmp"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pace"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// One estimate of how long answers take tells a door that is slow from one that is silent. Sessions and the sender read it too.
const (
	longestDelay = 4 * time.Second
	// Quicker answers wear the estimate down to a third in about this long.
	delayFades = 500 * time.Millisecond
	// The quickest answer is taken for the distance. That may grow by so much with each renewal, and with each new connection.
	creep, fartherDoor = 16 * time.Millisecond, 100 * time.Millisecond
)

// An estimate jumps up to any slower sample. Only quicker samples wear it down, and never time alone.
type estimate struct {
	is time.Duration
	at clock.Instant
}

func (e *estimate) add(took time.Duration, now clock.Instant) {
	passed := min(now.Sub(e.at), delayFades*3/4)
	faded := e.is - e.is*passed/delayFades
	e.is, e.at = min(max(took, faded), longestDelay), now
}

type delay struct {
	estimate
	// toDoor leaves out the time that probes have shown to be spent behind the door.
	toDoor estimate
	// The latest probe that was answered was sent at probedAt, and took probeTrip.
	probedAt  clock.Instant
	probeTrip time.Duration
	// idleAt is when the latest probe was sent whose answer could be timed, if that was prompt and told of a leader, or else 0.
	idleAt clock.Instant
	// starved says that a timer has been late since the last answer.
	starved bool
	// outageAt is when the door last said that it had no leader. A wait through an election says nothing of load.
	outageAt clock.Instant
	// slowedAt is the time of the latest ToldToSlow, or 0.
	slowedAt clock.Instant

	distance time.Duration
	measured bool
	// usualGap is the average time between the requests that a path could carry, or 0.
	usualGap time.Duration
}

// atLeast takes the time of only a part of an answer's way, which cannot show that the rest is quick.
func (d *delay) atLeast(took time.Duration, now clock.Instant) {
	if took > d.is {
		d.add(took, now)
	}
	if took > d.toDoor.is {
		d.toDoor.add(took, now)
	}
}

func (d *delay) noteUse(gap time.Duration) {
	gap = min(gap, longestDelay)
	d.usualGap = (3*cmp.Or(d.usualGap, gap) + gap) / 4
}

func (d *delay) probed(sentAt, now clock.Instant) {
	d.probedAt, d.probeTrip = sentAt, now.Sub(sentAt)
	d.atLeast(d.probeTrip, now)
}

func (c *Chooser) noteProbed(answer wire.Probed, sentAt clock.Instant) {
	if !isSound(answer) {
		c.ToldToSlow()
	}
	if c.delay.idleAt = 0; isSound(answer) && c.now.Sub(sentAt) < c.delay.distance+promptly {
		c.delay.idleAt = sentAt
	}
}

// SeesNoLoad reports whether the latest answers of the door and of the service were prompt. A long Delay is then only a guess.
func (c *Chooser) SeesNoLoad() bool {
	return c.delay.idleAt != 0 && c.allowance.prompt && !c.delay.starved
}

// IsIgnored reports whether a session is short of time, though its door has meanwhile shown no load. That door is stuck or
// packets are lost, so more tries help.
func (c *Chooser) IsIgnored() bool {
	return c.IsExpiring() && c.SeesNoLoad() && c.delay.idleAt >= c.expiry.since
}

// ToldToSlow says that a door has given a pause, has asked for fewer renewals, or misses its leader.
func (c *Chooser) ToldToSlow() { c.delay.slowedAt = c.now }

// KnowsWhyLate reports whether a door has said so within two lease times, or this process is short of CPU.
func (c *Chooser) KnowsWhyLate() bool {
	d := &c.delay
	return d.slowedAt != 0 && c.now.Sub(d.slowedAt) < 2*c.expiry.lease || d.starved
}

// Answered takes the service's answer to an append that was sent at that time.
func (c *Chooser) Answered(sentAt clock.Instant) {
	d, took := &c.delay, c.now.Sub(sentAt)
	if d.starved = false; took < d.distance || !d.measured {
		d.distance, d.measured = min(took, pace.Farthest), true
	}
	if c.earn(sentAt); sentAt < d.outageAt {
		return
	}
	if d.add(took, c.now); sentAt < d.probedAt {
		took = d.probeTrip
	}
	d.toDoor.add(took, c.now)
}

// Renewed is Answered for a renewal.
func (c *Chooser) Renewed(sentAt clock.Instant) {
	c.delay.distance = min(c.delay.distance+creep, pace.Farthest)
	c.Answered(sentAt)
}

// LateTimer takes a sign that this process is short of CPU. An answer then waits here both to be asked for and to be read.
func (c *Chooser) LateTimer(by time.Duration) {
	c.delay.atLeast(2*min(by, longestDelay), c.now)
	c.delay.starved = c.delay.starved || by >= promptly
}

// Queued says that the client pauses so long for a queue on its own way, or 0. Packets are then lost to load, and no other way
// or door would be better, so the pause counts as a slow answer.
func (c *Chooser) Queued(pause time.Duration) {
	if pause > 0 {
		c.delay.atLeast(2*pause, c.now)
		c.allowance.prompt = false
		c.pay(packetCost)
	}
}

// Delay returns how long answers have lately taken at most.
func (c *Chooser) Delay() time.Duration { return c.delay.is }

// Distance returns how long the quickest take.
func (c *Chooser) Distance() time.Duration { return c.delay.distance }

// Stretch returns a pause that also leaves time for a slow answer.
func (c *Chooser) Stretch(pause time.Duration) time.Duration { return pause + 2*c.delay.is }

// doorDelay is how long the door may take to answer by itself.
func (c *Chooser) doorDelay() time.Duration { return min(c.delay.is, c.delay.toDoor.is) }
