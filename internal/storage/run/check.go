package run

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/priority"
)

// ErrDiffers is wrapped when a run has sound checksums, and still does not hold what it was made from.
var ErrDiffers = errors.New("it differs from what it was made from")

// Check reads all of a run, and compares it with the contents that it was written from. Checksums are made from what
// the writer had in memory, so they do not show a fault there. The contents must therefore be read afresh.
//
// The run may lack an event only if want.First says that it is trimmed, or returns 0 since it cannot tell.
func (r *Reader) Check(ctx context.Context, blocks io.ReaderAt, want Contents) error {
	if r.Header() != want.Header || r.info.chained() && !slices.Equal(r.cuts, want.Cuts) {
		return fmt.Errorf("%w: it covers another stretch of the log", ErrDiffers)
	}
	spans := r.Seek(blocks, 0, 0)
	defer spans.Close()
	if err := r.checkSpans(ctx, &stepper{Cursor: spans}, &stepper{Cursor: want.Spans}, want.First); err != nil {
		return err
	}
	return r.checkEnded(want.Ended)
}

// stepper walks a cursor in steps that may end inside a span.
type stepper struct {
	Cursor
	span Span
	at   wire.Seq
}

func (p *stepper) more() bool {
	if p.at == p.span.End {
		if !p.Next() {
			return false
		}
		p.span = p.Span()
		p.at = p.span.First
	}
	return true
}

func (r *Reader) checkSpans(ctx context.Context, got, want *stepper, first func(wire.ShardID) wire.Seq) error {
	if first == nil {
		first = func(wire.ShardID) wire.Seq { return 1 }
	}
	kept := firsts{of: first}
	pacer := priority.PacerOf(ctx)
	var events uint64
	for {
		hasMore, wantsMore := got.more(), want.more()
		if err := cmp.Or(got.Err(), want.Err(), ctx.Err()); err != nil {
			return err
		} else if !hasMore && !wantsMore && events == r.info.Events {
			return nil
		}
		shard, end := got.span.Shard, min(got.span.End, want.span.End)
		same := hasMore && wantsMore && shard == want.span.Shard && got.at == want.at && r.MayHold(shard)
		if same && got.span.Trimmed {
			same = want.span.Trimmed && got.span.Gap == want.span.Gap || end <= kept.get(shard) || kept.get(shard) == 0
		} else if same {
			var err error
			if same, err = sameEvents(got, want, end); err != nil {
				return err
			}
			events += uint64(end - got.at)
		}
		if !same {
			return fmt.Errorf("%w: at or after event %d of stream %d", ErrDiffers, want.at, want.span.Shard)
		}
		if end == got.span.End {
			pacer.Worked(int(got.span.Bytes) + 4*SpanWork)
		}
		got.at, want.at = end, end
	}
}

// sameEvents compares two spans up to a number. Another node's run may keep events that this node has freed.
func sameEvents(got, want *stepper, end wire.Seq) (bool, error) {
	has, err := got.Events()
	if err != nil || got.at == got.span.First && SpanOf(got.span.Shard, has) != got.span {
		return false, err
	} else if want.span.Trimmed {
		return true, nil
	}
	wants, err := want.Events()
	if err != nil {
		return false, err
	}
	return slices.EqualFunc(has[got.at-got.span.First:end-got.span.First], wants[want.at-want.span.First:end-want.span.First], func(a, b Event) bool {
		return a.Token == b.Token && a.Index == b.Index && a.UnixMilli == b.UnixMilli && a.ServiceMilli == b.ServiceMilli &&
			!a.Batch.Contradicts(b.Batch) && a.SubjectLen == b.SubjectLen && bytes.Equal(a.Data, b.Data)
	}), nil
}

func (r *Reader) checkEnded(ended iter.Seq2[wire.Range, error]) error {
	next, stop := iter.Pull2(r.Ended())
	defer stop()
	for want, failed := range ended {
		got, err, ok := next()
		if err = cmp.Or(err, failed); err != nil {
			return err
		}
		if !r.info.chained() {
			want.Index = 0
		}
		if !ok || got != want {
			return fmt.Errorf("%w: at the range of token %d of stream %d", ErrDiffers, want.Token, want.Shard)
		}
	}
	if extra, err, ok := next(); ok {
		return cmp.Or(err, fmt.Errorf("%w: it has a range for token %d of stream %d", ErrDiffers, extra.Token, extra.Shard))
	}
	return nil
}
