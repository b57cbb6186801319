package tail

import (
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/store/run"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// gatherEvents is how many events a cursor looks up at once. Their cache misses overlap.
	gatherEvents = 128
	// A span ends at about the size of a run's block, since a page of the feed takes spans whole.
	spanBytes = 32 << 10
)

// sorted is a run.Cursor over part of a window.
type sorted struct {
	w *Window
	// left holds stream<<32 | record number, for the events not yet gathered. It points into keys or spare.
	left, keys, spare []uint64

	shards [gatherEvents]wire.ShardID
	events [gatherEvents]run.Event
	// The current span is events[from:end], and the gathered events end at gathered.
	from, end, gathered int
	span                run.Span
	touched             byte // keeps the compiler from dropping the reads
}

var sorters = sync.Pool{New: func() any { return new(sorted) }}

// Sorted returns a cursor over the events with log indexes above after, through through, from event
// seq of the given stream on. The cursor holds the window until it is closed.
func (w *Window) Sorted(after, through uint64, shard wire.ShardID, seq wire.Seq) run.Cursor {
	w.refs.Add(1)
	c := sorters.Get().(*sorted)
	c.w, c.keys = w, c.keys[:0]
	var bits wire.ShardID
	if entries := w.between(after, through); len(entries) > 0 {
		first, end := entries[0].first, entries[len(entries)-1].end
		c.keys = slices.Grow(c.keys, int(end-first))
		for n := first; n < end; n++ {
			if r := &w.records[n]; r.shard > shard || r.shard == shard && r.seq >= seq {
				c.keys, bits = append(c.keys, uint64(r.shard)<<32|uint64(n)), bits|r.shard
			}
		}
	}
	c.sort(bits)
	c.left = c.keys
	return c
}

// sort is a radix sort by stream. It is stable, and log order is each stream's order.
func (c *sorted) sort(bits wire.ShardID) {
	const digit = 11
	c.spare = slices.Grow(c.spare[:0], len(c.keys))[:len(c.keys)]
	for shift := 32; bits != 0; shift, bits = shift+digit, bits>>digit {
		var starts [1 << digit]uint32
		for _, k := range c.keys {
			starts[k>>shift%(1<<digit)]++
		}
		sum := uint32(0)
		for i, n := range starts {
			starts[i], sum = sum, sum+n
		}
		for _, k := range c.keys {
			at := &starts[k>>shift%(1<<digit)]
			c.spare[*at] = k
			*at++
		}
		c.keys, c.spare = c.spare, c.keys
	}
}

func (c *sorted) Next() bool {
	if c.end == c.gathered {
		c.end, c.gathered = 0, min(len(c.left), gatherEvents)
		for i, k := range c.left[:c.gathered] {
			c.shards[i], c.events[i] = wire.ShardID(k>>32), c.w.event(&c.w.records[uint32(k)])
		}
		c.touch()
		if c.left = c.left[c.gathered:]; c.gathered == 0 {
			return false
		}
	}
	c.from = c.end
	first := c.events[c.from].Seq
	s := run.Span{Shard: c.shards[c.from], First: first, End: first}
	// A break in the numbers ends the span, so that whoever checks the spans' order sees it.
	for ; c.end < c.gathered && s.Bytes < spanBytes && c.shards[c.end] == s.Shard && c.events[c.end].Seq == s.End; c.end++ {
		e := &c.events[c.end]
		s.End, s.Bytes, s.LastIndex = s.End+1, s.Bytes+uint64(len(e.Data)), e.Index
	}
	c.span = s
	return true
}

// touch brings the gathered payloads into the cache together. Copying them would wait for each in turn.
func (c *sorted) touch() {
	const line, most = 64, 256
	var sum byte
	for i := range c.gathered {
		data := c.events[i].Data
		for at := 0; at < min(len(data), most); at += line {
			sum += data[at]
		}
	}
	c.touched = sum
}

func (c *sorted) Span() run.Span               { return c.span }
func (c *sorted) Events() ([]run.Event, error) { return c.events[c.from:c.end], nil }
func (c *sorted) Err() error                   { return nil }

func (c *sorted) Close() {
	w := c.w
	*c = sorted{keys: c.keys, spare: c.spare} // no pointer into the window may outlive it
	sorters.Put(c)
	w.Release()
}
