package driftproof

import (
	"context"
	"errors"
	"slices"

	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/net/wire"
)

// Append stores the events as one atomic batch, and returns the first one's number once a majority
// has synced them. The cursor, which may be nil, is stored with them and handed to the next
// holder. Once a stream has a cursor, every append must carry one. With no events, Append saves
// the cursor alone, and returns the stream's next number.
//
// Append waits out failovers and suspensions and takes no context, because giving up would not
// withdraw the append. To bound the wait, use Send and Flush. Any error is an *AppendError.
func (l *Lease) Append(cursor []byte, events ...[]byte) (Seq, error) {
	f := newFlush()
	if err := l.send(context.Background(), &batch{cursor: cursor, events: events}, f); err != nil {
		return 0, err
	}
	<-f.done
	if f.err != nil {
		return 0, f.err
	}
	return Seq(f.end) - Seq(len(events)), nil
}

// Send is Append without the wait for the outcome, which Flush gives. It copies the events.
// Appends under one lease are stored in the order of their calls, and if one is not stored, no
// later one is.
//
// Send waits only while the lease is suspended, or about 4 MiB of the client's appends to the
// shard's storage set are unanswered, or less under overload. Any error, from ctx too, is an *AppendError and means that nothing was sent.
func (l *Lease) Send(ctx context.Context, cursor []byte, events ...[]byte) error {
	return l.send(ctx, &batch{cursor: cursor, events: events}, nil)
}

// TrySend is Send that returns ErrSuspended or ErrWindowFull instead of waiting. The tag comes
// back in the Result that Hooks.Appended is given.
func (l *Lease) TrySend(tag uint64, cursor []byte, events ...[]byte) error {
	b := batch{cursor: cursor, events: events}
	if err := b.check(); err != nil {
		return l.refuse(invalid(err))
	}
	l.session.client.lockToAppend()
	err := b.bind(&l.core, tag)
	l.unlock()
	return l.refuse(err)
}

// batch is an append, or with no events a save, which has items if it is a block's.
type batch struct {
	cursor  []byte
	events  [][]byte
	items   []Item
	ofBlock bool
}

func (b *batch) isSave() bool { return len(b.events) == 0 && (len(b.cursor) > 0 || b.ofBlock) }

func (b *batch) check() error {
	if b.isSave() {
		return wire.CheckSave(b.cursor, b.items)
	}
	return wire.CheckAppend(b.cursor, b.events)
}

func (b *batch) bind(l *holder.Lease, tag uint64) error {
	if b.isSave() {
		return l.Save(tag, b.cursor, b.items)
	}
	return l.Append(tag, b.cursor, b.events)
}

// send binds the events to their numbers, and has f, unless it is nil, wait for their outcome.
func (l *Lease) send(ctx context.Context, b *batch, f *flush) error {
	if err := b.check(); err != nil {
		return l.refuse(invalid(err))
	}
	for ctx.Err() == nil {
		l.session.client.lockToAppend()
		l.session.client.connection.mayWrite = true
		err := b.bind(&l.core, 0)
		if !errors.Is(err, holder.ErrSuspended) && !errors.Is(err, holder.ErrWindowFull) {
			if err == nil && f != nil {
				l.enlist(f)
			}
			l.unlock()
			return l.refuse(err)
		}
		writable, changed := l.session.writable.Wait(), l.needWaits().changed.Wait()
		l.unlock()
		select {
		case <-writable:
		case <-changed:
		case <-ctx.Done():
		}
	}
	return l.refuse(context.Cause(ctx))
}

// refuse returns the error for an append that was given no number, or nil for nil.
func (l *Lease) refuse(cause error) error {
	switch {
	case cause == nil:
		return nil
	case errors.Is(cause, holder.ErrSuspended):
		return ErrSuspended
	case errors.Is(cause, holder.ErrWindowFull):
		return ErrWindowFull
	case errors.Is(cause, holder.ErrCursorRequired) && !errors.Is(cause, ErrLost):
		cause = invalid(cause)
	}
	return &AppendError{Shard: l.Shard(), Token: l.Token(), Err: public(cause)}
}

// Flush waits for the outcome of every append made so far under the lease. It returns one past the
// last number that is known to be stored, and an *AppendError unless they all are.
//
// If ctx ends first, the error matches ErrOutcomeUnknown and the appends go on. Call Flush again
// to learn their outcome.
func (l *Lease) Flush(ctx context.Context) (Seq, error) {
	l.lock()
	defer l.unlock()
	end := l.core.Next()
	_, saves := l.core.Saves()
	if l.core.Pending() {
		f := newFlush()
		l.enlist(f)
		l.unlock()
		err := await(ctx, f.done)
		l.lock()
		if !isClosed(f.done) {
			l.waits.flushes = slices.DeleteFunc(l.waits.flushes, func(other *flush) bool { return other == f })
			stored := Seq(l.core.Stored())
			return stored, &AppendError{Shard: l.Shard(), Token: l.Token(), Seq: stored, Unknown: true, Err: l.session.client.withObstacles(err)}
		}
	}
	if saved, _ := l.core.Saves(); l.core.Stored() >= end && saved >= saves {
		return Seq(end), nil
	}
	failure := *l.waits.failure
	return failure.Seq, &failure
}

// A flush waits for the outcome of a batch, whose numbers stop at end.
type flush struct {
	batch holder.Ticket
	end   wire.Seq
	err   error
	done  chan struct{}
}

func newFlush() *flush { return &flush{done: make(chan struct{})} }

// enlist has f wait for the latest batch.
func (l *Lease) enlist(f *flush) {
	w := l.needWaits()
	f.batch, f.end, w.flushes = l.core.Latest(), l.core.Next(), append(w.flushes, f)
}

// answered wakes those who wait for a batch, and returns its error.
func (l *Lease) answered(a holder.Answer) (err error) {
	if a.Outcome != holder.Stored {
		failure := AppendError{Shard: l.Shard(), Token: l.Token(), Seq: Seq(l.core.Stored()), Unknown: a.Outcome == holder.Unknown, Err: public(a.Err)}
		if w := l.needWaits(); w.failure == nil || failure.Unknown {
			w.failure = new(failure)
		}
		err = &failure
	}
	for w := l.waits; w != nil && len(w.flushes) > 0 && w.flushes[0].batch == a.Ticket; {
		w.flushes[0].err = err
		close(w.flushes[0].done)
		if w.flushes[0] = nil; len(w.flushes) == 1 {
			w.flushes = w.flushes[:0] // which keeps its memory
		} else {
			w.flushes = w.flushes[1:]
		}
	}
	return err
}
