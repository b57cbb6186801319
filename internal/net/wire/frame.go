package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
)

// Beat is how often a door probes each server. Both ends count the other's silence in beats.
const Beat = 100 * time.Millisecond

// A frame is: version u8, type u8, body length u32, CRC-32C of the type and body u32, body.
const (
	// Version is the format of frames.
	Version = 1
	// FrameHeader is the size of what precedes a frame's body.
	FrameHeader = 10
	// MaxFrame bounds a frame's body.
	MaxFrame = 16 << 20
	// MaxLinkFrame bounds what a server sends to a door. The responses to one entry can each hold a page of changes.
	MaxLinkFrame = 1 << 30
)

// Type says what a frame's body is.
type Type uint8

// Frames between a client and a door. Request, Reply and Notices also run between a door and a server.
const (
	TypeHello   Type = 1 + iota // pb.Hello
	TypeWelcome                 // pb.Welcome
	TypeError                   // pb.Error; the sender then closes the connection
	TypeAppends                 // repeated AppendTagged
	TypeAcks                    // repeated Ack
	TypeRequest                 // call id u64, pb.Request
	TypeReply                   // call id u64, pb.Response
	TypeNotices                 // repeated Notice
	TypeProbe                   // empty
	TypeProbed                  // see Probed
	TypeCredit                  // see Credit
	TypeHeld                    // see AppendHeld
)

// IsWithdrawal reports whether a Request frame, less its id, takes back the query with that id. It is
// then empty, and has no reply.
func IsWithdrawal(request []byte) bool { return len(request) == 0 }

// Frames between a door and a server.
const (
	TypeLinkHello Type = 32 + iota // pb.LinkHello
	TypeTopology                   // pb.Topology
	TypeBundle                     // the leader's term u64, a log entry
	TypeResults                    // bundle number u64, then a Status for each append, or pb.Responses
	TypeShed                       // pb.Shed
	TypeCarrying                   // empty: the leader's answers wait for a large entry, which is still on its way to its followers
	TypeCommitted                  // pb.LogMark, from version 5: how far the log has come. It precedes the results that a gateway is sent
)

// TypePeer and the types above it belong to the services that servers offer each other.
const TypePeer Type = 64

var (
	// ErrGarbled is wrapped by every error about bytes that cannot be parsed.
	ErrGarbled = errors.New("garbled message")
	// ErrVersion is wrapped when the bytes are of a format version that this program cannot read.
	ErrVersion = errors.New("unknown format version")

	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func garbled(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrGarbled, fmt.Sprintf(format, args...))
}

func checkVersion(v byte) error {
	if v != Version {
		return fmt.Errorf("%w %d: this program speaks version %d of the Driftproof protocol", ErrVersion, v, Version)
	}
	return nil
}

// BeginFrame starts a frame at the end of b. Append the body, then call EndFrame.
func BeginFrame(b []byte, t Type) []byte {
	return append(b, Version, byte(t), 0, 0, 0, 0, 0, 0, 0, 0)
}

// EndFrame fills in the length and checksum of the frame that is all of f.
func EndFrame(f []byte) {
	le.PutUint32(f[2:], uint32(len(f)-FrameHeader))
	le.PutUint32(f[6:], frameSum(f))
}

func frameSum(f []byte) uint32 { return crc32.Update(uint32(f[1]), castagnoli, f[FrameHeader:]) }

// AppendFrame appends a whole frame.
func AppendFrame(b []byte, t Type, body []byte) []byte {
	start := len(b)
	b = append(BeginFrame(b, t), body...)
	EndFrame(b[start:])
	return b
}

// AppendMessage appends m's encoding. The caller has checked that m's strings are UTF-8,
// which is the only way for marshalling to fail.
func AppendMessage(b []byte, m proto.Message) []byte {
	b, err := proto.MarshalOptions{}.MarshalAppend(b, m)
	if err != nil {
		panic(fmt.Sprintf("wire: marshalling %T: %v", m, err))
	}
	return b
}

// ParseMessage decodes body into m, copying what it keeps.
func ParseMessage(body []byte, m proto.Message) error {
	if err := proto.Unmarshal(body, m); err != nil {
		return garbled("%v", err)
	}
	return nil
}

// AppendID appends the number that starts a Request, Reply, Bundle or Results frame.
func AppendID(b []byte, id uint64) []byte { return le.AppendUint64(b, id) }

// SplitID undoes AppendID.
func SplitID(body []byte) (id uint64, rest []byte, err error) {
	if len(body) < 8 {
		return 0, nil, garbled("a frame of %d bytes has no room for its number", len(body))
	}
	return le.Uint64(body), body[8:], nil
}

// Reader reads frames. Its buffer starts small and grows only as bytes really arrive, so an idle
// or lying connection costs little.
type Reader struct {
	// Limit bounds a frame's body. It starts at MaxFrame.
	Limit int
	// Partial, if set, is called whenever part of a frame has come and the rest has not.
	Partial func()
	// Admit, if set, makes the reader borrow its buffers. It is asked, with the size of the buffer, before the rest of a
	// frame of over LargeFrame bytes is read. Next returns its error, and asks again if it is called again.
	Admit func(size int) error
	// Unasked is how much of such a frame is read before Admit is asked.
	Unasked int

	src        io.Reader
	buf        []byte
	start, end int
	filled     bool // the last read filled the buffer, so a larger one would save system calls
	usual      int  // with Admit, the size of the buffer that a read should have
}

const (
	firstReadBuffer = 1 << 10
	busyReadBuffer  = 256 << 10
	// LargeFrame is the most that a Reader with Admit holds unasked, unless Unasked is more.
	LargeFrame = 64 << 10
)

// NewReader returns a Reader of src.
func NewReader(src io.Reader) *Reader { return &Reader{Limit: MaxFrame, src: src} }

// Next returns the next frame, whose body is valid until the next call. It returns io.EOF only
// between frames.
func (r *Reader) Next() (Type, []byte, error) {
	if err := r.fill(1); err != nil {
		return 0, nil, err
	}
	if err := checkVersion(r.buf[r.start]); err != nil {
		return 0, nil, err
	}
	if err := r.fill(FrameHeader); err != nil {
		return 0, nil, err
	}
	size := int(le.Uint32(r.buf[r.start+2:]))
	if size > r.Limit {
		return 0, nil, garbled("a frame is at most %d bytes, and this one claims %d", r.Limit, size)
	}
	if r.Admit != nil && FrameHeader+size > LargeFrame {
		if err := r.fill(min(r.Unasked, FrameHeader+size)); err != nil {
			return 0, nil, err
		}
		if err := r.Admit(1 << classOf(FrameHeader+size)); err != nil {
			return 0, nil, err
		}
	}
	if err := r.fill(FrameHeader + size); err != nil {
		return 0, nil, err
	}
	f := r.buf[r.start : r.start+FrameHeader+size]
	r.start += len(f)
	if le.Uint32(f[6:]) != frameSum(f) {
		return 0, nil, garbled("a frame's checksum does not match")
	}
	return Type(f[1]), f[FrameHeader:len(f):len(f)], nil
}

// Peek waits for a byte, and returns all that has been read beyond the last frame.
func (r *Reader) Peek() ([]byte, error) {
	err := r.fill(1)
	return r.buf[r.start:r.end], err
}

// Buffered returns how many bytes have been read beyond the last frame.
func (r *Reader) Buffered() int { return r.end - r.start }

// Rest gives up a large buffer if nothing is left in it. The last frame is then no longer valid.
func (r *Reader) Rest() {
	if r.Buffered() == 0 && len(r.buf) > ownBuffer {
		giveBack(r.buf)
		r.buf, r.start, r.end = nil, 0, 0
	}
}

// makeRoom returns how far the next read may fill the buffer.
func (r *Reader) makeRoom(need int) int {
	if r.Admit == nil {
		if r.end == len(r.buf) || (r.filled && len(r.buf) < busyReadBuffer) {
			r.buf = slices.Grow(r.buf[:r.end], max(2*len(r.buf), firstReadBuffer)-r.end)
			r.buf = r.buf[:cap(r.buf)]
		}
		return len(r.buf)
	}
	if r.filled || r.usual == 0 {
		r.usual = min(max(2*r.usual, firstReadBuffer), LargeFrame)
	}
	room := max(need, r.usual) // so a large frame's buffer is empty after it
	if len(r.buf) < room {
		larger := append(borrow(room), r.buf[:r.end]...)
		giveBack(r.buf)
		r.buf = larger[:cap(larger)]
	}
	return room
}

func (r *Reader) fill(need int) error {
	for r.Buffered() < need {
		if r.start > 0 {
			r.start, r.end = 0, copy(r.buf, r.buf[r.start:r.end])
		}
		room := r.makeRoom(need)
		if r.Partial != nil && r.end > 0 {
			r.Partial()
		}
		n, err := r.src.Read(r.buf[r.end:room])
		r.end += n
		r.filled = r.end == room
		if err != nil && r.Buffered() < need {
			if errors.Is(err, io.EOF) && r.Buffered() > 0 {
				return garbled("the connection closed in the middle of a frame")
			}
			return err
		}
	}
	return nil
}
