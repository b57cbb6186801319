package holder

import (
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The leader cannot see a door that is slow only towards a client. So while the connection confirms renewals late, one is now
// and then also sent at once as a datagram, through another door. If that wins racesToLose such races in a row, the door is late.
// When all doors are slow none wins, and so nobody moves.
const (
	scoutEvery  = 30 * time.Second
	racesToLose = 3
)

type scout struct {
	wanted bool // the connection's latest confirmation was late
	dueAt  clock.Instant
	// quickFor is when the latest renewal was sent that a datagram confirmed quickly.
	quickFor clock.Instant
	lost     int
}

// DoorIsLate reports whether another door has shown that it answers this client much sooner than the present one.
func (c *Core) DoorIsLate() bool { return c.scout.lost >= racesToLose }

// scoutWith follows each renewal that may be copied.
func (s *Session) scoutWith(request *pb.RenewRequest) {
	c, o := s.core, &s.core.scout
	switch {
	case !o.wanted || !c.connected || c.DoorIsLate():
	case o.lost > 0:
		c.calls.sendDatagram(request, 0) // to the door that answered last
	case c.now >= o.dueAt:
		o.dueAt = c.now.Add(c.jitter(scoutEvery))
		c.calls.sendDatagram(request, 1)
	}
}

// endRace takes the connection's confirmation of a renewal. One that waited for a leader, or behind the client's own appends,
// says nothing of the door.
func (s *Session) endRace(r renewal) {
	c, o := s.core, &s.core.scout
	o.wanted = c.now.Sub(r.sentAt) > lateAfter && r.sentAt >= c.delay.outageAt && c.window.inFlight < largeFlight
	switch {
	case o.wanted && r.sentAt <= o.quickFor:
		o.lost++
	case !o.wanted || !c.DoorIsLate():
		o.lost = 0
	}
}
