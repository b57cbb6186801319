// Package datagram carries renewals and small appends outside of any connection, as encrypted and authenticated
// UDP packets. Renewals thus wait behind no event, read or handshake, and appends cost a door half as much as over TLS.
//
// A door gives a client a pass over its connection. The pass is a ticket, which names the client's API
// key, and a key of its own, which every door can work out from the ticket and a server's secret. A renewal
// and its reply are sealed with that key, so a door keeps nothing for them. For appends, the client uses its pass to open a
// path to one door, which has a key of its own and refuses replays. See journal/append-datagrams.md.
package datagram

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A datagram's first byte has its kind in the high half, and the version in the low half. A renewal and its reply are of kind 0.
const (
	firstOfOpening = (1+iota)<<4 | version
	firstOfOpened
	firstOfAppends
	firstOfAnswers
)

// A renewal is: version u8, ticket, sealed(session's secret u64, renewal's number u64, pb.RenewRequest).
// Its reply is: version u8, sealed(the same secret and number, pb.Response).
// A ticket is: the id of a server's secret u64, the API key's id u64, the secret's generation u32, 12 random bytes.
// Sealing is AES-GCM with a random nonce. It also covers the version and the direction.
const (
	version    = 1
	ticketSize = 32
	sealSize   = 12 + 16
	headSize   = 16

	// MaxSize bounds a datagram, so that no network has to split it.
	MaxSize = socket.MaxPacket
	// amplification bounds a reply's size by its request's, since a copy of a request can have a false sender.
	amplification = 3
	// KeptByAServer is how many of the servers' secrets each has on its disk. A door has room for those of seven.
	KeptByAServer = 32
	keptSecrets   = 8 * KeptByAServer
)

var (
	le                  = binary.LittleEndian
	toDoor, fromDoor    = []byte{version, 0}, []byte{version, 1}
	errNotAuthenticated = errors.New("the datagram was not sealed with a known pass")
)

// Renewal names the renewal that a datagram is about.
type Renewal struct {
	Secret wire.Secret
	Number uint64
}

func renewalOf(r *pb.RenewRequest) Renewal {
	return Renewal{wire.Secret(r.GetSession().GetSecret()), r.GetNumber()}
}

func (r Renewal) head() []byte {
	return le.AppendUint64(le.AppendUint64(make([]byte, 0, 128), uint64(r.Secret)), r.Number)
}

// Ticket is the public half of a pass.
type Ticket [ticketSize]byte

// Secret returns the id of the server's secret that the pass comes from.
func (t Ticket) Secret() uint64 { return le.Uint64(t[:]) }

// KeyID returns the id of the API key that the pass was issued for.
func (t Ticket) KeyID() uint64 { return le.Uint64(t[8:]) }

// pass seals and opens the datagrams of one client.
type pass struct {
	ticket Ticket
	cipher cipher.AEAD
	key    []byte
	permit []byte // only at the client, and only if it may append
}

func newPass(ticket, key []byte) (*pass, error) {
	if len(ticket) != ticketSize {
		return nil, errors.New("the pass is of an unknown format")
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return &pass{ticket: Ticket(ticket), cipher: aead, key: key}, err
}

func (p *pass) sealRequest(r *pb.RenewRequest) []byte {
	return p.cipher.Seal(append([]byte{version}, p.ticket[:]...), nil, wire.AppendMessage(renewalOf(r).head(), r), toDoor)
}

func (p *pass) open(sealed, direction []byte, m proto.Message) (Renewal, error) {
	plain, err := p.cipher.Open(nil, nil, sealed, direction)
	if err != nil || len(plain) < headSize {
		return Renewal{}, errNotAuthenticated
	}
	return Renewal{wire.Secret(le.Uint64(plain)), le.Uint64(plain[8:])}, wire.ParseMessage(plain[headSize:], m)
}

func (p *pass) openReply(packet []byte) (Renewal, *pb.Response, error) {
	if p == nil || len(packet) == 0 || packet[0] != version {
		return Renewal{}, nil, errNotAuthenticated
	}
	response := new(pb.Response)
	about, err := p.open(packet[1:], fromDoor, response)
	return about, response, err
}

// NewSecret returns a secret for a server to tell its doors.
func NewSecret() []byte { return []byte(rand.Text()) }

// Issuer is a door's end: it issues passes, and opens requests. The zero value knows no secret.
// It is safe for concurrent use.
type Issuer struct {
	mu      sync.RWMutex
	secrets []secret // the most recently learned last
	current secret
	own     []secret // for spare passes
	holder  uint64   // of the door's certificate
}

type secret struct {
	id         uint64     // never 0
	macs       *sync.Pool // of hash.Hash, with the secret as their key
	generation uint64
}

func (s secret) derive(from []byte) []byte {
	mac := s.macs.Get().(hash.Hash)
	defer s.macs.Put(mac)
	mac.Reset()
	mac.Write(from)
	return mac.Sum(nil)
}

func newSecret(bytes []byte) secret {
	s := secret{macs: &sync.Pool{New: func() any { return hmac.New(sha256.New, bytes) }}, generation: GenerationOf(bytes)}
	s.id = le.Uint64(s.derive(nil)) | 1
	return s
}

func withLatest(secrets []secret, s secret, most int) []secret {
	secrets = append(slices.DeleteFunc(secrets, func(known secret) bool { return known.id == s.id }), s)
	return secrets[max(len(secrets)-most, 0):]
}

// Learn takes a server's secret, and reports whether that has ended others. Passes are issued from the leader's, which every
// working door knows. Its generation is in force, since a recovery can undo one. Until there is a leader, the highest is.
func (i *Issuer) Learn(bytes []byte, leading bool) (ended bool) {
	if len(bytes) == 0 {
		return false
	}
	s := newSecret(bytes)
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.secrets = withLatest(i.secrets, s, keptSecrets); leading {
		i.current = s
	}
	inForce, had := i.current.generation, len(i.secrets)
	if i.current.id == 0 {
		inForce = slices.MaxFunc(i.secrets, func(a, b secret) int { return cmp.Compare(a.generation, b.generation) }).generation
	}
	i.secrets = slices.DeleteFunc(i.secrets, func(known secret) bool { return known.generation < inForce })
	return leading && len(i.secrets) < had
}

// Refresh adds a new pass to a coded pb.Response, unless the client has one from the current secret.
// It takes and returns the id of the secret behind the client's pass, which is 0 for none. The permit may be nil.
func (i *Issuer) Refresh(response []byte, keyID uint64, permit *Permit, has uint64) ([]byte, uint64) {
	s := i.leaders()
	if s.id == has || s.id == 0 {
		return response, has
	}
	given := s.issue(keyID, permit)
	given.Spare = i.spareFor(keyID, permit)
	return wire.AppendMessage(slices.Clip(response), &pb.Response{Pass: given}), s.id
}

func (i *Issuer) leaders() secret {
	i.mu.RLock()
	defer i.mu.RUnlock()
	return i.current
}

func (s secret) issue(keyID uint64, permit *Permit) *pb.Pass {
	var t Ticket
	le.PutUint64(t[:], s.id)
	le.PutUint64(t[8:], keyID)
	le.PutUint32(t[16:], uint32(s.generation))
	_, _ = rand.Read(t[20:]) // it never fails
	given := &pb.Pass{Ticket: t[:], Key: s.derive(t[:])}
	if permit != nil {
		given.Permit = s.sealPermit(t, *permit)
	}
	return given
}

// Request is a renewal that came from the holder of a pass.
type Request struct {
	Ticket Ticket
	Renew  *pb.RenewRequest

	issuer *Issuer
	secret secret
	pass   *pass
	room   int // for the coded response
}

// Open authenticates a request.
func (i *Issuer) Open(packet []byte) (*Request, error) {
	if len(packet) < 1+ticketSize || packet[0] != version {
		return nil, errNotAuthenticated
	}
	r := &Request{Ticket: Ticket(packet[1:]), Renew: new(pb.RenewRequest), issuer: i,
		room: min(amplification*len(packet), MaxSize) - 1 - sealSize - headSize}
	var err error
	if r.secret, r.pass, err = i.passOf(r.Ticket); err != nil {
		return nil, err
	}
	_, err = r.pass.open(packet[1+ticketSize:], toDoor, r.Renew)
	return r, err
}

func (i *Issuer) passOf(t Ticket) (secret, *pass, error) {
	s, known := i.find(t.Secret())
	if !known {
		return s, nil, errNotAuthenticated
	}
	p, err := newPass(t[:], s.derive(t[:]))
	return s, p, err
}

func (i *Issuer) find(id uint64) (secret, bool) {
	i.mu.RLock()
	defer i.mu.RUnlock()
	return findIn(i.secrets, id)
}

func findIn(secrets []secret, id uint64) (secret, bool) {
	for _, s := range slices.Backward(secrets) {
		if s.id == id {
			return s, true
		}
	}
	return secret{}, false
}

// Reply seals a coded pb.Response, or returns nil if it cannot be made to fit. It leaves out changes that
// there is no room for. The client sees that from the version, and fetches them over its connection.
func (r *Request) Reply(response []byte) []byte {
	if s := r.issuer.leaders(); s.generation == r.secret.generation && s.id != r.secret.id && s.id != 0 {
		response = wire.AppendMessage(slices.Clip(response), &pb.Response{Pass: s.issue(r.Ticket.KeyID(), nil)})
	}
	if len(response) > r.room {
		var whole pb.Response
		if wire.ParseMessage(response, &whole) != nil || whole.GetUpdate() == nil {
			return nil
		}
		whole.GetUpdate().Changes = nil
		if response = wire.AppendMessage(nil, &whole); len(response) > r.room {
			return nil
		}
	}
	return r.pass.cipher.Seal([]byte{version}, nil, append(renewalOf(r.Renew).head(), response...), fromDoor)
}
