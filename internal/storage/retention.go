package storage

import (
	"context"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/wire"
)

// ageSlack: a run that spans less than this part of a stream's age limit expires whole, when its
// last event does. That spares reading its blocks.
const ageSlack = 16

// expire works out what is past its limits. It changes nothing, and remembers nothing between calls.
// It reads the runs' indexes from the newest back, and blocks only where a limit falls inside one.
func (s *set) expire(ctx context.Context, through uint64, rules Retention) error {
	if rules.MinAge == 0 && !rules.BySize {
		return s.problems.report(expiring, nil)
	}
	var e expiry
	err := s.attempt(ctx, func(l *layout) error {
		e = expiry{set: s, Retention: rules, ctx: ctx, through: through, held: map[wire.ShardID][]run.Span{}}
		ss, err := l.sources(catalog.Origin, through)
		if err != nil {
			return err
		}
		defer ss.release()
		e.nowMilli = rules.Now.Milliseconds()
		if !rules.BySize {
			if err := e.dropYoung(ss); err != nil {
				return err
			}
		}
		for ; len(ss.list) > 0; ss.releaseLast() {
			if last := ss.list[len(ss.list)-1]; last.window != nil || last.run.Events > 0 {
				if err := e.walk(ss); err != nil {
					return err
				}
			}
		}
		return nil
	})
	// A merge may have made the walk begin again. A trim can be repeated, but bytes must be told of once.
	for _, stretches := range e.held {
		for i := 0; i < len(stretches) && err == nil; i++ {
			err = rules.Holds(stretches[i].Shard, stretches[i].First, stretches[i].End, stretches[i].Bytes)
		}
	}
	return s.problems.report(expiring, err)
}

type expiry struct {
	*set
	Retention
	ctx      context.Context
	nowMilli int64
	// through is as far as the caller's log goes. What a run holds beyond it may be of entries that the log has lost.
	through uint64
	// held has the stretches of each Moved stream, newest first.
	held  map[wire.ShardID][]run.Span
	newer []uint64 // by stream: its bytes in the sources walked so far
	// stretches are those of the stream being judged. Between them its events went to other sets.
	stretches []run.Span
}

// dropYoung drops the sources that are too new for any age limit.
func (e *expiry) dropYoung(ss *sources) (err error) {
	old, _ := slices.BinarySearchFunc(ss.list, e.nowMilli-e.MinAge.Milliseconds(), func(s source, cutoff int64) int {
		var h run.Header
		if s.window != nil {
			if h = s.window.Header(); h.Through == h.After {
				return 1
			}
		} else if err == nil {
			h, err = e.header(s.run)
		}
		if h.StartMilli <= cutoff {
			return -1
		}
		return 1
	})
	for len(ss.list) > old {
		ss.releaseLast()
	}
	return err
}

// walk goes through the newest source. One cursor adds up each stream, and a second one follows it
// to find the event at which a limit falls.
func (e *expiry) walk(ss *sources) error {
	source, err := e.open(e.ctx, ss, len(ss.list)-1, 0, 0)
	if err != nil {
		return err
	}
	ahead := spansThrough{source.Spans, e.through}
	defer ahead.Close()
	// Both must read the same file. In a rewritten one, the bytes that the first has counted may be gone.
	var behind run.Cursor
	if c, ok := source.Spans.(runCursor); ok {
		behind = c.handle.Seek(c.blocks, 0, 0)
	} else {
		behind = ss.list[len(ss.list)-1].sorted.Seek(0, 0)
	}
	defer behind.Close()
	for more := ahead.Next(); more && e.ctx.Err() == nil; {
		stream := ahead.Span()
		e.stretches = append(e.stretches[:0], stream)
		for more = ahead.Next(); more && ahead.Span().Shard == stream.Shard; more = ahead.Next() {
			stream.End, stream.Bytes = ahead.Span().End, stream.Bytes+ahead.Span().Bytes
			if last := &e.stretches[len(e.stretches)-1]; last.End == ahead.Span().First {
				last.End, last.Bytes = stream.End, last.Bytes+ahead.Span().Bytes
			} else {
				e.stretches = append(e.stretches, ahead.Span())
			}
		}
		if err := e.judge(source.Header, stream, behind); err != nil {
			return err
		}
	}
	if ahead.Err() != nil {
		return ahead.Err()
	}
	return e.ctx.Err()
}

// spansThrough passes over the spans that end after a log index.
type spansThrough struct {
	run.Cursor
	index uint64
}

func (c spansThrough) Next() bool {
	for c.Cursor.Next() {
		if c.Span().LastIndex <= c.index {
			return true
		}
	}
	return false
}

// hold notes a stretch that is older than all those noted of its stream.
func (e *expiry) hold(s run.Span) {
	held := e.held[s.Shard]
	if n := len(held) - 1; n >= 0 && held[n].First == s.End {
		held[n].First, held[n].Bytes = s.First, held[n].Bytes+s.Bytes
	} else {
		e.held[s.Shard] = append(held, s)
	}
}

// judge trims what a source holds of one stream, as far as its limits ask.
func (e *expiry) judge(h run.Header, stream run.Span, spans run.Cursor) (err error) {
	limit := e.Limit(stream.Shard)
	if limit == (Limit{}) {
		return nil
	}
	first := e.First(stream.Shard)
	if stream.End <= first {
		return nil
	}
	for _, s := range slices.Backward(e.stretches) {
		if limit.Moved && s.End > first {
			e.hold(s)
		}
	}
	var excess uint64
	if limit.Bytes > 0 {
		if need := int(stream.Shard) + 1; need > len(e.newer) {
			e.newer = slices.Grow(e.newer, need-len(e.newer))[:need]
		}
		e.newer[stream.Shard] += stream.Bytes
		excess = max(e.newer[stream.Shard], limit.Bytes) - limit.Bytes
	}
	cutoff := int64(math.MinInt64)
	if age := limit.Age.Milliseconds(); age > 0 && (h.EndMilli <= e.nowMilli-age || h.EndMilli-h.StartMilli > age/ageSlack) {
		cutoff = e.nowMilli - age
	}
	before := first
	switch {
	case excess > stream.Bytes || h.EndMilli <= cutoff:
		before = stream.End
	case excess > 0 || h.StartMilli <= cutoff:
		if before, err = firstWithin(spans, stream, first, excess, cutoff); err != nil {
			return err
		}
	}
	if before <= first {
		return nil
	}
	return e.Trim(stream.Shard, before)
}

// firstWithin returns the number after the stream's last event that is as old as cutoff, or is among its oldest excess bytes.
// That need not be the number of the next event here: those between are in other sets, and may be within the limits.
func firstWithin(spans run.Cursor, stream run.Span, first wire.Seq, excess uint64, cutoff int64) (before wire.Seq, _ error) {
	for at := stream.First; at < stream.End && spans.Next(); {
		span := spans.Span()
		if span.Shard != stream.Shard {
			continue
		}
		if at = span.End; span.Trimmed {
			continue
		} else if span.End <= first || excess > span.Bytes {
			before, excess = span.End, excess-min(excess, span.Bytes)
			continue
		}
		events, err := spans.Events()
		if err != nil {
			return 0, err
		}
		for _, event := range events {
			if excess == 0 && event.ServiceMilli > cutoff {
				return before, nil
			}
			before, excess = event.Seq+1, excess-min(excess, uint64(len(event.Data)))
		}
	}
	return before, spans.Err()
}
