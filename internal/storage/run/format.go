// Package run reads and writes runs: immutable files that hold the events of one stretch of the
// log, sorted by (stream, number), and the token ranges that ended in it.
//
// A run is
//
//	blocks | span pages | ended pages | subject index | top | footer
//
// Everything after the blocks is the index. Only the top is kept in memory. The footer holds the
// top's checksum, the top holds the pages', and the span pages hold the blocks', so the footer's own
// checksum, which is part of the run's name, covers every byte. All are CRC-32C. Fixed-width
// numbers are little-endian.
//
// A block is a byte that names its codec, and about 32 KiB of events in that codec, which in zstd may be several frames:
//
//	size of the heads uvarint | heads | payloads
//
// A head is five varints, each the difference from the block's previous head: wire.SizeWord, token,
// log index, time label, and service time minus time label. In a block with fingerprints, which has a codec of
// its own, two more follow: the difference of the save's number, and as a uvarint the sum XOR the previous one.
//
// A span is a stream's consecutive events within one block. A span page is about 4 KiB of groups,
// one for each block:
//
//	size of the block uvarint (0: the group has only trimmed spans), its checksum u32, spans uvarint
//
// each followed by its spans, as uvarints: the stream minus that of the page's previous span, first
// number, count × 2 + 1 if trimmed, payload bytes, and the last event's log index minus the run's After.
//
// An ended page is about 4 KiB of ranges sorted by (stream, token), as uvarints: the stream minus
// that of the page's previous range, token, first number, count.
//
// The top has one fixed-width pageRef for each span page, then one for each ended page.
//
// Version 2 adds to each ended range its log index minus the run's After, and to the top each Cut and then a
// filter of the streams. It lets a stream lack the stretches during which it was in another set. The range of a token
// that saved has a 0 and the number of its last save before its first number.
//
// From version 4 of the cluster, a trimmed span with 1 for its payload bytes is a gap.
//
// Version 3 comes with version 5 of the cluster. It adds the subject index, which keys.go describes, a summary at the end
// of the top, a quick codec for blocks with fingerprints, and the column of subjects in column.go.
//
// From version 7 of the cluster, a block may begin with padding, or be nothing else if its spans are all trimmed. See patch.go.
package run

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/driftproof/driftproof/internal/net/wire"
)

const (
	version = 3
	magic   = "DPRUN\r\n"

	blockTarget = 32 << 10
	pageTarget  = 4 << 10
	// groupSpans bounds a group, so that tiny or trimmed spans cannot make a page huge.
	groupSpans = 256

	// Parsers refuse anything larger, before they allocate.
	maxBlock = 2 * wire.MaxEventBytes
	maxPage  = 64 << 10
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	// ErrDamaged is wrapped by every error about a run's bytes.
	ErrDamaged = errors.New("damaged")
)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// Error is a failure to read a run.
type Error struct {
	Run    Info
	Offset int64
	// InBlock is false if the failure was in the index.
	InBlock bool
	// InObject says that it was in an index which was read from the archive, and not from the node's own disk.
	InObject bool
	Err      error
}

func (e *Error) Error() string {
	return fmt.Sprintf("run %s at offset %d: %v", e.Run.Name(), e.Offset, e.Err)
}

func (e *Error) Unwrap() error { return e.Err }

// Event is one stored event.
type Event struct {
	Seq   wire.Seq
	Token wire.Token
	// UnixMilli is the leader's wall clock. It is a label and decides nothing.
	UnixMilli int64
	// Index and ServiceMilli are those of the log entry that stored the event.
	Index        uint64
	ServiceMilli int64
	// Data is the subject, which has SubjectLen bytes, and then the payload.
	Data       []byte
	SubjectLen uint8
	Batch      wire.Fingerprint
}

// Span describes the events of one stream with numbers from First up to, not including, End.
type Span struct {
	Shard      wire.ShardID
	First, End wire.Seq
	// Bytes is the size of their payloads.
	Bytes uint64
	// LastIndex is the log index of the last one.
	LastIndex uint64
	// Trimmed says that the events are gone. The span stays, so that a feed can tell what it missed.
	Trimmed bool
	// Gap says of a Trimmed span that its events were lost, and that the stream's earlier ones may be kept.
	Gap bool
}

// gapBytes stands in a gap's payload bytes. Any other trimmed span has 0 there.
const gapBytes = 1

// Header says what a run covers.
type Header struct {
	Extent
	// StartMilli and EndMilli are the service times of its first and last log entries.
	StartMilli, EndMilli int64
}

// footer is coded field by field, then come the magic, the version u8 and a checksum of it all.
type footer struct {
	Header
	Events                uint64
	IndexOffset           int64
	SpanPages, EndedPages uint32
	TopSum                uint32
	Cuts, FilterBytes     uint32
	version3              bool
}

const (
	// footerSize is that of version 1, which chainedFields more bytes precede in version 2.
	footerSize    = 61 + len(magic) + 1 + 4
	chainedFields = 24
)

func (f *footer) fields(chained bool) []any {
	fields := []any{&f.After, &f.Through, &f.Level, &f.StartMilli, &f.EndMilli, &f.Events, &f.IndexOffset, &f.SpanPages, &f.EndedPages, &f.TopSum}
	if chained {
		return append([]any{&f.AfterDigest, &f.Digest, &f.Cuts, &f.FilterBytes}, fields...)
	}
	return fields
}

func (f *footer) appendTo(b []byte) (_ []byte, sum uint32) {
	start, v := len(b), byte(1)
	if f.version3 {
		v = 3
	} else if f.chained() {
		v = 2
	}
	for _, field := range f.fields(f.chained()) {
		b, _ = binary.Append(b, le, field) // a number cannot fail
	}
	b = append(append(b, magic...), v)
	sum = checksum(b[start:])
	return le.AppendUint32(b, sum), sum
}

// parse reads a footer, whose version follows from its size.
func (f *footer) parse(b []byte) (sum uint32, err error) {
	body, sum := b[:len(b)-4], le.Uint32(b[len(b)-4:])
	switch v := body[len(body)-1]; {
	case string(body[len(body)-1-len(magic):len(body)-1]) != magic:
		return 0, damaged("it does not end like a run")
	case v == 0 || v > version:
		return 0, fmt.Errorf("%w %d: this program reads versions 1 to %d of the run format", wire.ErrVersion, v, version)
	case checksum(body) != sum:
		return 0, damaged("the footer's checksum does not match")
	}
	f.version3 = body[len(body)-1] == 3
	for _, field := range f.fields(len(b) > footerSize) {
		n, _ := binary.Decode(body, le, field) // the size is fixed
		body = body[n:]
	}
	return sum, nil
}

// key orders spans by their first number, and ended ranges by their token.
type key struct {
	shard  wire.ShardID
	number uint64
}

func (k key) less(o key) bool { return k.shard < o.shard || k.shard == o.shard && k.number < o.number }

// pageRef locates a page. Its fields are coded in this order.
type pageRef struct {
	first     key
	offset    int64 // from the start of the index
	size, sum uint32
	block     int64 // the offset of a span page's first block
}

const pageRefSize = 36

func (p pageRef) appendTo(b []byte) []byte {
	b = le.AppendUint64(le.AppendUint32(b, uint32(p.first.shard)), p.first.number)
	b = le.AppendUint32(le.AppendUint32(le.AppendUint64(b, uint64(p.offset)), p.size), p.sum)
	return le.AppendUint64(b, uint64(p.block))
}

// pageRefs are coded pageRefs, sorted by their first key.
type pageRefs []byte

func (t pageRefs) len() int { return len(t) / pageRefSize }

func (t pageRefs) at(i int) pageRef {
	b := t[i*pageRefSize:][:pageRefSize]
	return pageRef{key{wire.ShardID(le.Uint32(b)), le.Uint64(b[4:])}, int64(le.Uint64(b[12:])),
		le.Uint32(b[20:]), le.Uint32(b[24:]), int64(le.Uint64(b[28:]))}
}
