package run

import (
	"io"
	"sync"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/varint"
)

// Cursor walks spans in the order of (stream, number).
type Cursor interface {
	// Next moves to the next span. When it returns false, Err says whether that was a failure.
	Next() bool
	Span() Span
	// Events returns the events of a span that is not Trimmed. They are valid until the next call of Next.
	Events() ([]Event, error)
	Err() error
	Close()
}

// FileCursor is a Cursor over a run. It reads a block only if Events asks for it.
type FileCursor struct {
	r      *Reader
	blocks io.ReaderAt
	err    error

	target key // spans that end at or before it are passed over
	behind bool

	nextPage int
	page     varint.Reader // what is left of the current page
	group    group
	span     Span
	at       uint64 // how many of the group's events come before the span

	loaded                bool // events holds the group's block
	events                []Event
	pageBuf, packed, data []byte
	subjects              columnReader

	// stretches are those that LookUp found and that have not been passed, the last one first.
	stretches []int64
}

type group struct {
	offset     int64
	size, left uint64 // of the block, and of the spans not yet read
	spans      uint64 // all of them
	sum        uint32
	events     uint64 // in the spans read so far
}

var cursors = sync.Pool{New: func() any { return new(FileCursor) }}

// Seek returns a cursor whose first span holds the given event or is the first one after it.
// The run's blocks are read from blocks.
func (r *Reader) Seek(blocks io.ReaderAt, shard wire.ShardID, seq wire.Seq) *FileCursor {
	c := cursors.Get().(*FileCursor)
	c.r, c.blocks, c.target = r, blocks, key{shard, uint64(seq)}
	c.nextPage = r.spans.search(c.target)
	return c
}

// Close implements Cursor.
func (c *FileCursor) Close() {
	*c = FileCursor{events: c.events, pageBuf: c.pageBuf, packed: c.packed, data: c.data, subjects: c.subjects}
	cursors.Put(c)
}

// Span implements Cursor.
func (c *FileCursor) Span() Span { return c.span }

// Err implements Cursor.
func (c *FileCursor) Err() error { return c.err }

// PassedEarlier reports, after the first Next, whether the run holds earlier events of the stream sought.
func (c *FileCursor) PassedEarlier() bool { return c.behind }

// BeginsBlock reports whether the span is the first of its block's.
func (c *FileCursor) BeginsBlock() bool { return c.group.left+1 == c.group.spans }

type blockwise interface{ BeginsBlock() bool }

// BeginsBlock reports whether a cursor knows its span to be the first of a block.
func BeginsBlock(c Cursor) bool {
	b, ok := c.(blockwise)
	return ok && b.BeginsBlock()
}

// Next implements Cursor.
func (c *FileCursor) Next() bool {
	for c.step() {
		if c.target.less(key{c.span.Shard, uint64(c.span.End)}) {
			return true
		}
		c.behind = c.span.Shard == c.target.shard
	}
	return false
}

func (c *FileCursor) step() bool {
	if c.err != nil {
		return false
	}
	shardBefore, endBefore, d := c.span.Shard, c.span.End, &c.page
	shard := shardBefore
	if c.group.left == 0 {
		offset := c.group.offset + int64(c.group.size)
		if len(d.Rest) == 0 {
			if c.nextPage >= c.r.spans.len() {
				return false
			}
			ref := c.r.spans.at(c.nextPage)
			if c.pageBuf, c.err = c.r.readPage(c.pageBuf, ref); c.err != nil {
				return false
			}
			d.Rest, shard, offset = c.pageBuf, 0, ref.block
			c.nextPage++
		}
		c.group, c.loaded = group{offset: offset, size: d.Next(), sum: d.Uint32(), left: d.Next()}, false
		c.group.spans = c.group.left
	}
	var row [5]uint64
	d.Fill(row[:])
	s, count := &c.span, row[2]
	s.Shard, s.First, s.End, s.Trimmed = shard+wire.ShardID(row[0]), wire.Seq(row[1]), wire.Seq(row[1]+count>>1), count&1 == 1
	s.Bytes, s.LastIndex = row[3], c.r.info.After+row[4]
	if s.Gap = s.Trimmed && s.Bytes == gapBytes; s.Gap {
		s.Bytes = 0
	}
	c.at = c.group.events
	if !s.Trimmed {
		c.group.events += count >> 1
	}
	if d.Bad || c.group.left == 0 || c.group.size > maxBlock || c.group.events > maxBlock || !s.follows(shardBefore, endBefore, c.r.info.chained()) {
		c.err = c.r.fail(c.r.footer.IndexOffset+c.r.spans.at(c.nextPage-1).offset, damaged("a page's spans are malformed or out of order"))
		return false
	}
	c.group.left--
	return true
}

func (c *FileCursor) failBlock(err error) error {
	e := c.r.fail(c.group.offset, err)
	e.InBlock = true
	return e
}

func (c *FileCursor) readBlock() (err error) {
	if c.packed, err = readChecked(c.blocks, c.packed, c.group.offset, int(c.group.size), c.group.sum); err != nil {
		return c.failBlock(err)
	}
	return nil
}

// Events implements Cursor.
func (c *FileCursor) Events() ([]Event, error) {
	if !c.loaded {
		if err := c.readBlock(); err != nil {
			return nil, err
		}
		if err := c.unpack(); err != nil {
			return nil, c.failBlock(err)
		}
		c.loaded = true
	}
	if c.group.events > uint64(len(c.events)) {
		return nil, c.failBlock(damaged("a block holds fewer events than its spans"))
	}
	events := c.events[c.at:c.group.events]
	for i := range events {
		events[i].Seq = c.span.First + wire.Seq(i)
	}
	return events, nil
}

func (c *FileCursor) unpack() (err error) {
	block := unpadded(c.packed)
	if len(block) == 0 {
		return damaged("a block is empty")
	}
	codec, apart, body := block[0]&^withColumn, block[0]&withColumn != 0, block[1:]
	if apart {
		if body, err = c.subjects.open(body); err != nil {
			return damaged("a block's subjects do not decompress: %v", err)
		}
	}
	if c.data, err = decompress(c.data, codec, body); err != nil {
		return damaged("a block does not decompress: %v", err)
	}
	payloads := varint.Reader{Rest: c.data}
	heads := varint.Reader{Rest: payloads.Bytes(payloads.Next())}
	c.events = c.events[:0]
	var row [7]uint64
	coded := row[:5]
	if isFingerprinted(codec) {
		coded = row[:]
	}
	for h := (head{}); len(heads.Rest) > 0; {
		heads.Fill(coded)
		h.size += varint.Unzigzag(row[0])
		h.token += varint.Unzigzag(row[1])
		h.index += varint.Unzigzag(row[2])
		h.label += varint.Unzigzag(row[3])
		h.skew += varint.Unzigzag(row[4])
		h.batch.Save += uint64(varint.Unzigzag(row[5]))
		h.batch.Sum ^= uint32(row[6])
		// Setting the fields in place spares a copy, which would wait for the stores before it.
		c.events = append(c.events, Event{})
		e := &c.events[len(c.events)-1]
		e.Token, e.UnixMilli, e.Index, e.ServiceMilli = wire.Token(h.token), h.label, uint64(h.index), h.label+h.skew
		if e.Batch.Save, e.Batch.Sum = h.batch.Save, h.batch.Sum; apart {
			c.subjects.takeData(e, &payloads, uint64(h.size))
		} else {
			e.TakeData(&payloads, uint64(h.size))
		}
	}
	if heads.Bad || payloads.Bad || len(payloads.Rest) > 0 || apart && !c.subjects.usedUp() {
		return damaged("a block's heads do not match its payloads")
	}
	return nil
}
