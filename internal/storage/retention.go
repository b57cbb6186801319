package storage

import (
	"context"
	"io"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/priority"
)

// An event may be kept for a sixteenth longer than the age that the leader gives, which is spent in two halves. The time up to which events
// expire moves in steps of an ageSteps-th of the limit, so most sweeps have nothing to do. And a run that spans
// less than one step expires whole, when its last event does, which spares reading its blocks.
const ageSteps = 36

// never is before any event's time.
const never = math.MinInt64

// cutoff returns the service time, in milliseconds, through which events are past an age limit.
func cutoff(age, now time.Duration) int64 {
	if now < age {
		return never
	}
	return (now - age).Truncate(age / ageSteps).Milliseconds()
}

// Due reports whether more events are past an age limit than were at the last sweep.
func (r Retention) Due(age time.Duration) bool {
	return age > 0 && cutoff(age, r.Now) > cutoff(age, r.Since)
}

// expire works out what is past its limits. It changes nothing, and remembers nothing between calls.
// It makes one pass for the streams of each age limit, and one for those with a size limit.
func (s *set) expire(ctx context.Context, through uint64, rules Retention) (err error) {
	byAge := map[time.Duration][]wire.ShardID{}
	var bySize []wire.ShardID
	for id := range wire.ShardID(rules.Streams) {
		limit := rules.Limit(id)
		if rules.Due(limit.Age) {
			byAge[limit.Age] = append(byAge[limit.Age], id)
		}
		if limit.Bytes > 0 {
			bySize = append(bySize, id)
		}
	}
	if len(byAge)+len(bySize) > 0 {
		s.problems.noteBacklog(expiring, s.cfg.Clock, true)
		defer s.problems.noteBacklog(expiring, s.cfg.Clock, false)
	}
	pass := expiry{set: s, Retention: rules, ctx: ctx, through: through,
		archiveAnswers: sync.OnceValue(func() error { return s.node.archive.CheckNotSilent(ctx) })}
	for _, age := range slices.Sorted(maps.Keys(byAge)) {
		if err == nil {
			err = pass.run(age, byAge[age])
		}
	}
	if err == nil && len(bySize) > 0 {
		err = pass.run(0, bySize)
	}
	return s.problems.report(expiring, err)
}

// expiry is one pass. It reads the runs' indexes from the newest back, only where they may hold its streams,
// and blocks only where a limit falls inside one.
type expiry struct {
	*set
	Retention
	ctx context.Context
	// through is as far as the caller's log goes. What a run holds beyond it may be of entries that the log has lost.
	through uint64
	// archiveAnswers is asked before the first read of an object. The trims of newer runs are committed only when the pass ends.
	archiveAnswers func() error
	// age is the limit, or zero in a pass by size. Events through the time `to` are past it, and those through `from` were before.
	age      time.Duration
	from, to int64

	// pending has the streams that older sources may still matter to, and done those that are about to leave it. Both ascend.
	pending, done []wire.ShardID
	newer         []uint64 // by stream: its bytes in the sources walked so far
	// heldWindow has the stretches of each Moved stream, newest first.
	held map[wire.ShardID][]run.Span
	// stretches are those of the stream being judged. Between them its events went to other sets.
	stretches []run.Span
}

// run makes a pass for some streams.
func (e expiry) run(age time.Duration, ids []wire.ShardID) error {
	fresh := e
	err := e.attempt(e.ctx, func(l *layout) error {
		e = fresh
		if e.age, e.pending, e.from, e.to = age, slices.Clone(ids), never, never; age > 0 {
			e.from, e.to = cutoff(age, e.Since), cutoff(age, e.Now)
		} else {
			e.newer, e.held = make([]uint64, ids[len(ids)-1]+1), map[wire.ShardID][]run.Span{}
		}
		return e.walkAll(l)
	})
	// A merge may have made the walk begin again. A trim can be repeated, but bytes must be told of once.
	for _, stretches := range e.held {
		for i := 0; i < len(stretches) && err == nil; i++ {
			err = e.Holds(stretches[i].Shard, stretches[i].First, stretches[i].End, stretches[i].Bytes)
		}
	}
	return err
}

func (e *expiry) walkAll(l *layout) error {
	ss, err := l.sources(catalog.Origin, e.through)
	if err != nil {
		return err
	}
	defer ss.release()
	ss.list = slices.DeleteFunc(ss.list, func(s source) bool { return s.window == nil && s.run.Events == 0 })
	if e.age > 0 {
		err = e.dropYoung(ss)
	}
	for ; err == nil && len(ss.list) > 0 && len(e.pending) > 0; ss.releaseLast() {
		var h run.Header
		switch h, err = e.headerOf(ss.list[len(ss.list)-1]); {
		case err != nil:
		case e.age > 0 && h.EndMilli <= e.from:
			return nil // an earlier sweep has seen to the rest
		case e.age == 0 || h.EndMilli <= e.to || h.EndMilli-h.StartMilli > e.age.Milliseconds()/ageSteps:
			err = e.walk(ss)
		}
	}
	return err
}

func (e *expiry) headerOf(s source) (run.Header, error) {
	if s.window != nil {
		return s.window.Header(), nil
	} else if e.isEvicted(s) {
		if err := e.archiveAnswers(); err != nil {
			return run.Header{}, err
		}
	}
	return e.header(s.run)
}

func (e *expiry) isEvicted(s source) bool { return s.window == nil && !e.catalog.HasIndex(s.run) }

// dropYoung drops the sources that are too new for the age limit. It asks the archive only if the limit falls among the evicted indexes.
func (e *expiry) dropYoung(ss *sources) error {
	err := e.dropYoungUnless(ss, e.isEvicted)
	if n := len(ss.list); err == nil && n > 0 && e.isEvicted(ss.list[n-1]) {
		return e.dropYoungUnless(ss, func(source) bool { return false })
	}
	return err
}

func (e *expiry) dropYoungUnless(ss *sources, countsAsOld func(source) bool) (err error) {
	old, _ := slices.BinarySearchFunc(ss.list, e.to, func(s source, to int64) int {
		if countsAsOld(s) {
			return -1
		}
		h, failed := e.headerOf(s)
		if failed != nil {
			err = failed
		}
		if h.Through > h.After && h.StartMilli <= to {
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
	last := len(ss.list) - 1
	source, err := e.open(e.ctx, ss, last, 0, 0)
	if err != nil {
		return err
	}
	defer source.Spans.Close()
	// Both must read the same file. In a rewritten one, the bytes that the first has counted may be gone.
	var ahead, behind run.Cursor
	if c, ok := source.Spans.(runCursor); ok {
		if ss.list[last].run.Archived {
			c.blocks = askingFirst{c.blocks, e.archiveAnswers}
		}
		ahead, behind = c.handle.SeekStreams(nil, e.pending), c.handle.SeekStreams(c.blocks, e.pending)
	} else {
		ahead, behind = ss.list[last].sorted.Seek(0, 0), ss.list[last].sorted.Seek(0, 0)
	}
	defer ahead.Close()
	defer behind.Close()
	defer e.dropDone()
	ahead = spansThrough{ahead, e.through}
	pacer := priority.PacerOf(e.ctx)
	for more := ahead.Next(); more && e.ctx.Err() == nil; {
		pacer.Worked(2 * run.SpanWork)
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
		if ss.list[last].window != nil { // its cursors give all streams
			if _, pending := slices.BinarySearch(e.pending, stream.Shard); !pending {
				continue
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

// askingFirst reads only if a check passes.
type askingFirst struct {
	src   io.ReaderAt
	check func() error
}

func (a askingFirst) ReadAt(b []byte, offset int64) (int, error) {
	if err := a.check(); err != nil {
		return 0, err
	}
	return a.src.ReadAt(b, offset)
}

func (e *expiry) dropDone() {
	if done := e.done; len(done) > 0 {
		e.pending, e.done = slices.DeleteFunc(e.pending, func(id wire.ShardID) bool {
			found := len(done) > 0 && done[0] == id
			if found {
				done = done[1:]
			}
			return found
		}), e.done[:0]
	}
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

// judge trims what a source holds of one stream, as far as the limit asks. A trim covers all older sources too.
func (e *expiry) judge(h run.Header, stream run.Span, spans run.Cursor) (err error) {
	first := e.First(stream.Shard)
	var excess uint64
	if e.age == 0 && stream.End > first {
		limit := e.Limit(stream.Shard)
		for _, s := range slices.Backward(e.stretches) {
			if limit.Moved && s.End > first {
				e.hold(s)
			}
		}
		if e.newer[stream.Shard] += stream.Bytes; limit.Bytes > 0 { // or else the rule has just been lifted
			if limit.Under {
				limit.Bytes--
			}
			excess = max(e.newer[stream.Shard], limit.Bytes) - limit.Bytes
		}
	}
	var before wire.Seq
	switch {
	case stream.End <= first:
	case h.EndMilli <= e.to:
		before = stream.End
	case excess > 0 || h.StartMilli <= e.to:
		if before, err = firstWithin(spans, stream, first, excess, e.to); err != nil {
			return err
		}
	}
	if before > first || stream.First <= first {
		e.done = append(e.done, stream.Shard)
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
