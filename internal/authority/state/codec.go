package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func appendBytes[T string | []byte](b []byte, v T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(v))), v...)
}

// decoder reads a snapshot's items. Its first error sticks, and every later read gives zero.
type decoder struct {
	src     io.Reader
	version uint8
	block   bytes.Buffer
	blocks  int
	rest    []byte
	err     error
}

func (d *decoder) ok() bool { return d.err == nil }

// require fails unless the condition holds, and says whether all is still well.
func (d *decoder) require(condition bool, problem string) bool {
	if !condition && d.ok() {
		d.err, d.rest = fmt.Errorf("%w: block %d: %s", wire.ErrGarbled, d.blocks, problem), nil
	}
	return d.ok()
}

// read takes exactly n bytes from the source. Memory grows only as they really arrive.
func (d *decoder) read(n int64) []byte {
	d.block.Reset()
	if d.ok() {
		_, err := io.CopyN(&d.block, d.src, n)
		if d.require(!errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF), "the snapshot is cut short") {
			d.err = err
		}
	}
	return d.block.Bytes()
}

// item comes before each item, and says whether to go on.
func (d *decoder) item() bool {
	for len(d.rest) == 0 && d.ok() { // a block that has only spare ids is empty
		d.blocks++
		if header := d.read(blockHeader); d.ok() {
			size, sum := binary.LittleEndian.Uint32(header), binary.LittleEndian.Uint32(header[4:])
			if body := d.read(int64(size)); d.require(crc32.Checksum(body, castagnoli) == sum, "the checksum does not match") {
				d.rest = body
			}
		}
	}
	return d.ok()
}

// upTo reads a number that is at most limit.
func (d *decoder) upTo(limit uint64) uint64 {
	v, n := binary.Uvarint(d.rest)
	if !d.require(n > 0 && v <= limit, "a number is missing or out of range") {
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

// below reads an index into n things.
func (d *decoder) below(n int) uint64 {
	d.require(n > 0, "it refers to something of which there is none")
	return d.upTo(uint64(n - 1))
}

// large is above any real count or time, and leaves room to add without overflow.
const large = 1 << 61

func (d *decoder) any() uint64             { return d.upTo(math.MaxUint64) }
func (d *decoder) count() uint64           { return d.upTo(large) }
func (d *decoder) uint32() uint32          { return uint32(d.upTo(math.MaxUint32)) }
func (d *decoder) bool() bool              { return d.upTo(1) == 1 }
func (d *decoder) duration() time.Duration { return time.Duration(d.upTo(large)) }
func (d *decoder) token() wire.Token       { return wire.Token(d.upTo(tokenLimit - 1)) }

// bytes returns at most limit bytes, which are valid until the next item.
func (d *decoder) bytes(limit uint64) []byte {
	n := d.upTo(limit)
	if !d.require(n <= uint64(len(d.rest)), "a string runs past the end") {
		return nil
	}
	v := d.rest[:n]
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) text(limit uint64) string {
	v := d.bytes(limit)
	d.require(utf8.Valid(v), "a string is not UTF-8")
	return string(v)
}

func (d *decoder) name() string {
	name := string(d.bytes(wire.MaxNameBytes))
	d.require(wire.CheckName(name) == nil, "a name is not valid")
	return name
}

// readMessages reads n items that are each a protobuf message.
func readMessages[M any, P interface {
	*M
	proto.Message
}](d *decoder, n uint64) []P {
	var messages []P
	for ; n > 0 && d.item(); n-- {
		msg := P(new(M))
		d.require(proto.Unmarshal(d.bytes(large), msg) == nil, "a message cannot be parsed")
		messages = append(messages, msg)
	}
	return messages
}
