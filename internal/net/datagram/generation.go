package datagram

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/driftproof/driftproof/internal/pb"
)

// A node that has been revoked knows the secrets of its time. So each revocation begins a higher generation of them, and a door
// forgets the earlier ones at once. exchange.go has how clients get new passes. See journal/spare-passes.md.

// NewSecretOf returns a secret of a generation, which stands before it in decimal. Those of NewSecret are of generation 0.
func NewSecretOf(generation uint64) []byte { return fmt.Appendf(nil, "%d:%s", generation, NewSecret()) }

// GenerationOf returns a secret's generation.
func GenerationOf(secret []byte) (generation uint64) {
	if number, _, found := bytes.Cut(secret, []byte(":")); found {
		generation, _ = strconv.ParseUint(string(number), 10, 64) // a damaged secret opens no pass anyway
	}
	return generation
}

// generation returns the low half of its secret's.
func (t Ticket) generation() uint32 { return le.Uint32(t[16:]) }

// Takes reports whether the door still has the secret behind a pass.
func (i *Issuer) Takes(t Ticket) bool {
	_, known := i.find(t.Secret())
	return known
}

// DropOutdated forgets the client's passes if a new one with a permit is of another generation, and reports whether it was.
func (s *Sender) DropOutdated(given *pb.Pass) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if ticket := given.GetTicket(); s.permitted == nil || len(given.GetPermit()) == 0 || len(ticket) != ticketSize ||
		s.permitted.ticket.generation() == Ticket(ticket).generation() {
		return false
	}
	s.pass, s.previous, s.permitted = nil, nil, nil
	return true
}
