package datagram

import (
	"encoding/binary"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// With each pass that has a permit, a door gives a spare. That comes from a secret which no other node has, so it outlasts the
// revocation of any other. When its pass is outdated, a client exchanges the spare at that door, and needs no handshake:
//
//	notice:    first byte, the outdated ticket, the holders of revoked certificates as varints
//	exchange:  first byte, the spare's ticket, its permit, sealed(padding to exchangeSize)
//	exchanged: first byte, sealed(pb.Pass), which also covers the exchange
//
// A notice cannot be sealed, since the door has no key left that only the client shares. A false one costs an exchange or a handshake,
// or keeps the client from dialling the nodes that it names for a while.
const (
	firstOfNotice = (13+iota)<<4 | version
	firstOfExchange
	firstOfExchanged
)

const (
	exchangeSize = MaxSize / amplification
	// keptOwnSecrets lets spares outlast a few renewals of the door's certificate.
	keptOwnSecrets = 4
)

// LearnOwn takes the secret for spares, which only this node must know, and the holder of its certificate.
func (i *Issuer) LearnOwn(bytes []byte, holder uint64) {
	s := newSecret(bytes)
	i.mu.Lock()
	defer i.mu.Unlock()
	i.own, i.holder = withLatest(i.own, s, keptOwnSecrets), holder
}

// spareFor returns nil if the door has no secret of its own.
func (i *Issuer) spareFor(keyID uint64, permit *Permit) *pb.Pass {
	i.mu.RLock()
	defer i.mu.RUnlock()
	if len(i.own) == 0 || permit == nil {
		return nil
	}
	spare := i.own[len(i.own)-1].issue(keyID, permit)
	spare.Holder = i.holder
	return spare
}

// Notice returns the packet which says that a pass is outdated. It has as many of the revoked holders as there is room for.
func Notice(t Ticket, revoked []uint64, room int) []byte {
	packet := append([]byte{firstOfNotice}, t[:]...)
	for _, holder := range revoked {
		if longer := binary.AppendUvarint(packet, holder); len(longer) <= room {
			packet = longer
		}
	}
	return packet
}

// NoticeFor returns the notice for a renewal or an opening whose pass is of another generation than the leader's, or nil.
func (i *Issuer) NoticeFor(packet []byte, revoked []uint64) []byte {
	if len(packet) < 1+ticketSize+sealSize || packet[0] != version && packet[0] != firstOfOpening {
		return nil
	}
	t, current := Ticket(packet[1:]), i.leaders()
	if current.id == 0 || t.generation() == uint32(current.generation) || i.Takes(t) {
		return nil
	}
	return Notice(t, revoked, min(amplification*len(packet), MaxSize))
}

// Exchange is an authenticated request for a new pass. It may be a copy of an old one.
type Exchange struct {
	KeyID uint64
	Permit

	issuer *Issuer
	spare  *pass
	packet []byte
}

// Exchange authenticates a request for a new pass. The result is valid for as long as the packet is.
func (i *Issuer) Exchange(packet []byte) (*Exchange, error) {
	if len(packet) != exchangeSize || packet[0] != firstOfExchange {
		return nil, errNotAuthenticated
	}
	t := Ticket(packet[1:])
	i.mu.RLock()
	s, known := findIn(i.own, t.Secret())
	i.mu.RUnlock()
	if !known {
		return nil, errNotAuthenticated
	}
	spare, permit, _, err := s.openPermitted(packet)
	if err != nil {
		return nil, err
	}
	return &Exchange{t.KeyID(), permit, i, spare, packet}, nil
}

// Reply returns the packet with the new pass. It is nil if the revoked holders do not fit, and the client then dials.
func (e *Exchange) Reply(revoked []uint64) []byte {
	current := e.issuer.leaders()
	if current.id == 0 {
		return nil
	}
	given := current.issue(e.KeyID, &e.Permit)
	given.Spare, given.Revoked = e.issuer.spareFor(e.KeyID, &e.Permit), revoked
	if packet := e.spare.cipher.Seal([]byte{firstOfExchanged}, nil, wire.AppendMessage(nil, given), e.packet); len(packet) <= MaxSize {
		return packet
	}
	return nil
}

// spare is a client's.
type spare struct {
	*pass
	door     string
	holder   uint64 // of that door's certificate
	exchange []byte // is the same for all tries, and serves for one answer
}

func (s *spare) request() []byte {
	if s.exchange == nil {
		head := slices.Concat([]byte{firstOfExchange}, s.ticket[:], s.permit)
		s.exchange = append(head, s.cipher.Seal(nil, nil, make([]byte, exchangeSize-openingHead-sealSize), head)...)
	}
	return s.exchange
}

// SetSpare keeps the spare of a pass that has come over a connection to this door.
func (s *Sender) SetSpare(given *pb.Pass, door string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.setSpare(given.GetSpare(), door)
}

func (s *Sender) setSpare(given *pb.Pass, door string) {
	if p, err := newPass(given.GetTicket(), given.GetKey()); err == nil && len(given.GetPermit()) == permitSize {
		p.permit = given.GetPermit()
		s.spare = &spare{pass: p, door: door, holder: given.GetHolder()}
	}
}

// Outdated reports whether a door has refused the client's pass, and no new one has come. A revoked node could forge replies
// meanwhile, so none is taken.
func (s *Sender) Outdated() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.outdated
}

// forSender reports whether a packet that has come on a Link is about renewals or passes.
func forSender(packet []byte) bool {
	return len(packet) > 0 && (packet[0] == version || packet[0] == firstOfNotice)
}

// Noticed is what a notice says. Anyone may have sent it.
type Noticed struct {
	// Door is the address that it came from.
	Door    string
	Revoked []uint64
	// Cut says that it is so long that further holders may have had no room.
	Cut bool
	// Stranded says that only a connection can bring another pass.
	Stranded bool
}

// leastRoom is that of a notice which answers the shortest packet.
const leastRoom = amplification * (1 + ticketSize + sealSize)

// takeAboutPass reports whether a packet was of a kind that replaces passes.
func (s *Sender) takeAboutPass(door string, packet []byte) bool {
	switch {
	case len(packet) > ticketSize && packet[0] == firstOfNotice:
		revoked := holdersIn(packet[1+ticketSize:])
		if taken, stranded := s.takeNotice(Ticket(packet[1:]), revoked); taken && s.config.Noticed != nil {
			s.config.Noticed(Noticed{Door: door, Revoked: revoked, Cut: len(packet)+binary.MaxVarintLen64 > leastRoom, Stranded: stranded})
		}
	case len(packet) > 0 && packet[0] == firstOfExchanged:
		if given := s.openExchanged(packet); given != nil {
			s.config.Exchanged(given)
		}
	default:
		return false
	}
	return true
}

func holdersIn(coded []byte) (holders []uint64) {
	for holder, n := binary.Uvarint(coded); n > 0; holder, n = binary.Uvarint(coded) {
		holders, coded = append(holders, holder), coded[n:]
	}
	return holders
}

// takeNotice reports whether it is about the client's pass, and whether no exchange can be expected to bring another.
func (s *Sender) takeNotice(about Ticket, revoked []uint64) (taken, stranded bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.ContainsFunc([]*pass{s.pass, s.permitted}, func(p *pass) bool { return p != nil && p.ticket == about }) {
		return false, false
	}
	now := s.config.Clock.Now()
	if !s.outdated {
		s.outdated, s.outdatedAt = true, now
	}
	if s.spare != nil && slices.Contains(revoked, s.spare.holder) {
		s.spare = nil
	}
	if s.spare != nil && s.ctx.Err() == nil {
		s.sendTo(s.spare.door, s.spare.request())
	}
	return true, s.spare == nil || now.Sub(s.outdatedAt) >= mostSilence
}

func (s *Sender) openExchanged(packet []byte) *pb.Pass {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.spare == nil || s.spare.exchange == nil {
		return nil
	}
	given := new(pb.Pass)
	if plain, err := s.spare.cipher.Open(nil, nil, packet[1:], s.spare.exchange); err != nil || wire.ParseMessage(plain, given) != nil {
		return nil
	}
	s.spare.exchange = nil
	s.setSpare(given.GetSpare(), s.spare.door)
	given.Spare = nil // it is kept under the door that gave it
	return given
}
