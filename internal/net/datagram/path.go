package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/prefetch"
)

// A request on a path is: first byte, the door's handle u32, number u32, sealed(slots u32, size u16, appends, frames, zeros).
// A reply is: first byte, number u32, sealed(the highest number taken u32, slots that the door holds u32, frames).
// The appends are the body of an Appends frame, and a request with no append or call is a probe. Each frame is: type u8, size u16, body.
//
// Sealing is AES-128-GCM, and covers what precedes it. The nonce is the first byte and the number, which starts at 1 in each direction.
const (
	requestHead, requestStart = 9, 15
	replyHead, replyStart     = 5, 13
	tagSize                   = 16
	frameHead                 = 3

	// MaxAppends is how many bytes of appends a request can carry.
	MaxAppends = MaxSize - requestStart - tagSize
	// MaxFrames is how many bytes of frames a reply can carry.
	MaxFrames = MaxSize - replyStart - tagSize
	// answerSize is more than the reply that answers one append. A door sends a client no more bytes than it got from it,
	// so a request is padded to this for each append.
	answerSize = 96

	// PathLifetime is how long a door keeps an unused path at least.
	PathLifetime = time.Minute
	// A client replaces a path after rekeyAfter requests. That is far from the end of the numbers, and from the limit of one key.
	rekeyAfter = 1 << 24
)

// Path is one end of the way between a client and a door, with a key of its own. It is not safe for concurrent use.
type Path struct {
	cipher cipher.AEAD
	keys   prefetch.Span // the cipher's memory
	handle uint32
	// sent is the number of the last packet that was sealed, and highest that of the highest that was opened.
	sent, highest uint32
	nonce         [12]byte
	seen          uint64 // bit i is set if the packet highest−i has been opened
}

func newPath(key []byte, handle uint32) (Path, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return Path{}, err
	}
	aead, err := cipher.NewGCM(block)
	return Path{cipher: aead, keys: prefetch.Behind(aead), handle: handle, seen: math.MaxUint64}, err
}

// Prefetch asks for the memory that sealing and opening need. It may overlap any other call.
func (p *Path) Prefetch() { p.keys.Fetch() }

// seal takes a packet whose head ends with the room for its number.
func (p *Path) seal(packet []byte, head int) []byte {
	p.sent++
	le.PutUint32(packet[head-4:], p.sent)
	return p.cipher.Seal(packet[:head], p.nonceOf(packet, head), packet[head:], packet[:head])
}

func (p *Path) nonceOf(packet []byte, head int) []byte {
	p.nonce[0] = packet[0]
	copy(p.nonce[8:], packet[head-4:head])
	return p.nonce[:]
}

// open decrypts in place. It opens no number twice, and none that is 64 behind the highest.
func (p *Path) open(packet []byte, first byte, head, start int) (plain []byte, newest, ok bool) {
	if len(packet) < start+tagSize || packet[0] != first {
		return nil, false, false
	}
	number := le.Uint32(packet[head-4:])
	if behind := p.highest - number; number <= p.highest && (behind >= 64 || p.seen>>behind&1 != 0) {
		return nil, false, false
	}
	plain, err := p.cipher.Open(packet[head:head], p.nonceOf(packet, head), packet[head:], packet[:head])
	if err != nil {
		return nil, false, false
	}
	if newest = number > p.highest; newest {
		p.seen, p.highest = p.seen<<(number-p.highest), number
	}
	p.seen |= 1 << (p.highest - number)
	return plain, newest, true
}

// Next returns the number that the next packet will have.
func (p *Path) Next() uint32 { return p.sent + 1 }

// NeedsRekey reports whether the client should replace the path.
func (p *Path) NeedsRekey() bool { return p.sent >= rekeyAfter }

// Spent reports whether a door must close the path, since its client has gone on long after it needed a new key.
func (p *Path) Spent() bool { return p.sent >= 64*rekeyAfter }

// Appends is a request that is being filled. The zero value is a probe.
type Appends struct {
	slots   wire.WindowSlots
	size    int
	flags   uint16 // see pieces.go
	answers int    // the bytes that the door needs for them
	frames  []byte
	packet  [MaxSize]byte
}

// Add copies an item of an Appends frame into the request, if it fits.
func (a *Appends) Add(item []byte, slot wire.WindowSlot) bool {
	if a.size+len(a.frames)+len(item) > MaxAppends || a.answers+answerSize > MaxSize {
		return false
	}
	a.size += copy(a.packet[requestStart+a.size:], item)
	a.slots, a.answers = a.slots|slot.Bit(), a.answers+answerSize
	return true
}

// SealAppends empties the request, and returns its packet, which is valid until the next Add.
func (p *Path) SealAppends(a *Appends) []byte {
	end := requestStart + a.size
	end += copy(a.packet[end:], a.frames)
	packet := a.packet[:max(end, max(a.answers, answerSize)-tagSize)]
	clear(packet[end:])
	packet[0] = firstOfAppends
	le.PutUint32(packet[1:], p.handle)
	le.PutUint32(packet[requestHead:], uint32(a.slots))
	le.PutUint16(packet[requestHead+4:], uint16(a.size)|a.flags)
	a.slots, a.size, a.flags, a.answers, a.frames = 0, 0, 0, 0, a.frames[:0]
	return p.seal(packet, requestHead)
}

// HandleOf returns the handle of the path that a packet claims to be a request on.
func HandleOf(packet []byte) (handle uint32, ok bool) {
	if len(packet) < requestHead || packet[0] != firstOfAppends {
		return 0, false
	}
	return le.Uint32(packet[1:]), true
}

// Arrival is a request that a door has opened.
type Arrival struct {
	Appends []byte
	Frames  []byte
	Slots   wire.WindowSlots
	Number  uint32
	// Newest says that no later request has come, so its sender's address is where the client is now.
	Newest bool
	flags  uint16
}

// OpenAppends authenticates a request, and decrypts it in place.
func (p *Path) OpenAppends(packet []byte) (Arrival, bool) {
	plain, newest, ok := p.open(packet, firstOfAppends, requestHead, requestStart)
	if !ok {
		return Arrival{}, false
	}
	flags := le.Uint16(plain[4:]) & (isContinued | continues)
	end := 6 + int(le.Uint16(plain[4:])&^flags)
	if end > len(plain) {
		return Arrival{}, false
	}
	return Arrival{plain[6:end], plain[end:], wire.WindowSlots(le.Uint32(plain)), le.Uint32(packet[requestHead-4:]), newest, flags}, true
}

// BeginReply appends the start of a reply. AppendFrame and SealReply follow.
func BeginReply(b []byte) []byte { return append(b, make([]byte, replyStart)...) }

// AppendFrame adds a frame to a reply.
func AppendFrame(b []byte, t wire.Type, appendBody func([]byte) []byte) []byte {
	start := len(b) + frameHead
	b = appendBody(append(b, byte(t), 0, 0))
	le.PutUint16(b[start-2:], uint16(len(b)-start))
	return b
}

// SealReply finishes the reply that is all of packet, in place if that has the room.
func (p *Path) SealReply(packet []byte, highest uint32, held wire.WindowSlots) []byte {
	packet[0] = firstOfAnswers
	le.PutUint32(packet[replyHead:], highest)
	le.PutUint32(packet[replyHead+4:], uint32(held))
	return p.seal(packet, replyHead)
}

// Reply is one that a client has opened. When it was sealed, the door held just these slots of the requests up to Highest.
// That is 0 in the reply to a call.
type Reply struct {
	Highest uint32
	Held    wire.WindowSlots
	Frames  []byte
	// Early says that one of the replies just before it has not come.
	Early bool
}

// OpenReply authenticates a reply, and decrypts it in place.
func (p *Path) OpenReply(packet []byte) (Reply, bool) {
	plain, _, ok := p.open(packet, firstOfAnswers, replyHead, replyStart)
	if !ok {
		return Reply{}, false
	}
	return Reply{le.Uint32(plain), wire.WindowSlots(le.Uint32(plain[4:])), plain[8:], uint8(p.seen) != math.MaxUint8}, true
}

// NextFrame splits off the reply's next frame, if it has one.
func (r *Reply) NextFrame() (t wire.Type, body []byte, ok bool) {
	if len(r.Frames) < frameHead {
		return 0, nil, false
	}
	end := frameHead + int(le.Uint16(r.Frames[1:]))
	if end > len(r.Frames) {
		return 0, nil, false
	}
	t, body, r.Frames = wire.Type(r.Frames[0]), r.Frames[frameHead:end], r.Frames[end:]
	return t, body, true
}
