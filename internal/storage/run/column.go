package run

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/varint"
)

// A block whose codec has withColumn keeps its events' subjects apart, where they take half the room that they would among the payloads:
//
//	codec | size of the column uvarint | column | the rest, as in any block but with no subjects
//
// The column is in zstd. It is the prefix that all the subjects share, after its size as a uvarint, and then the remainder of each.
// See journal/subject-index.md.
const (
	withColumn = 0x10
	// Fewer subjects than this do not pay for the column's frame.
	fewestInColumn = 16
)

// cut is where a subject lies among a block's payloads.
type cut struct{ from, to int }

// columnCoder has the memory that making a column takes.
type columnCoder struct {
	zstd                 *zstd.Encoder
	column, packed, rest []byte
}

var columnCoders = sync.Pool{New: func() any {
	return &columnCoder{zstd: newZstdEncoder(zstd.WithAllLitEntropyCompression(true))} // ids have few symbols, but no repeats
}}

// wantsColumn says no to payloads that repeat their subjects, which then cost only a reference each.
func wantsColumn(payloads []byte, subjects []cut) bool {
	return len(subjects) >= fewestInColumn && !bytes.Contains(payloads[subjects[0].to:subjects[1].from], payloads[subjects[0].from:subjects[0].to])
}

// compressApart is pack for a block with a column.
func compressApart(buf, raw []byte, subjects []cut, codec byte, pack packer) []byte {
	c := columnCoders.Get().(*columnCoder)
	defer columnCoders.Put(c)
	headBytes, n := binary.Uvarint(raw)
	payloads := raw[n+int(headBytes):]
	prefix := payloads[subjects[0].from:subjects[0].to]
	for _, s := range subjects {
		for !bytes.HasPrefix(payloads[s.from:s.to], prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	c.column, c.rest = append(binary.AppendUvarint(c.column[:0], uint64(len(prefix))), prefix...), append(c.rest[:0], raw[:n+int(headBytes)]...)
	at := 0
	for _, s := range subjects {
		c.column, c.rest, at = append(c.column, payloads[s.from+len(prefix):s.to]...), append(c.rest, payloads[at:s.from]...), s.to
	}
	c.rest, c.packed = append(c.rest, payloads[at:]...), c.zstd.EncodeAll(c.column, c.packed[:0])
	buf = append(binary.AppendUvarint(append(buf[:0], codec|withColumn), uint64(len(c.packed))), c.packed...)
	c.packed = pack(c.packed, c.rest, codec)
	return append(buf, c.packed[1:]...)
}

// columnReader joins a block's subjects to their payloads again.
type columnReader struct {
	column, prefix, joined []byte
	remainders             varint.Reader
}

// open returns what follows the column.
func (c *columnReader) open(body []byte) (rest []byte, err error) {
	r := varint.Reader{Rest: body}
	c.column, err = zstdDecoder().DecodeAll(r.Bytes(r.Next()), c.column[:0])
	c.remainders = varint.Reader{Rest: c.column, Bad: r.Bad}
	c.prefix, c.joined = c.remainders.Bytes(c.remainders.Next()), c.joined[:0]
	return r.Rest, err
}

// takeData is Event.TakeData for payloads that lack their subjects.
func (c *columnReader) takeData(e *Event, payloads *varint.Reader, word uint64) {
	size, subjectLen := wire.SplitSize(word)
	if subjectLen == 0 {
		e.TakeData(payloads, word)
		return
	}
	remainder, payload := c.remainders.Bytes(uint64(int(subjectLen)-len(c.prefix))), payloads.Bytes(size-uint64(subjectLen))
	if payloads.Bad = payloads.Bad || c.remainders.Bad || len(c.joined) > maxBlock; !payloads.Bad {
		start := len(c.joined)
		c.joined = append(append(append(c.joined, c.prefix...), remainder...), payload...)
		e.Data, e.SubjectLen = c.joined[start:len(c.joined):len(c.joined)], subjectLen
	}
}

func (c *columnReader) usedUp() bool { return !c.remainders.Bad && len(c.remainders.Rest) == 0 }
