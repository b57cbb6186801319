package replica

import (
	"bytes"
	"context"
	"errors"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store"
	"github.com/driftproof/driftproof/internal/wire"
)

// compare holds a repeated append against what was stored. The verdict is Stored only if its events
// and its cursor are known to match, Conflict if one is known to differ, Repeated if what they would
// be compared with is gone for good, and Busy if that cannot be read now.
func (r *Replica) compare(ctx context.Context, a *wire.Append, events []byte) wire.Status {
	verdict, last := r.compareEvents(ctx, a, events)
	if verdict == wire.Conflict || verdict == wire.Busy {
		return verdict
	}
	if cursor := r.compareCursor(a, last); cursor != wire.Stored {
		return cursor
	}
	return verdict
}

// compareEvents also returns the stored event at the append's last number, without its data, or nil if that is gone.
// The store still gives trimmed events until their space is reclaimed.
func (r *Replica) compareEvents(ctx context.Context, a *wire.Append, events []byte) (verdict wire.Status, last *store.Event) {
	verdict = wire.Stored
	from, end := a.Seq, a.Seq+wire.Seq(a.Count)
	next := func() (event []byte) {
		event, events, _ = wire.NextEvent(events)
		from++
		return event
	}
	for from < end && verdict != wire.Conflict {
		err := r.repeats.read(ctx, a.Shard, from, end, func(stored store.Event) bool {
			if !bytes.Equal(next(), stored.Data) {
				verdict = wire.Conflict
			} else if from == end {
				last = &store.Event{Seq: stored.Seq, Index: stored.Index, UnixMilli: stored.UnixMilli}
			}
			return verdict != wire.Conflict
		})
		if gone, _ := errors.AsType[*pb.Error](err); gone.GetCode() == pb.Code_CODE_TRIMMED {
			verdict = wire.Repeated
			for from < min(wire.Seq(gone.GetFirst()), end) {
				next()
			}
		} else if err != nil {
			return wire.Busy, nil
		}
	}
	return verdict, last
}

// compareCursor finds a stream's latest cursor in the state machine, and an earlier one in the log.
func (r *Replica) compareCursor(a *wire.Append, last *store.Event) wire.Status {
	r.mu.RLock()
	_, next := r.machine.Bounds(a.Shard)
	cursor := r.machine.Cursor(a.Shard)
	// A stream that has no cursor never had one.
	known, same := len(cursor) == 0 || a.Seq+wire.Seq(a.Count) == next, bytes.Equal(cursor, a.Cursor)
	r.mu.RUnlock()
	switch {
	case known && same:
		return wire.Stored
	case known:
		return wire.Conflict
	case last == nil:
		return wire.Repeated
	}
	return r.compareLoggedCursor(a, last)
}

func (r *Replica) compareLoggedCursor(a *wire.Append, last *store.Event) wire.Status {
	data, kept, err := r.repeats.logged(last.Index)
	if err == nil && !kept {
		return wire.Repeated
	}
	var bundle wire.Bundle
	entry, parseErr := wire.ParseEntry(data)
	if err != nil || parseErr != nil || entry.UnixMilli != last.UnixMilli || bundle.Parse(entry.Body) != nil {
		return wire.Busy
	}
	// The log does not say which of several appends for one number counted.
	var matching, differing bool
	for i := range bundle.Appends {
		b := &bundle.Appends[i]
		end := b.Seq + wire.Seq(b.Count)
		if b.Shard != a.Shard || b.Token != a.Token || last.Seq < b.Seq || last.Seq >= end {
			continue
		}
		// A cursor belongs to the end of its batch.
		if bytes.Equal(b.Cursor, a.Cursor) && (len(a.Cursor) == 0 || end == last.Seq+1) {
			matching = true
		} else {
			differing = true
		}
	}
	switch {
	case matching && differing:
		return wire.Repeated
	case matching:
		return wire.Stored
	case differing:
		return wire.Conflict
	}
	return wire.Busy
}
