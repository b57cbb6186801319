package holder

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A copy of a renewal goes past the client's path and connection, as a datagram to one door after another. It needs only the pass, so
// no lease depends on a door that has the time to open a path. Without UDP, it takes a side connection to the same door. A copy is
// the same renewal, with the same number and time, so the rules of validity.go hold for it unchanged.

const (
	// From so many bytes in flight on, they can hold up a renewal on a slow link.
	leastFlight = 8 << 10
	// A side renewal follows after this share of the lease.
	sideShare = 6
)

// UseDatagrams gives the core a way to send a renewal to any door. send has the rules of a Host's methods, and try counts a
// session's copies since its last confirmation.
func (c *Core) UseDatagrams(send func(r *pb.RenewRequest, try int)) { c.sendDatagram = send }

// PassReplaced says that no datagram so far can be answered, and that the next ones can.
func (c *Core) PassReplaced() {
	for _, s := range c.sessions {
		if s.route.tries > 0 && s.validity.renewal.isSet() {
			c.set(&s.validity.renewal, c.now)
		}
	}
}

// UseSideRenewals gives the core a way to send a renewal on another connection to its door. send has the rules of a Host's methods.
func (c *Core) UseSideRenewals(send func(*pb.RenewRequest)) { c.sendSideRenewal = send }

func (s *Session) mayCopy() bool { return s.core.sendDatagram != nil && !s.isStranded() }

func (s *Session) sendCopy(r *pb.RenewRequest) {
	c := s.core
	copies := 1
	if c.doors.IsIgnored() { // one to a server, and one to a gateway
		copies = 2
	}
	for ; copies > 0 && s.mayCopy(); copies-- {
		c.sendDatagram(r, s.route.copies)
		s.route.copies++
	}
	// A side connection costs a handshake, so it is only for a renewal that has long been stuck behind the client's own traffic.
	lateAt := s.route.awaitedAt
	stuck := c.doors.Receiving() || c.outgoing() >= leastFlight && c.doors.ArrivedUpTo() < lateAt
	due := c.now >= max(lateAt, s.route.sideAt).Add(s.duration/sideShare-c.distance()/2)
	if stuck && due && c.sendSideRenewal != nil && c.connected && !c.doors.PathWorks() && !c.doors.Leaderless() && !s.isStranded() {
		s.route.sideAt = c.now
		c.sendSideRenewal(r)
	}
}

// EmptyRenewal returns one with the number 0, which the service refuses and which changes nothing. It is nil if no session is open.
func (c *Core) EmptyRenewal() *pb.RenewRequest {
	if len(c.sessions) == 0 || c.sessions[0].phase != open {
		return nil
	}
	return &pb.RenewRequest{Session: c.sessions[0].id}
}

// CopyAnswered takes an authenticated answer to a copy. The renewal itself is still awaited, since that judges the client's door.
func (c *Core) CopyAnswered(secret wire.Secret, number uint64, response *pb.Response) {
	s := c.bySecret[secret]
	if s == nil {
		return
	}
	i := slices.IndexFunc(s.validity.unanswered, func(r renewal) bool { return r.number == number })
	switch err := response.GetError(); {
	case i < 0:
	case err == nil:
		r := s.validity.unanswered[i]
		s.dropRenewals(func(other renewal) bool { return other.number <= number && other.call.way == noWay })
		c.doors.AnsweredElsewhere(r.sentAt)
		s.confirm(r, response.GetUpdate())
	case !asksToResend(err) && isFinal(err):
		s.end(err)
	}
}
