package holder

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// What is in flight takes far longer than flight.go allows if the link slows down at once, or if one append is large. So
// a renewal that is stuck behind the client's own appends or pages, and that no datagram has confirmed, takes a detour: a copy goes on
// another connection to the same door. As with a datagram, the rules of validity.go hold for it unchanged.

// The first detour follows after a fifth of the lease, and the next ones a tenth apart, or more as the renewal ages.
const firstDetourShare, detourShare = 5, 10

type detour struct {
	timer   timer
	request *pb.RenewRequest // the latest that went on the connection
}

// UseDetours gives the core a way to send a renewal on another connection to its door. send has the rules of a Host's methods.
func (c *Core) UseDetours(send func(*pb.RenewRequest)) { c.sendDetour = send }

// Detoured takes the answer to a detour. Refusals are left to the renewal on the main connection.
func (c *Core) Detoured(secret wire.Secret, number uint64, response *pb.Response) {
	s := c.bySecret[secret]
	if s == nil || response.GetUpdate() == nil {
		return
	}
	if i := slices.IndexFunc(s.validity.unanswered, func(r renewal) bool { return r.number == number }); i >= 0 {
		s.confirm(s.validity.unanswered[i], response.GetUpdate())
	}
}

// detourIfStuck follows each renewal that goes on the connection.
func (s *Session) detourIfStuck(request *pb.RenewRequest) {
	c, d := s.core, &s.validity.detour
	if d.request = request; c.sendDetour != nil && !d.timer.isSet() && c.mayHoldUpRenewals() {
		c.set(&d.timer, c.now.Add(c.jitter(s.duration/firstDetourShare)))
	}
}

func (c *Core) mayHoldUpRenewals() bool { return c.InFlight() >= leastFlight || c.Receiving() }

// sendDetour costs a handshake, so it leaves a renewal alone that is known to have reached the door, and whose way back is clear.
func (s *Session) sendDetour() {
	c, v := s.core, &s.validity
	i := slices.IndexFunc(v.unanswered, func(r renewal) bool { return r.number > v.heard })
	if i < 0 || !c.connected || !c.mayHoldUpRenewals() || c.watch.leaderless || c.watch.arrivedUpTo >= v.unanswered[i].sentAt && !c.Receiving() ||
		c.now.Sub(s.connectionWorkedAt()) >= s.longestBypass() {
		return
	}
	c.sendDetour(v.detour.request)
	c.set(&v.detour.timer, c.now.Add(c.jitter(max(s.duration/detourShare, c.now.Sub(v.unanswered[i].sentAt)/3))))
}
