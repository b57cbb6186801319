package state

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// When nearly all of a large fleet falls silent at once, the network is the likelier culprit, and
// ending every session would only add a stampede to the outage. So service time stands still for a
// while. Not counting time is always safe: it can only make a takeover later.
const (
	graceFleet   = 100 // sessions, at least
	gracePercent = 90  // of which this many are overdue
	maxGrace     = 30 * time.Second
	// graceRefill is how many times slower grace comes back than it is spent.
	graceRefill = 10
	// graceHoldover keeps time still after the first workers return, while the rest reconnect.
	graceHoldover = 3 * time.Second
)

// serviceClock is service time: the sum of the leaders' ticks, less those that fell in a grace.
type serviceClock struct {
	now      time.Duration // only grows
	grace    time.Duration // what is left of it
	holdover time.Duration // above zero while the fleet is silent, and shortly after
	// gap is the last service time at which it may have fallen behind the leader's clock.
	gap time.Duration
}

func (c *serviceClock) tick(d time.Duration, silent bool) {
	if c.holdover = max(c.holdover-d, 0); silent {
		c.holdover = max(c.holdover, 1)
	}
	var spent time.Duration
	if c.holdover > 0 {
		spent = min(d, c.grace)
		c.grace -= spent
	} else {
		c.grace = min(c.grace+d/graceRefill, maxGrace)
	}
	if c.now += d - spent; spent > 0 || d == wire.TickCap {
		c.gap = c.now
	}
}

// tickClock applies a leader's tick.
func (m *Machine) tickClock(d time.Duration) {
	silent := m.fleetIsSilent()
	if m.clock.tick(d, silent); silent && !m.has(graceForReturns) {
		m.clock.holdover = graceHoldover
	}
}

// noteReturn precedes a renewal. New workers do not count, so a fleet that has started anew waits for no holdover.
func (m *Machine) noteReturn(s *session) {
	if s.overdue && m.fleetIsSilent() && m.has(graceForReturns) {
		m.clock.holdover = graceHoldover
	}
}

func (c *serviceClock) inGrace() bool { return c.holdover > 0 && c.grace > 0 }

func (ss *sessionTable) fleetIsSilent() bool {
	fleet := len(ss.bySecret)
	return fleet >= graceFleet && ss.overdue*100 >= fleet*gracePercent
}

// deadline returns the service time at which the session ends unless it is renewed.
//
// Every clock runs at between 1-ρ and 1+ρ times real time. The holder gives up T(1-ρ) on its own
// clock after it sent a renewal, which is at most T of real time. The service waits T(1+ρ) on its
// leaders' clocks after the renewal entered the log, which is at least T of real time and starts later.
//
// Waiting only that long would fail: the first tick after the renewal also reports time that passed
// before it, since the previous tick. That is at most one cap, and every later tick lies wholly after
// the renewal, hence the last term.
func (m *Machine) deadline(s *session) time.Duration {
	return s.renewed + time.Duration(s.lease.Milliseconds()*(million+m.drift)) + wire.TickCap
}

// holdMillis returns how long the holder may count from when it sent its request, and still stop before the deadline.
// That is T(1-ρ) just after a renewal, and less for a late or repeated one. uncounted is the most that later ticks
// can report of the time before the request was sent.
func (m *Machine) holdMillis(s *session, uncounted time.Duration) uint32 {
	realMillis := min(int64(max(m.deadline(s)-uncounted-m.clock.now, 0))/(million+m.drift), s.lease.Milliseconds())
	return uint32(realMillis * (million - m.drift) / million)
}
