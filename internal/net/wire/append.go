package wire

import (
	"encoding/binary"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// Append is an atomic batch of events for one shard. Its head is coded as
//
//	secret u64, then uvarints: shard, token, seq, count, size of the events, size of the cursor; cursor
//
// and each of its events as a uvarint SizeWord and the bytes.
type Append struct {
	Secret Secret
	Token  Token
	Seq    Seq // the number that the first event must get
	Shard  ShardID
	Count  uint32 // 0 for a Save
	Size   uint32 // of the coded events
	Cursor []byte // empty if there is none
}

// AppendEvent appends one coded event.
func AppendEvent(b, event []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(event))), event...)
}

// CodedSize returns the size of the events once they are coded.
func CodedSize(events [][]byte) (size uint32) {
	for _, e := range events {
		size += uint32(protowire.SizeBytes(len(e)))
	}
	return size
}

// NextEvent splits the first event off coded events. Its bytes begin with its subject.
func NextEvent(events []byte) (event []byte, subjectLen uint8, rest []byte, ok bool) {
	word, n := binary.Uvarint(events)
	size, subjectLen := SplitSize(word)
	if n <= 0 || size > uint64(len(events)-n) {
		return nil, 0, nil, false
	}
	end := n + int(size)
	return events[n:end:end], subjectLen, events[end:], true
}

// CheckEvents says why these are not the coded events of a, within the limits.
func (a *Append) CheckEvents(events []byte) error {
	if a.IsSave() {
		return a.checkParts(events)
	}
	total, err := measure(events, a.Count)
	if err != nil {
		return err
	}
	return checkBatch(len(a.Cursor), int(a.Count), total)
}

// measure returns the size of the subjects and payloads of so many coded events.
func measure(events []byte, claimed uint32) (total int, _ error) {
	count := 0
	for len(events) > 0 {
		event, subjectLen, rest, ok := NextEvent(events)
		if !ok {
			return 0, garbled("an event runs past the end of its append")
		}
		if subjectLen > 0 || len(event) > MaxEventBytes {
			if err := checkEvent(event[:subjectLen], len(event)-int(subjectLen)); err != nil {
				return 0, err
			}
		}
		count, total, events = count+1, total+len(event), rest
	}
	if count != int(claimed) {
		return 0, garbled("an append claims %d events and holds %d", claimed, count)
	}
	return total, nil
}

func (a *Append) appendHead(b []byte) []byte {
	b = le.AppendUint64(b, uint64(a.Secret))
	for _, v := range [...]uint64{uint64(a.Shard), uint64(a.Token), uint64(a.Seq), uint64(a.Count), uint64(a.Size), uint64(len(a.Cursor))} {
		b = binary.AppendUvarint(b, v)
	}
	return append(b, a.Cursor...)
}

func (a *Append) parseHead(b []byte) (rest []byte, err error) {
	if len(b) < 8 {
		return nil, garbled("an append's head is cut short")
	}
	a.Secret, b = Secret(le.Uint64(b)), b[8:]
	var v [6]uint64
	for i := range v {
		var n int
		if v[i], n = binary.Uvarint(b); n <= 0 {
			return nil, garbled("an append's head is cut short")
		}
		b = b[n:]
	}
	if v[0]|v[3]|v[4] > math.MaxUint32 || v[5] > uint64(len(b)) {
		return nil, garbled("an append's head is out of range")
	}
	a.Shard, a.Token, a.Seq, a.Count, a.Size = ShardID(v[0]), Token(v[1]), Seq(v[2]), uint32(v[3]), uint32(v[4])
	a.Cursor = b[:v[5]:v[5]]
	return b[v[5]:], nil
}

// AppendTagged begins one item of an Appends frame, with a tag u32 that the ack echoes and the head.
// The coded events must follow.
func AppendTagged(b []byte, tag uint32, a *Append) []byte {
	return a.appendHead(le.AppendUint32(b, tag))
}

// SetTag replaces the tag of an item that AppendTagged began.
func SetTag(item []byte, tag uint32) {
	_, item = cutMark(item)
	le.PutUint32(item, tag)
}

// ParseTagged reads one item of an Appends frame into a, and passes over any ErasureMark. The results point into b.
func ParseTagged(b []byte, a *Append) (tag uint32, events, rest []byte, err error) {
	if _, b = cutMark(b); len(b) < 4 {
		return 0, nil, nil, garbled("an append is cut short")
	}
	if rest, err = a.parseHead(b[4:]); err != nil {
		return 0, nil, nil, err
	}
	if int(a.Size) > len(rest) {
		return 0, nil, nil, garbled("an append's events run past the end of the frame")
	}
	return le.Uint32(b), rest[:a.Size:a.Size], rest[a.Size:], nil
}

// Status is the answer to one copy of an append.
type Status uint8

// The answers to an append.
const (
	// Stored means that this batch, and so every earlier one of its token, is durable.
	Stored Status = 1 + iota
	// Repeated means that the numbers were stored before, under this token. For a Go client the door makes it Stored.
	// For others the server compares and answers Stored or Conflict, unless what it would compare with is gone.
	Repeated
	// OutOfOrder means that an earlier batch is missing. Send again, in order.
	OutOfOrder
	// Fenced means that the token is not the shard's live grant. An earlier copy may have been stored: settle.
	Fenced
	// Conflict means that the numbers belong to other bytes, or to another cursor.
	Conflict
	// CursorRequired means that the stream has a cursor and the append has none.
	CursorRequired
	// Busy is push-back. Send again unchanged, a little later.
	Busy
	// DiskFull is push-back until space is freed. Send again unchanged, later.
	DiskFull
	// Misplaced means that the events are for a shard that the lease does not cover.
	Misplaced
	// SetStopped is push-back for the shards of one storage set, which has stopped or is too far behind with sealing,
	// and not for the connection. Send again unchanged, later.
	SetStopped
	// Unmarked is a server's answer to a door, from version 5: the repeated numbers are of events from before version 4, which do not
	// say what batch they came in. The door ends the token and answers Fenced.
	Unmarked
)

// IsPushBack reports whether the append was turned back undecided, and should be sent again later.
func (s Status) IsPushBack() bool { return s == Busy || s == DiskFull || s == SetStopped }

func (s Status) String() string {
	names := [...]string{Stored: "stored", Repeated: "repeated", OutOfOrder: "out of order", Fenced: "fenced",
		Conflict: "conflict", CursorRequired: "cursor required", Busy: "busy", DiskFull: "disk full", Misplaced: "misplaced",
		SetStopped: "the shard's storage set has stopped", Unmarked: "unmarked"}
	if s == 0 || int(s) >= len(names) {
		return fmt.Sprintf("status %d", uint8(s))
	}
	return names[s]
}

// Ack answers an append: tag u32, shard u32, token u64, seq u64, status u8.
type Ack struct {
	Token  Token
	Seq    Seq
	Tag    uint32
	Shard  ShardID
	Status Status
}

// AckSize is the size of a coded Ack.
const AckSize = 25

// AppendTo appends the coded ack.
func (a Ack) AppendTo(b []byte) []byte {
	b = le.AppendUint32(le.AppendUint32(b, a.Tag), uint32(a.Shard))
	return append(le.AppendUint64(le.AppendUint64(b, uint64(a.Token)), uint64(a.Seq)), byte(a.Status))
}

// AckTag returns the tag of the coded ack that b starts with.
func AckTag(b []byte) uint32 { return le.Uint32(b) }

// ParseAck reads one item of an Acks frame.
func ParseAck(b []byte) (a Ack, rest []byte, err error) {
	if len(b) < AckSize {
		return a, nil, garbled("an ack is cut short")
	}
	return Ack{Tag: AckTag(b), Shard: ShardID(le.Uint32(b[4:])), Token: Token(le.Uint64(b[8:])),
		Seq: Seq(le.Uint64(b[16:])), Status: Status(b[24])}, b[AckSize:], nil
}

// Notice hints that a session's holdings have reached a version: secret u64, version u64.
// A client that is behind asks for the changes. Losing one costs only time.
type Notice struct {
	Secret  Secret
	Version uint64
}

// SessionEnded as a notice's version hints that the session has ended.
const SessionEnded = math.MaxUint64

// AppendTo appends the coded notice.
func (n Notice) AppendTo(b []byte) []byte {
	return le.AppendUint64(le.AppendUint64(b, uint64(n.Secret)), n.Version)
}

// ParseNotice reads one item of a Notices frame.
func ParseNotice(b []byte) (n Notice, rest []byte, err error) {
	if len(b) < 16 {
		return n, nil, garbled("a notice is cut short")
	}
	return Notice{Secret(le.Uint64(b)), le.Uint64(b[8:])}, b[16:], nil
}
