package consensus

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// A message is coded by hand, so that its entries go to the socket from where they lie, and are
// read into the buffer that they then stay in.
//
//	version u8, length of the body u32, CRC-32C of the body u32
//	body: kind u8, flags u8, and as uvarints: Message.numbers, the roster, bytes of members, count of entries,
//	      and each entry's term, type and bytes; then a pb.Membership; then the entries' data
//
// A message with a History has the next version, and that message after the roster, with its length first.
const (
	messageVersion = 3
	historyVersion = 4
	messageHeader  = 9
	maxMessage     = 2 * wire.MaxFrame
	connBuffer     = 64 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (m *Message) numbers() [12]*uint64 {
	return [...]*uint64{&m.To, &m.Nonce, &m.Term, &m.Index, &m.LogTerm, &m.Commit, &m.Hint, &m.Echo, &m.Round, &m.Beat, &m.Matched, &m.Snapshot}
}

func (m *Message) flags() [8]*bool {
	return [...]*bool{&m.Unfit, &m.Lost, &m.Reject, &m.Frozen, &m.Rating.Late, &m.Rating.Slow, &m.Busy, &m.Rating.Far}
}

// A roster is its Self, and unless that is zero the count of incarnations and each one's four fields.
func (r Roster) appendTo(b []byte) []byte {
	if r.Self == 0 {
		return append(b, 0)
	}
	b = varint.Append(b, r.Self, uint64(len(r.Known)))
	for _, in := range r.Known {
		b = varint.Append(b, in.Server, in.Term, in.Serial, in.Name)
	}
	return b
}

func readRoster(c *varint.Reader) (r Roster) {
	if r.Self = c.Next(); r.Self == 0 {
		return r
	}
	count := c.Next()
	c.Bad = c.Bad || count > maxRoster
	for ; count > 0 && !c.Bad; count-- {
		r.Known = append(r.Known, Incarnation{c.Next(), c.Next(), c.Next(), c.Next()})
	}
	return r
}

func appendHistory(b []byte, h *pb.History) []byte {
	coded := wire.AppendMessage(nil, h)
	return append(varint.Append(b, uint64(len(coded))), coded...)
}

func readHistory(c *varint.Reader) *pb.History {
	h := new(pb.History)
	c.Bad = wire.ParseMessage(c.Bytes(c.Next()), h) != nil || c.Bad || len(h.Epochs) > epoch.MaxChain
	return h
}

// encoder writes messages. The connection says who sends them.
type encoder struct {
	*bufio.Writer
	head []byte
}

func newEncoder(w io.Writer) *encoder { return &encoder{Writer: bufio.NewWriterSize(w, connBuffer)} }

// encode buffers a message. Flush reports any error.
func (e *encoder) encode(m *Message) {
	var flags byte
	for i, set := range m.flags() {
		if *set {
			flags |= 1 << i
		}
	}
	b := append(e.head[:0], messageVersion, 0, 0, 0, 0, 0, 0, 0, 0, byte(m.Kind), flags)
	for _, n := range m.numbers() {
		b = binary.AppendUvarint(b, *n)
	}
	b = m.Roster.appendTo(b)
	if m.History != nil {
		b = appendHistory(b, m.History)
		b[0] = historyVersion
	}
	var members []byte
	if len(m.Members) > 0 {
		members = wire.AppendMessage(nil, &pb.Membership{Members: m.Members})
	}
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(len(members))), uint64(len(m.Entries)))
	for _, entry := range m.Entries {
		for _, n := range [...]uint64{entry.GetTerm(), uint64(entry.GetType()), uint64(len(entry.Data))} {
			b = binary.AppendUvarint(b, n)
		}
	}
	b = append(b, members...)
	size, sum := len(b)-messageHeader, crc32.Checksum(b[messageHeader:], castagnoli)
	for _, entry := range m.Entries {
		size, sum = size+len(entry.Data), crc32.Update(sum, castagnoli, entry.Data)
	}
	le.PutUint32(b[1:], uint32(size))
	le.PutUint32(b[5:], sum)
	e.head = b
	_, _ = e.Write(b)
	for _, entry := range m.Entries {
		_, _ = e.Write(entry.Data)
	}
}

type decoder struct{ *bufio.Reader }

func newDecoder(r io.Reader) decoder { return decoder{bufio.NewReaderSize(r, connBuffer)} }

// readBody calls arriving with the bytes so far, after each piece but the last.
func (d decoder) readBody(body []byte, arriving func(Kind, int)) error {
	for rest := body; ; arriving(Kind(body[0]), len(body)-len(rest)) {
		n, err := io.ReadAtLeast(d, rest, min(len(rest), arrivalPiece))
		if rest = rest[n:]; err != nil || len(rest) == 0 {
			return err
		}
	}
}

// ready reports whether decode would return without waiting.
func (d decoder) ready() bool {
	if d.Buffered() < messageHeader {
		return false
	}
	header, _ := d.Peek(messageHeader)
	return int(le.Uint32(header[1:])) <= d.Buffered()-messageHeader
}

func (d decoder) decode(arriving func(Kind, int)) (Message, error) {
	header, err := d.Peek(messageHeader)
	if err != nil {
		return Message{}, err
	}
	version, size, sum := header[0], le.Uint32(header[1:]), le.Uint32(header[5:])
	if version != messageVersion && version != historyVersion {
		return Message{}, fmt.Errorf("%w %d in a peer's message: this program speaks %d", wire.ErrVersion, version, historyVersion)
	}
	if size > maxMessage {
		return Message{}, fmt.Errorf("%w: a peer's message claims %d bytes", wire.ErrGarbled, size)
	}
	_, _ = d.Discard(messageHeader)
	body := make([]byte, size)
	if err := d.readBody(body, arriving); err != nil {
		return Message{}, err
	}
	if crc32.Checksum(body, castagnoli) != sum {
		return Message{}, fmt.Errorf("%w: the checksum of a peer's message does not match", wire.ErrGarbled)
	}
	return parseMessage(version, body)
}

// parseMessage returns a message whose entries point into body.
func parseMessage(version byte, body []byte) (m Message, err error) {
	malformed := func() (Message, error) {
		return Message{}, fmt.Errorf("%w: a peer's message is malformed", wire.ErrGarbled)
	}
	if len(body) < 2 || body[0] == 0 || Kind(body[0]) >= endOfKinds {
		return malformed()
	}
	m.Kind = Kind(body[0])
	for i, set := range m.flags() {
		*set = body[1]&(1<<i) != 0
	}
	c := varint.Reader{Rest: body[2:]}
	for _, n := range m.numbers() {
		*n = c.Next()
	}
	if m.Roster = readRoster(&c); version == historyVersion {
		m.History = readHistory(&c)
	}
	memberBytes, count := c.Next(), c.Next()
	if count > uint64(len(c.Rest)/3) {
		return malformed()
	}
	sizes := make([]uint64, count)
	m.Entries = make([]*raftpb.Entry, count)
	for i := range count {
		m.Entries[i], sizes[i] = newEntry(m.Index+1+i, c.Next(), raftpb.EntryType(c.Next()), nil), c.Next()
	}
	if memberBytes > 0 {
		var list pb.Membership
		if err := wire.ParseMessage(c.Bytes(memberBytes), &list); err != nil {
			return Message{}, err
		}
		m.Members = list.Members
	}
	for i, e := range m.Entries {
		e.Data = c.Bytes(sizes[i])
		if e.GetType() != raftpb.EntryNormal {
			if _, err := membershipOf(e); err != nil {
				return Message{}, err
			}
		}
	}
	if c.Bad || len(c.Rest) > 0 {
		return malformed()
	}
	return m, nil
}
