package datagram

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

// A node that has been barred knows the secrets of its time. So each bar begins a higher generation of them, and no pass of an
// earlier one leads to a pass of that. See journal/barred-certificates.md.

// OutdatedFor is how long a door still takes renewals with the passes of an earlier generation. Datagrams alone keep a session for as long.
const OutdatedFor = 2 * time.Minute

// OutdatedPathsFor is how long their paths stay open, so that most clients have a new pass by then. They open no new path.
const OutdatedPathsFor = 5 * time.Second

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

// Age lets time pass, and forgets the secrets that have been outdated for long enough.
func (i *Issuer) Age(by time.Duration) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.age += by
	i.ages.Add(uint32(by/time.Second), i.current.generation)
	i.secrets = slices.DeleteFunc(i.secrets, i.hasRunOut)
}

// LearnAges takes a server's.
func (i *Issuer) LearnAges(told Ages) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.ages.Merge(told)
	i.secrets = slices.DeleteFunc(i.secrets, i.hasRunOut)
}

func (i *Issuer) hasRunOut(s secret) bool {
	return s.generation < i.current.generation && i.age > OutdatedFor || s.generation < i.ages.Oldest(i.current.generation)
}

// TakesAppends reports whether a pass may open a path, or may keep one that is open.
func (i *Issuer) TakesAppends(t Ticket, isOpen bool) bool {
	s, known := i.find(t.Secret())
	i.mu.RLock()
	defer i.mu.RUnlock()
	return known && (s.generation >= i.current.generation || isOpen && i.age <= OutdatedPathsFor)
}

// DropOutdated forgets the client's passes if one that has come over its connection is of another generation, and reports whether it was.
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
