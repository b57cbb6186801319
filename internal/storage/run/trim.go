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

// WriteKept writes a run of the same extent, without the events below each stream's first kept number.
func (r *Reader) WriteKept(ctx context.Context, dst io.Writer, blocks io.ReaderAt, first func(wire.ShardID) wire.Seq) (Info, error) {
	c := r.Seek(blocks, 0, 0)
	defer c.Close()
	return Write(ctx, dst, Contents{Header: r.Header(), Spans: c, Ended: r.Ended(), Cuts: r.cuts, First: first})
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

// copyBlock takes over the block that begins at the cursor's span without unpacking it, unless some of its events are
// to be left out. It then moves the cursor to the block's last span. A rewrite thus compresses only what it changes.
func (w *writer) copyBlock(c *FileCursor, kept *firsts) (copied bool) {
	if c.group.size == 0 || c.group.left+1 != c.group.spans || kept.cuts(c.span) {
		return false
	}
	ahead := *c // a group lies within one page, so this reads nothing
	w.copied = ahead.restOfGroup(w.copied[:0])
	if ahead.err != nil || slices.ContainsFunc(w.copied[1:], kept.cuts) {
		return false
	}
	if *c = ahead; w.err == nil {
		w.err = cmp.Or(c.readBlock(), w.ctx.Err())
	}
	w.endGroup()
	g := w.nextGroup()
	g.spans, g.packed = append(g.spans, w.copied...), append(g.packed, c.packed...)
	for _, s := range g.spans {
		w.addStream(s.Shard)
	}
	w.footer.Events += c.group.events
	return true
}
