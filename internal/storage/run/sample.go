package run

import (
	"math/rand/v2"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// Sampled names one event of a run.
type Sampled struct {
	Shard wire.ShardID
	Seq   wire.Seq
}

// headBytes is about what an event adds to a block beside its payload.
const headBytes = 5

// Sample returns one event from each of n equal stretches of the blocks' bytes, or none if the run has no event. Each is from a
// pseudo-random place in its stretch, since streams of like size would put evenly spaced ones at the same place in every stream.
// The part of them that is trimmed is thus about the part of the blocks that a rewrite would free. It reads at most n pages, and no block.
func (r *Reader) Sample(n int) (sample []Sampled, _ error) {
	c := r.Seek(nil, 0, 0)
	defer c.Close()
	var spans []Span
	places := rand.New(rand.NewPCG(uint64(r.footer.IndexOffset), uint64(n))) //nolint:gosec // it need only follow no pattern
	for i := 0; i < n && r.footer.IndexOffset > 0; i++ {
		at := min(float64(r.footer.IndexOffset)*(float64(i)+places.Float64())/float64(n), float64(r.footer.IndexOffset)-0.5)
		if page := r.pageOfBlock(int64(at)); page >= c.nextPage {
			c.jump(page)
		}
		for c.group.offset+int64(c.group.size) <= int64(at) {
			if !c.step() {
				return nil, c.errOr(damaged("its pages do not list all its blocks"))
			}
			spans = c.restOfGroup(spans[:0])
		}
		if e, ok := eventAt(spans, (at-float64(c.group.offset))/float64(c.group.size)); ok {
			sample = append(sample, e)
		}
	}
	return sample, c.err
}

// KeptBytes reads the whole index, and returns about how much of the blocks a rewrite would keep.
func (r *Reader) KeptBytes(firstOf func(wire.ShardID) wire.Seq) (int64, error) {
	c := r.Seek(nil, 0, 0)
	defer c.Close()
	var kept, all float64
	for c.Next() {
		if span := c.Span(); !span.Trimmed {
			size := float64(span.Bytes)/float64(span.End-span.First) + headBytes
			kept += float64(span.End-min(max(firstOf(span.Shard), span.First), span.End)) * size
			all += float64(span.End-span.First) * size
		}
	}
	return int64(float64(r.footer.IndexOffset) * kept / max(all, 1)), c.Err()
}

func (c *FileCursor) errOr(err error) error {
	if c.err != nil {
		return c.err
	}
	return c.r.fail(c.r.footer.IndexOffset, err)
}

// restOfGroup appends the current span and the later ones of its group, and moves to the last of them.
func (c *FileCursor) restOfGroup(spans []Span) []Span {
	for spans = append(spans, c.span); c.group.left > 0 && c.step(); {
		spans = append(spans, c.span)
	}
	return spans
}

// eventAt returns the event that lies some part of the way through a block.
func eventAt(spans []Span, part float64) (e Sampled, ok bool) {
	size := func(s Span) float64 {
		if s.Trimmed {
			return 0
		}
		return float64(s.Bytes + headBytes*uint64(s.End-s.First))
	}
	var total float64
	for _, s := range spans {
		total += size(s)
	}
	at := part * total
	for _, s := range spans {
		if at < size(s) {
			return Sampled{s.Shard, s.First + wire.Seq(at/size(s)*float64(s.End-s.First))}, true
		}
		at -= size(s)
	}
	return e, false
}
