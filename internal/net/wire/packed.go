package wire

import (
	"sync"

	"github.com/minio/minlz"

	"github.com/driftproof/driftproof/internal/varint"
)

// A packed page of the feed keeps its events' heads and payloads apart, so that a server can pass on the payloads as a
// storage node compressed them. The heads are one packed block, and the payloads, one after another, are in any number.
//
// A block is uvarints of its size before compression and of its codec, and then its bytes.
// A head is uvarints of the number, the token, the time label, the payload's size and the name's size, and then the
// name. An empty name stands for that of the head before.

// Pack appends b as a block.
func Pack(dst, b []byte) []byte {
	dst = varint.Append(dst, uint64(len(b)), codecNone)
	if len(b) > minlz.MaxBlockSize {
		return append(dst, b...)
	}
	at := len(dst) - 1
	dst, codec := compress(dst, b)
	dst[at] = codec
	return dst
}

// Unpack appends the bytes of a block.
func Unpack(dst, block []byte) ([]byte, error) {
	r := varint.Reader{Rest: block}
	if size, codec := r.Next(), r.Next(); !r.Bad && size <= MaxFrame && codec <= codecHuffman {
		if dst, ok := decompress(dst, r.Rest, byte(codec), int(size)); ok {
			return dst, nil
		}
	}
	return dst, garbled("a compressed block is damaged")
}

// PageHead is an event of a packed page, without its payload.
type PageHead struct {
	Name      []byte
	Seq       Seq
	Token     Token
	UnixMilli int64
	Size      int
}

// Append appends the head.
func (h PageHead) Append(b []byte) []byte {
	return append(varint.Append(b, uint64(h.Seq), uint64(h.Token), uint64(h.UnixMilli), uint64(h.Size), uint64(len(h.Name))), h.Name...)
}

var unpacked = sync.Pool{New: func() any { return new([]byte) }}

// UnpackPage yields a packed page's events. The name and the payload are valid only during the call.
func UnpackPage(heads []byte, payloads [][]byte, yield func(PageHead, []byte)) (err error) {
	buf := unpacked.Get().(*[]byte)
	defer unpacked.Put(buf)
	*buf, err = Unpack((*buf)[:0], heads)
	split := len(*buf)
	for _, block := range payloads {
		if err == nil && len(*buf) <= MaxFrame {
			*buf, err = Unpack(*buf, block)
		}
	}
	r, data := varint.Reader{Rest: (*buf)[:split]}, varint.Reader{Rest: (*buf)[split:]}
	for named := false; err == nil && len(r.Rest) > 0; {
		h := PageHead{Seq: Seq(r.Next()), Token: Token(r.Next()), UnixMilli: int64(r.Next())}
		payload := data.Bytes(r.Next())
		h.Size, h.Name = len(payload), r.Bytes(r.Next())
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
