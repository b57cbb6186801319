package holder

import (
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Every timeout after which a client does more (a probe, a move, another renewal, a datagram) grows with one
// estimate of how long answers take. So the slower things get, the less a client adds to the load.
const (
	longestDelay = 4 * time.Second
	// Quicker answers wear the estimate down to a third in about this long.
	delayFades = 500 * time.Millisecond
)

// An estimate jumps up to any slower sample. Only quicker samples wear it down, and never time alone.
type estimate struct {
	is time.Duration
	at clock.Instant
}

type delay struct {
	estimate
	// toDoor leaves out the time that probes have shown to be spent behind the door.
	toDoor estimate
	// The latest probe that was answered was sent at probedAt, and took probeTrip.
	probedAt  clock.Instant
	probeTrip time.Duration
	// outageAt is when the door last said that it had no leader. A wait through an election says nothing of load.
	outageAt clock.Instant
}

// answered takes an answer to what was sent at sentAt.
func (d *delay) answered(sentAt, now clock.Instant) {
	switch {
	case sentAt < d.outageAt:
	case sentAt < d.probedAt:
		d.add(now.Sub(sentAt), now)
		d.toDoor.add(d.probeTrip, now)
	default:
		d.sample(now.Sub(sentAt), now)
	}
}

// lateTimer takes a sign that this process is short of CPU. An answer then waits here both to be asked for and to be read.
func (d *delay) lateTimer(by time.Duration, now clock.Instant) {
	d.atLeast(2*min(by, longestDelay), now)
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

func (d *delay) sample(took time.Duration, now clock.Instant) {
	d.add(took, now)
	d.toDoor.add(took, now)
}

func (e *estimate) add(took time.Duration, now clock.Instant) {
	passed := min(now.Sub(e.at), delayFades*3/4)
	faded := e.is - e.is*passed/delayFades
	e.is, e.at = min(max(took, faded), longestDelay), now
}

// doorDelay is how long the door may take to answer by itself. A crowd or a large flight can make a prompt door slow at any
// moment, and a move then adds to the load, so those allow it the whole delay of answers.
func (c *Core) doorDelay() time.Duration {
	if c.overload.inCrowd || c.outgoing() >= largeFlight {
		return c.delay.is
	}
	return min(c.delay.is, c.delay.toDoor.is)
}

// AnswersAreLate reports whether they have lately taken over a second.
func (c *Core) AnswersAreLate() bool { return c.delay.is > time.Second }

// stretch returns a pause that also leaves time for a slow answer.
func (c *Core) stretch(pause time.Duration) time.Duration { return pause + 2*c.delay.is }
