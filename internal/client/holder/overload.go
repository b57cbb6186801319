package holder

import (
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// An overloaded door looks like a failed one to all of its clients at once, and what a crowd does about that is more load. So a
// client in a crowd leaves the search to its datagrams, which are cheap and also keep its sessions. It does not dial early, and
// dials only once another door has shown itself quicker. See journal/draining-a-backlog.md.
const (
	// Answers that take overloadFrom show an overload.
	overloadFrom = 250 * time.Millisecond
	// A door that is not heard for longestSilence has failed in any case.
	longestSilence = 15 * time.Second
)

type overload struct {
	inCrowd       bool
	datagramsPass bool          // a path has been opened
	quickerAt     clock.Instant // when another door last answered a datagram promptly
}

// InCrowd says whether the client's door has so many that their handshakes could overload the others.
func (c *Core) InCrowd(is bool) { c.overload.inCrowd = is }

// reliesOnDatagrams forgives a path that has failed, unless its door was too prompt to be the cause.
func (c *Core) reliesOnDatagrams() bool {
	return c.overload.inCrowd && c.overload.datagramsPass && (c.path.opening.proven || !c.doorIsPrompt())
}

// overloaded reports whether such a client's appends queue, at a door that it still hears.
func (c *Core) overloaded() bool {
	return (c.delay.is >= overloadFrom || c.isPaced() && c.Door() == DoorWell) &&
		c.reliesOnDatagrams() && c.connected && c.now.Sub(c.watch.heardAt) < longestSilence
}

// SharesAnOverload reports whether other doors are likely to be as slow as the client's, so that it should dial none.
// Datagrams may have stopped passing, so a door that answers only probes is left in the end without their word,
// and in time for the lease if it answers those promptly.
func (c *Core) SharesAnOverload() bool {
	cutOff := c.Door() == DoorCutOff && (c.now.Sub(c.watch.progressAt) >= longestSilence || c.doorIsPrompt() && c.isExpiring())
	return c.overloaded() && !cutOff && c.now.Sub(c.overload.quickerAt) > longestSilence
}

// answeredElsewhere takes the answer to a datagram that went to another door than the connection's.
func (c *Core) answeredElsewhere(sentAt clock.Instant) {
	if quicker*c.now.Sub(sentAt) < overloadFrom {
		c.overload.quickerAt = c.now
	}
}

// doorIsPrompt reports whether the door answered its latest probe too quickly to be overloaded.
func (c *Core) doorIsPrompt() bool {
	return c.connected && c.Door() != DoorSilent && quicker*c.watch.trip < overloadFrom
}
