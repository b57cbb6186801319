package holder

import (
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// When answers keep coming late, the client's door may be slow, or else the whole service or the client's own process.
// Datagrams tell these apart, since they go through other doors.
const (
	// An answer or a timer is late if it takes over lateAfter. Lateness lasts if it shows twice, at least lateAfter and
	// at most lateFor apart. A pause or an outage ends with only one burst of it.
	lateAfter, lateFor = time.Second, 15 * time.Second
	// A datagram is quick if it is confirmed within quickWithin.
	quickWithin = lateAfter / 4
)

type lateness struct {
	seenAt       clock.Instant // when the latest burst began
	lastingUntil clock.Instant
	// datagramsPass says that one has ever been answered, and quickAt when the latest quick one was.
	datagramsPass bool
	quickAt       clock.Instant
}

func (l *lateness) note(took time.Duration, now clock.Instant) {
	since := now.Sub(l.seenAt)
	if took <= lateAfter || since < lateAfter {
		return
	}
	if l.seenAt != 0 && since <= lateFor {
		l.lastingUntil = now.Add(lateFor)
	}
	l.seenAt = now
}

// Overloaded reports whether answers are late through every door, though the client's own is still heard from. A search for another
// would then only add handshakes to the load, and if the door does fail, datagrams keep the sessions until this ends.
func (c *Core) Overloaded() bool {
	l := &c.delay.late
	return c.connected && c.now < l.lastingUntil && l.datagramsPass && c.now.Sub(c.watch.heardAt) < lateFor && !c.DoorIsLate() &&
		(l.quickAt == 0 || c.now.Sub(l.quickAt) >= lateFor/3)
}
