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

// ErrSumDiffers says that a run's events could not be shown by their sum to be the right ones.
var ErrSumDiffers = fmt.Errorf("%w: its events have another sum", ErrDiffers)

// Check reads all of a run, and compares it with the contents that it was written from. Checksums are made from what
// the writer had in memory, so they do not show a fault there. The contents must therefore be read afresh.
//
// The run may lack an event only if want.First says that it is trimmed, or returns 0 since it cannot tell.
//
// Given want.EventSum, it unpacks only those of the contents' events that the run lacks. The sums can differ for a sound run, as when
// one side has lost fingerprints, so ErrSumDiffers calls for a check without it. With want.Helpers, it reads blocks in several places at once.
func (r *Reader) Check(ctx context.Context, blocks io.ReaderAt, want Contents) error {
	if r.Header() != want.Header || r.info.chained() && !slices.Equal(r.cuts, want.Cuts) {
		return fmt.Errorf("%w: it covers another stretch of the log", ErrDiffers)
	}
	spans := r.Audit(blocks)
	defer spans.Close()
	var err error
	if want.EventSum != 0 && want.Helpers > 0 {
		err = spans.checkInShares(ctx, want)
	} else {
		found := new(findings)
		if err = r.checkSpans(ctx, &stepper{Cursor: spans}, &stepper{Cursor: want.Spans}, want, found); err == nil && found.sum != want.EventSum {
			err = ErrSumDiffers
		}
	}
	if err != nil {
		return err
	} else if err := spans.CheckIndex(ctx); err != nil {
		return err
	}
	return r.checkEnded(want.Ended)
}

// findings are how many events a check has passed, and with an EventSum their sum.
type findings struct {
	events, sum uint64
	// sumsAll says that other goroutines read all the run's events, compare them with its spans and add them up.
	sumsAll bool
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

// eventsTo returns the events of the step that ends at a number.
func (p *stepper) eventsTo(end wire.Seq) ([]Event, error) {
	events, err := p.Events()
	if err != nil {
		return nil, err
	}
	return events[p.at-p.span.First : end-p.span.First], nil
}

// checkSpans counts the events that it has compared, besides any that got passes over and adds by itself.
func (r *Reader) checkSpans(ctx context.Context, got, want *stepper, c Contents, found *findings) error {
	first, compare := c.First, sameEvents
	if c.EventSum != 0 {
		compare = func(has []Event, want *stepper, _ wire.Seq) (bool, error) {
			found.sum += sumOf(want.span.Shard, has)
			return true, nil
		}
	}
	if first == nil {
		first = func(wire.ShardID) wire.Seq { return 1 }
	}
	kept := firsts{of: first}
	pacer := priority.PacerOf(ctx)
	for work := 0; ; {
		hasMore, wantsMore := got.more(), want.more()
		if !hasMore || !wantsMore || work >= blockTarget/2 {
			if err := cmp.Or(got.Err(), want.Err(), ctx.Err()); err != nil || !hasMore && !wantsMore && found.events == r.info.Events {
				return err
			}
			pacer.Worked(work)
			work = 0
		}
		shard, end := got.span.Shard, min(got.span.End, want.span.End)
		same := hasMore && wantsMore && shard == want.span.Shard && got.at == want.at && r.MayHold(shard)
		if same && got.span.Trimmed {
			same = want.span.Trimmed && got.span.Gap == want.span.Gap || end <= kept.get(shard) || kept.get(shard) == 0
			if !want.span.Trimmed && c.EventSum != 0 {
				dropped, err := want.eventsTo(end)
				if err != nil {
					return ErrSumDiffers // trimmed events need not be readable
				}
				found.sum += sumOf(shard, dropped)
			}
		} else if same && found.sumsAll {
			if found.events += uint64(end - got.at); want.span.Trimmed {
				extra, err := got.eventsTo(end)
				if err != nil {
					return err
				}
				found.sum -= sumOf(shard, extra)
			}
		} else if same {
			all, err := got.Events()
			// Another node's run may keep events that this node has freed.
			if same = err == nil && (got.at > got.span.First || SpanOf(shard, all) == got.span); same && !want.span.Trimmed {
				same, err = compare(all[got.at-got.span.First:end-got.span.First], want, end)
			}
			if err != nil {
				return err
			}
			found.events += uint64(end - got.at)
		}
		if !same {
			return fmt.Errorf("%w: at or after event %d of stream %d", ErrDiffers, want.at, want.span.Shard)
		}
		if end == got.span.End {
			work += 4 * SpanWork
			if !found.sumsAll {
				work += int(got.span.Bytes)
			}
		}
		got.at, want.at = end, end
	}
}

func sameEvents(has []Event, want *stepper, end wire.Seq) (bool, error) {
	wants, err := want.eventsTo(end)
	return slices.EqualFunc(has, wants, func(a, b Event) bool {
		return a.Token == b.Token && a.Index == b.Index && a.UnixMilli == b.UnixMilli && a.ServiceMilli == b.ServiceMilli &&
			!a.Batch.Contradicts(b.Batch) && a.SubjectLen == b.SubjectLen && bytes.Equal(a.Data, b.Data)
	}), err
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
