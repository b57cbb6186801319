package datagram

import (
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// A client opens a path with one exchange, at any door:
//
//	opening: first byte, ticket, permit, sealed(number u32, the client's public key, padding to MaxSize)
//	opened:  first byte, sealed(the same number, handle u32, the door's public key, 16 random bytes)
//
// Both are sealed with the pass. The path's key comes from the pass, from X25519, and from all of both messages.
// The door's random bytes make every path's key new, so no request can be replayed at another door or after a restart.
// X25519 keeps recorded events secret from someone who later gets a server's disk, and with it the passes.
// The padding proves that the largest request gets through.
//
// A permit is: sealed(Permit's two fields), with a key that only the nodes can work out for the ticket.
const (
	permitSize  = sealSize + 16
	publicSize  = 32
	openingHead = 1 + ticketSize + permitSize
	offerSize   = 4 + publicSize
	openedSize  = 4 + 4 + publicSize + 16
)

// Permit is what a door has checked about a client that may append.
type Permit struct {
	Binding wire.Binding
	// Founding is as in a Welcome.
	Founding uint64
}

func (s secret) permitCipher(t Ticket) cipher.AEAD {
	p, _ := newPass(t[:], s.derive(append(t[:], "permit"...))) // both sizes are right
	return p.cipher
}

func (s secret) sealPermit(t Ticket, p Permit) []byte {
	return s.permitCipher(t).Seal(nil, nil, le.AppendUint64(le.AppendUint64(nil, uint64(p.Binding)), p.Founding), nil)
}

// NewKey returns a key for X25519. One serves for many paths, and is never stored.
func NewKey() *ecdh.PrivateKey {
	key, _ := ecdh.X25519().GenerateKey(rand.Reader) // it never fails
	return key
}

func (p *pass) path(own *ecdh.PrivateKey, theirs, offer, opened []byte) (Path, error) {
	public, err := ecdh.X25519().NewPublicKey(theirs)
	if err != nil {
		return Path{}, err
	}
	shared, err := own.ECDH(public)
	if err != nil {
		return Path{}, err
	}
	key, err := hkdf.Key(sha256.New, shared, p.key, "driftproof path"+string(offer)+string(opened), 16)
	if err != nil {
		return Path{}, err
	}
	return newPath(key, le.Uint32(opened[4:]))
}

// offer is a client's side of the exchange.
type offer struct {
	pass  *pass
	key   *ecdh.PrivateKey
	bytes []byte
}

func newOffer(p *pass, key *ecdh.PrivateKey, number uint32) offer {
	return offer{p, key, append(le.AppendUint32(nil, number), key.PublicKey().Bytes()...)}
}

func (o offer) packet() []byte {
	head, plain := slices.Concat([]byte{firstOfOpening}, o.pass.ticket[:], o.pass.permit), make([]byte, MaxSize-openingHead-sealSize)
	copy(plain, o.bytes)
	return append(head, o.pass.cipher.Seal(nil, nil, plain, head)...)
}

func (o offer) finish(packet []byte) (Path, error) {
	if len(packet) != 1+sealSize+openedSize || packet[0] != firstOfOpened {
		return Path{}, errNotAuthenticated
	}
	opened, err := o.pass.cipher.Open(nil, nil, packet[1:], append([]byte{firstOfOpened}, o.bytes...))
	if err != nil {
		return Path{}, errNotAuthenticated
	}
	return o.pass.path(o.key, opened[8:][:publicSize], o.bytes, opened)
}

// IsOpening reports whether a packet claims to open a path.
func IsOpening(packet []byte) bool { return len(packet) == MaxSize && packet[0] == firstOfOpening }

// Opening is an authenticated request for a path. It may be a copy of an old one.
type Opening struct {
	Ticket Ticket
	Permit
	// Number is higher in each later opening of a client, and the same in one that it sends again.
	Number uint32

	pass  *pass
	offer []byte
}

// Opening authenticates a request for a path.
func (i *Issuer) Opening(packet []byte) (*Opening, error) {
	if !IsOpening(packet) {
		return nil, errNotAuthenticated
	}
	ticket := Ticket(packet[1:])
	s, known := i.find(ticket.Secret())
	if !known {
		return nil, errNotAuthenticated
	}
	p, permit, plain, err := s.openPermitted(packet)
	if err != nil {
		return nil, err
	}
	return &Opening{ticket, permit, le.Uint32(plain), p, slices.Clone(plain[:offerSize])}, nil
}

// openPermitted opens a packet that begins as an opening does.
func (s secret) openPermitted(packet []byte) (p *pass, _ Permit, plain []byte, err error) {
	ticket := Ticket(packet[1:])
	p, _ = newPass(ticket[:], s.derive(ticket[:])) // both sizes are right
	if plain, err = p.cipher.Open(nil, nil, packet[openingHead:], packet[:openingHead]); err != nil {
		return nil, Permit{}, nil, errNotAuthenticated
	}
	permit, err := s.permitCipher(ticket).Open(nil, nil, packet[1+ticketSize:openingHead], nil)
	if err != nil {
		return nil, Permit{}, nil, errNotAuthenticated
	}
	return p, Permit{wire.Binding(le.Uint64(permit)), le.Uint64(permit[8:])}, plain, nil
}

// Accept returns the door's end of a new path, and the packet that gives the client the other. It takes some 50 µs.
func (o *Opening) Accept(own *ecdh.PrivateKey, handle uint32) (Path, []byte, error) {
	var random [16]byte
	_, _ = rand.Read(random[:]) // it never fails
	opened := slices.Concat(le.AppendUint32(le.AppendUint32(nil, o.Number), handle), own.PublicKey().Bytes(), random[:])
	path, err := o.pass.path(own, o.offer[4:], o.offer, opened)
	return path, o.pass.cipher.Seal([]byte{firstOfOpened}, nil, opened, append([]byte{firstOfOpened}, o.offer...)), err
}
