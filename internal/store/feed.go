package store

import (
	"context"
	"errors"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/store/run"
	"github.com/driftproof/driftproof/internal/store/tail"
	"github.com/driftproof/driftproof/internal/wire"
)

// A page ends once it holds pageBytes, where an event counts for its payload and eventCost, and each
// change of stream for a name. It also ends after pageWork spans and events have been looked at.
const (
	pageBytes = 1 << 20
	eventCost = 32
	nameCost  = 32
	pageWork  = 1 << 16
	// A page takes an entry in log order only whole. With this much on top of pageBytes, it still fits gRPC's 4 MiB.
	wholeEntryBytes = 11 << 18
)

// FeedQuery asks for one page of the feed.
type FeedQuery struct {
	// Position is from an earlier page, on any server. Without one, the feed starts at the oldest
	// kept event, or with FromNow after the newest.
	Position []byte
	FromNow  bool
	// Selection must be the one that Position was given out for.
	Selection
	// HasPrefix reports whether a stream's name has the selection's prefix. Nil says that all do.
	HasPrefix func(wire.ShardID) bool
	// Full, if set, ends the page early. Only the caller knows what names and coding add to it.
	Full func() bool
	// Wait is how long to wait if there is nothing to deliver.
	Wait time.Duration
}

// FeedPage says where a page of the feed ended.
type FeedPage struct {
	Position []byte
	// CaughtUp says that the page reached all that was visible when the call began, and does not end inside a batch.
	CaughtUp bool
	// Lag is how far Position is behind, in service time.
	Lag time.Duration
	// Missed lists the streams with events that were trimmed before the feed reached them. Events that
	// were gone before the feed began do not count.
	Missed []Missed
}

// Missed says that the feed passed over trimmed events of a stream, all with numbers below Before.
type Missed struct {
	Shard  wire.ShardID
	Before wire.Seq
}

// Feed yields one page of the feed: the events of all matching streams, each stream in order.
//
// A consumer that keeps up gets the tail's entries as they were logged. One that is behind gets a
// run at a time in the run's own order, so that it reads each block once.
func (s *Store) Feed(ctx context.Context, q FeedQuery, yield func(wire.ShardID, Event)) (FeedPage, error) {
	visible := s.visible.index.Load()
	f := feed{Store: s, ctx: ctx, hasPrefix: q.HasPrefix, isFull: q.Full, yield: yield, at: oldestPosition(s.cfg.Cluster, q.Selection), goal: visible}
	f.at.Began = visible
	if len(q.Position) > 0 {
		var err error
		if f.at, err = parsePosition(q.Position, s.cfg.Cluster, q.Selection); err != nil {
			return FeedPage{}, err
		}
		if max(f.at.After, f.at.Through) > visible {
			return FeedPage{}, unavailable(errors.New("it has not reached the feed's position yet"))
		}
	} else if q.FromNow {
		f.at.pass(max(visible, f.at.After), s.serviceMilli.Load())
	}
	err := s.serve(ctx, f.advance)
	if err == nil && f.idle() && q.Wait > 0 {
		patience, cancel := clock.WithTimeout(ctx, s.cfg.Clock, q.Wait)
		defer cancel()
		for err == nil && f.idle() && patience.Err() == nil && s.WaitVisible(patience, f.at.After+1) == nil {
			f.goal = s.visible.index.Load()
			err = s.serve(ctx, f.advance)
		}
	}
	// What came before a failure is delivered. The next page meets the failure again.
	if err != nil && f.bytes == 0 {
		return FeedPage{}, err
	}
	page := FeedPage{Position: f.at.encode(), CaughtUp: f.at.After >= visible && f.at.Through == 0, Missed: f.missed}
	if !page.CaughtUp {
		page.Lag = time.Duration(max(s.serviceMilli.Load()-f.at.Milli, 0)) * time.Millisecond
	}
	return page, nil
}

// feed is one page being filled.
type feed struct {
	*Store
	ctx       context.Context
	hasPrefix func(wire.ShardID) bool
	isFull    func() bool
	yield     func(wire.ShardID, Event)

	at          position // always exactly after what has been yielded
	goal        uint64   // the log index to reach, which is visible
	bytes, work int
	missed      []Missed
	missedAt    map[wire.ShardID]int // where each stream is in missed

	// What is known of the stream looked at last.
	shard          wire.ShardID
	known, matches bool
	named          bool     // its name has been counted
	kept           wire.Seq // its first kept number
}

func (f *feed) full() bool {
	return f.bytes >= pageBytes || f.work >= pageWork || f.isFull != nil && f.isFull()
}

// idle reports, after advance, whether the feed has caught up and found nothing.
func (f *feed) idle() bool { return f.bytes == 0 && !f.full() }

// look reports whether a stream matches, and if so sets f.kept.
func (f *feed) look(shard wire.ShardID) bool {
	f.work++
	if !f.known || shard != f.shard {
		f.shard, f.known, f.named = shard, true, false
		if f.matches = f.at.inShare(shard) && (f.hasPrefix == nil || f.hasPrefix(shard)); f.matches {
			f.kept = f.first(shard)
		}
	}
	return f.matches
}

func (f *feed) deliver(e Event) {
	if !f.named {
		f.named, f.bytes = true, f.bytes+nameCost
	}
	f.bytes += len(e.Data) + eventCost
	f.yield(f.shard, e)
}

// miss notes that the current stream's events below a number are passed over.
//
// If the stream has been trimmed since the feed began, that trim took either these events or later
// ones, and the feed has delivered neither. If it has not, they were gone before.
func (f *feed) miss(before wire.Seq) {
	if before <= f.kept && f.cfg.LastTrimOf(f.shard) <= f.at.Began {
		return
	}
	before = max(before, f.kept)
	if i, listed := f.missedAt[f.shard]; listed {
		f.missed[i].Before = max(f.missed[i].Before, before)
		return
	}
	if f.missedAt == nil {
		f.missedAt = map[wire.ShardID]int{}
	}
	f.missedAt[f.shard] = len(f.missed)
	f.missed, f.bytes = append(f.missed, Missed{f.shard, before}), f.bytes+eventCost+wire.MaxNameBytes
}

// advance goes on until the page is full or has reached its goal.
func (f *feed) advance() error {
	for f.at.After < f.goal && !f.full() {
		if f.at.Through == 0 {
			if windows := f.tail.Hold(f.at.After, f.at.After+1); len(windows) > 0 {
				f.inLogOrder(windows[0], min(f.goal, windows[0].Through()))
				tail.Release(windows)
				continue
			}
			r, ok := f.catalog.Runs().Next(f.at.After)
			if !ok {
				return errMissing(f.at.After + 1)
			}
			f.at.Through = min(r.Through, f.goal)
		}
		if err := f.inRunOrder(); err != nil {
			return err
		}
	}
	return nil
}

func (f *feed) inLogOrder(w *tail.Window, through uint64) {
	for entry := range w.Entries(f.at.After, through) {
		if f.full() {
			return
		}
		if entry.Weight > pageBytes || entry.Weight+entry.Appends*wire.MaxNameBytes > wholeEntryBytes {
			// Only the order of runs has positions inside an entry.
			f.at.pass(entry.Index-1, entry.ServiceMilli)
			f.at.Through = entry.Index
			return
		}
		for shard, e := range entry.Events {
			switch {
			case !f.look(shard):
			case e.Seq < f.kept:
				f.miss(e.Seq + 1)
			default:
				f.deliver(e)
			}
		}
		f.at.pass(entry.Index, entry.ServiceMilli)
	}
	f.at.pass(through, w.EndMilli())
}

// inRunOrder goes on through the position's stretch of the log. That is one run where it began, but
// here and now it may be several, or part of one.
func (f *feed) inRunOrder() error {
	ss, err := f.sources(f.at.After, f.at.Through)
	if err != nil {
		return err
	}
	defer ss.release()
	var parts []run.Cursor
	var endMilli int64
	for i := range ss.list {
		c, err := f.open(f.ctx, ss, i, f.at.Shard, f.at.Seq)
		if err != nil {
			run.Merge(parts...).Close()
			return err
		}
		if parts = append(parts, c.Spans); i == 0 {
			f.at.Milli = max(f.at.Milli, c.StartMilli)
		}
		if c.Through <= f.at.Through {
			endMilli = c.EndMilli
		}
	}
	spans := run.Merge(parts...)
	defer spans.Close()
	for spans.Next() {
		if err := f.takeSpan(spans); err != nil || f.full() {
			return err
		}
	}
	if spans.Err() == nil {
		f.at.pass(f.at.Through, endMilli)
	}
	return spans.Err()
}

func (f *feed) takeSpan(spans run.Cursor) error {
	span := spans.Span()
	if span.Shard != f.at.Shard {
		f.at.Shard, f.at.Seq = span.Shard, span.First
	}
	if f.work++; span.LastIndex > f.at.After && f.look(span.Shard) {
		if span.Trimmed || span.End <= f.kept {
			f.miss(span.End)
		} else if events, err := spans.Events(); err != nil {
			return err
		} else {
			f.takeEvents(events)
		}
	}
	f.at.Seq = span.End
	return nil
}

func (f *feed) takeEvents(events []Event) {
	f.work += len(events)
	for _, e := range events {
		switch {
		case e.Seq < f.at.Seq || e.Index <= f.at.After || e.Index > f.at.Through:
		case e.Seq < f.kept:
			f.miss(e.Seq + 1)
		default:
			f.deliver(e)
		}
	}
}
