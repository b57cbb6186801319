package holder

import "time"

// A renewal costs both ends a third as much in a datagram as on a connection that is otherwise idle. So while a client's
// appends go well on a path, most renewals of its one session go beside them. Some still go on the connection, which keeps
// that open and watched. Between those, a worker that has lost it can still be dealt shards, so only a crowd makes this saving.
// See journal/ten-milliseconds.md.
const (
	// connectionEvery is well short of the time after which a firewall forgets a connection.
	connectionEvery = 15 * time.Second
	// Once a renewal has been late, all take the connection for so long.
	afterLateRenewal = 30 * time.Second
)

// renewsOnPath also holds while the path has taken the place of a connection that is gone or late.
func (s *Session) renewsOnPath(late bool) bool {
	c, b := s.core, &s.validity.bypass
	calm := !late && c.overload.inCrowd && c.path.open && c.path.own && c.Door() == DoorWell && c.now.Sub(c.path.usedAt) < s.duration && c.now.Sub(b.lateAt) > afterLateRenewal
	rerouted := c.Rerouted() && c.doubtsDoor() && !c.path.loss.silent()
	return (calm && c.now.Sub(b.boundAt) < connectionEvery || rerouted) && len(c.bySecret) == 1 && len(b.copied) == 0 && s.mayBypass()
}
