package holder

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// What is in flight takes far longer than flight.go allows if the link slows down at once, or if one append is large. So
// a renewal that is stuck behind the client's own appends or pages, and that no datagram has confirmed, is also sent as a
// side renewal. That is a copy on another connection to the same door.
// As with a datagram, the rules of validity.go hold for it unchanged.

// The first side renewal follows after a fifth of the lease, and the next ones a tenth apart, or more as the renewal ages.
const firstSideRenewalShare, sideRenewalShare = 5, 10

type sideRenewal struct {
	timer   timer
	request *pb.RenewRequest // the latest that went on the connection
}

// UseSideRenewals gives the core a way to send a renewal on another connection to its door. send has the rules of a Host's methods.
func (c *Core) UseSideRenewals(send func(*pb.RenewRequest)) { c.sendSideRenewal = send }

// SideRenewalAnswered takes the answer to a side renewal. Refusals are left to the renewal on the main connection.
func (c *Core) SideRenewalAnswered(secret wire.Secret, number uint64, response *pb.Response) {
	s := c.bySecret[secret]
	if s == nil || response.GetUpdate() == nil {
		return
	}
	if i := slices.IndexFunc(s.validity.unanswered, func(r renewal) bool { return r.number == number }); i >= 0 {
		s.confirm(s.validity.unanswered[i], response.GetUpdate())
	}
}

// renewOnSideIfStuck follows each renewal that goes on the connection.
func (s *Session) renewOnSideIfStuck(request *pb.RenewRequest) {
	c, d := s.core, &s.validity.sideRenewal
	if d.request = request; c.sendSideRenewal != nil && !d.timer.isSet() && c.mayHoldUpRenewals() {
		c.set(&d.timer, c.now.Add(c.jitter(max(s.duration/firstSideRenewalShare-c.distance()/2, s.duration/sideRenewalShare))))
	}
}

func (c *Core) mayHoldUpRenewals() bool { return c.outgoing() >= leastFlight || c.Receiving() }

// sendSideRenewal costs a handshake, so it leaves a renewal alone that is known to have reached the door, and whose way back is clear.
func (s *Session) sendSideRenewal() {
	c, v := s.core, &s.validity
	i := slices.IndexFunc(v.unanswered, func(r renewal) bool { return r.number > v.heard })
	if i < 0 || !c.connected || !c.mayHoldUpRenewals() || c.watch.leaderless || c.watch.arrivedUpTo >= v.unanswered[i].sentAt && !c.Receiving() ||
		c.now.Sub(s.connectionWorkedAt()) >= s.longestBypass() {
		return
	}
	c.sendSideRenewal(v.sideRenewal.request)
	c.set(&v.sideRenewal.timer, c.now.Add(c.jitter(max(s.duration/sideRenewalShare, c.now.Sub(v.unanswered[i].sentAt)/3))))
}
