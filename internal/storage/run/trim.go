package run

import (
	"context"
	"io"

	"github.com/driftproof/driftproof/internal/wire"
)

// HoldsTrimmed reports whether the run has an event below its stream's first kept number. It reads only the index.
func (r *Reader) HoldsTrimmed(first func(wire.ShardID) wire.Seq) (bool, error) {
	c := r.Seek(nil, 0, 0)
	defer c.Close()
	for c.Next() {
		if s := c.Span(); !s.Trimmed && s.First < first(s.Shard) {
			return true, nil
		}
	}
	return false, c.Err()
}

// WriteKept writes a run of the same extent, without the events below each stream's first kept number.
func (r *Reader) WriteKept(ctx context.Context, dst io.Writer, blocks io.ReaderAt, first func(wire.ShardID) wire.Seq) (Info, error) {
	c := r.Seek(blocks, 0, 0)
	defer c.Close()
	return Write(ctx, dst, Contents{Header: r.Header(), Spans: c, Ended: r.Ended(), Cuts: r.cuts, First: first, CanWait: func() bool { return true }})
}
