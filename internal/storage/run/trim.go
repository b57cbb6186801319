package run

import (
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// HoldsTrimmed reports whether the run has an event below its stream's first kept number. It reads only the index.
func (r *Reader) HoldsTrimmed(first func(wire.ShardID) wire.Seq) (bool, error) {
	return AnyTrimmed(r.Seek(nil, 0, 0), first)
}

// AnyTrimmed is HoldsTrimmed for the spans of a cursor, which it closes.
func AnyTrimmed(c Cursor, first func(wire.ShardID) wire.Seq) (bool, error) {
	defer c.Close()
	for kept := (firsts{of: first}); c.Next(); {
		if kept.cuts(c.Span()) {
			return true, nil
		}
	}
	return false, c.Err()
}

// KeepsAny reports whether the run has an event that is not below its stream's first kept number. It reads only the index.
func (r *Reader) KeepsAny(first func(wire.ShardID) wire.Seq) (bool, error) {
	c := r.Seek(nil, 0, 0)
	defer c.Close()
	for kept := (firsts{of: first}); c.Next(); {
		if !c.span.Trimmed && c.span.End > kept.get(c.span.Shard) {
			return true, nil
		}
	}
	return false, c.Err()
}

// WriteKept writes a run of the same extent, without the events below each stream's first kept number.
func (r *Reader) WriteKept(ctx context.Context, dst io.Writer, blocks io.ReaderAt, first func(wire.ShardID) wire.Seq, scratch func() (Scratch, error)) (Info, error) {
	c := r.Seek(blocks, 0, 0)
	defer c.Close()
	return Write(ctx, dst, Contents{Header: r.Header(), Spans: c, Ended: r.Ended(), Cuts: r.cuts, First: first, Scratch: scratch, Version3: r.Version3()})
}

// firsts asks for a stream's first kept number once, while its spans follow each other.
type firsts struct {
	of    func(wire.ShardID) wire.Seq
	asked bool
	shard wire.ShardID
	first wire.Seq
}

func (f *firsts) get(id wire.ShardID) wire.Seq {
	if !f.asked || id != f.shard {
		f.asked, f.shard, f.first = true, id, f.of(id)
	}
	return f.first
}

// cuts reports whether a span has an event that is to be left out.
func (f *firsts) cuts(s Span) bool { return !s.Trimmed && s.First < f.get(s.Shard) }

// wholeRun is a FileCursor, or a cursor that embeds one and so gives all its spans.
type wholeRun interface{ file() *FileCursor }

func (c *FileCursor) file() *FileCursor { return c }

// wholeRuns reports whether each part gives all of a run's spans as they are.
func (m *merged) wholeRuns() bool {
	return !slices.ContainsFunc(m.parts, func(c Cursor) bool { _, whole := c.(wholeRun); return !whole })
}

// copyBlock takes over the block that begins at the cursor's span as it is, unless some of its events are
// to be left out. It then moves the cursor to the block's last span. A rewrite thus compresses only what it changes.
// The block is unpacked only for its subjects, or if the events' sum is wanted.
func (w *writer) copyBlock(c *FileCursor, kept *firsts, sum bool) (copied bool) {
	if c.group.size == 0 || c.group.left+1 != c.group.spans || kept.cuts(c.span) {
		return false
	}
	ahead := *c // a group lies within one page, so this reads nothing
	w.copied = ahead.restOfGroup(w.copied[:0])
	if ahead.err != nil || slices.ContainsFunc(w.copied[1:], kept.cuts) {
		return false
	}
	w.endGroup()
	g := w.nextGroup()
	w.sums = w.sums && sum
	for i, s := range w.copied {
		if w.addStream(s.Shard); i > 0 {
			c.step()
		}
		if s.Trimmed {
			g.hashes = append(g.hashes, hashOfMark(s))
		} else if (w.sums || c.r.summary.Subjects || c.r.summary.Lost || w.footer.version3 != c.r.Version3()) && w.err == nil {
			var events []Event
			events, w.err = c.Events()
			for i := range events {
				g.hashes = w.note(g.hashes, s.Shard, &events[i])
			}
		}
	}
	if w.err == nil && !c.loaded {
		w.err = c.readBlock()
	}
	g.spans, g.packed = append(g.spans, w.copied...), append(g.packed, unpadded(c.packed)...)
	w.err, w.footer.Events = cmp.Or(w.err, w.ctx.Err()), w.footer.Events+c.group.events
	return true
}

// fillsBlock reports whether a block is so full of one stream that a merge would gain nothing by packing it anew.
func fillsBlock(spans int, first Span) bool { return spans == 1 && first.Bytes >= blockTarget/2 }

// copyLoneBlock is copyBlock for a merge, which can take over a block that the current span fills.
func (w *writer) copyLoneBlock(m *merged, kept *firsts) bool {
	if m.ahead || !fillsBlock(1, m.span) {
		return false
	}
	part, ok := m.parts[m.order.part()].(wholeRun)
	return ok && part.file().group.spans == 1 && part.file().r.info.chained() && w.copyBlock(part.file(), kept, true)
}

// MayHaveGaps reports whether the run may mark some events as lost.
func (r *Reader) MayHaveGaps() bool { return !r.Version3() || r.summary.Lost }
