package socket

import (
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A crowd is many connections that each send now and then. Reading them in rounds saves a wake-up for
// each packet. It would only slow down callers who send again as soon as they are answered, so those do not count.
const (
	quietFor    = 10 * time.Millisecond
	crowdPeriod = 8 * time.Millisecond
	// crowdFrom packets of connections that were quiet, in one period, make a crowd.
	crowdFrom = 16
)

type crowd struct {
	periodEnd, until clock.Instant
	packets          int
}

// WasQuiet takes a packet: it updates when its sender was last heard, and reports whether it counts toward a crowd.
func WasQuiet(heardAt *clock.Instant, now clock.Instant) bool {
	quiet := now.Sub(*heardAt) >= quietFor
	*heardAt = now
	return quiet
}

func (c *crowd) note(heardAt *clock.Instant, now clock.Instant) {
	if WasQuiet(heardAt, now) {
		c.add(1, now)
	}
}

func (c *crowd) add(packets int, now clock.Instant) {
	if now >= c.periodEnd {
		c.periodEnd, c.packets = now.Add(crowdPeriod), 0
	}
	if c.packets += packets; c.packets >= crowdFrom {
		c.until = c.periodEnd.Add(crowdPeriod)
	}
}

func (c *crowd) present(now clock.Instant) bool { return now < c.until }
