package wire

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/varint"
)

// A packed page of the feed keeps its events' heads and payloads apart, so that a server can pass on the payloads as a
// storage node compressed them. The heads are one packed block, and the payloads, one after another, are in any number.
//
// A block is one or more pieces. A piece is uvarints of its size before compression and of its codec, its size after as a u32, and then its bytes.
// A head is uvarints of the number, the token, the time label, the event's SizeWord and the name's size, and then the
// name. An empty name stands for that of the head before.

// pieceBytes are compressed at a time. That runs in assembly, which Go cannot interrupt, and so holds up all other goroutines whenever
// the garbage collector must stop them. Small pieces also stay in the processor's cache.
const pieceBytes = 64 << 10

// Pack appends b as a block.
func Pack(dst, b []byte) []byte {
	for more := true; more; more = len(b) > 0 {
		piece := b[:min(len(b), pieceBytes)]
		b, dst = b[len(piece):], le.AppendUint32(varint.Append(dst, uint64(len(piece)), codecNone), 0)
		start := len(dst)
		var codec byte
		dst, codec = compress(dst, piece)
		dst[start-5] = codec
		le.PutUint32(dst[start-4:], uint32(len(dst)-start))
	}
	return dst
}

// Unpack appends the bytes of a block.
func Unpack(dst, block []byte) ([]byte, error) {
	r, limit := varint.Reader{Rest: block}, len(dst)+MaxFrame
	for more := true; more; more = len(r.Rest) > 0 {
		size, codec := r.Next(), r.Next()
		piece := r.Bytes(uint64(r.Uint32()))
		ok := !r.Bad && size <= pieceBytes && codec <= codecHuffman && len(dst) < limit
		if ok {
			dst, ok = decompress(dst, piece, byte(codec), int(size))
		}
		if !ok {
			return dst, garbled("a compressed block is damaged")
		}
	}
	return dst, nil
}

// PageHead is an event of a packed page, without its payload.
type PageHead struct {
	Name      []byte
	Seq       Seq
	Token     Token
	UnixMilli int64
	// The event has Size bytes, of which the first SubjectLen are its subject.
	Size       int
	SubjectLen uint8
}

// Append appends the head.
func (h PageHead) Append(b []byte) []byte {
	return append(varint.Append(b, uint64(h.Seq), uint64(h.Token), uint64(h.UnixMilli), SizeWord(h.Size, h.SubjectLen), uint64(len(h.Name))), h.Name...)
}

var unpacked = sync.Pool{New: func() any { return new([]byte) }}

func unpackAll(dst []byte, blocks [][]byte) (_ []byte, err error) {
	for _, block := range blocks {
		if len(dst) > MaxFrame {
			return dst, garbled("a page is too large")
		}
		if dst, err = Unpack(dst, block); err != nil {
			break
		}
	}
	return dst, err
}

// UnpackMessage parses a message that was packed in blocks.
func UnpackMessage(blocks [][]byte, m proto.Message) (err error) {
	buf := unpacked.Get().(*[]byte)
	defer unpacked.Put(buf)
	if *buf, err = unpackAll((*buf)[:0], blocks); err != nil {
		return err
	}
	return ParseMessage(*buf, m)
}

// UnpackPage yields a packed page's events. The name and the payload are valid only during the call.
func UnpackPage(heads []byte, payloads [][]byte, yield func(PageHead, []byte)) (err error) {
	buf := unpacked.Get().(*[]byte)
	defer unpacked.Put(buf)
	*buf, err = Unpack((*buf)[:0], heads)
	split := len(*buf)
	if err == nil {
		*buf, err = unpackAll(*buf, payloads)
	}
	r, data := varint.Reader{Rest: (*buf)[:split]}, varint.Reader{Rest: (*buf)[split:]}
	for named := false; err == nil && len(r.Rest) > 0; {
		h := PageHead{Seq: Seq(r.Next()), Token: Token(r.Next()), UnixMilli: int64(r.Next())}
		size, subjectLen := SplitSize(r.Next())
		payload := data.Bytes(size)
		h.Size, h.SubjectLen, h.Name = len(payload), subjectLen, r.Bytes(r.Next())
		if named = named || len(h.Name) > 0; r.Bad || data.Bad || !named {
			return garbled("a page's heads are cut short")
		}
		yield(h, payload)
	}
	if err == nil && len(data.Rest) > 0 {
		return garbled("a page has more payloads than heads")
	}
	return err
}
