package driftproof

import (
	"context"
	"encoding"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// InboxState is what a worker remembers of the events of one block, such as each parcel's last scan.
type InboxState interface {
	// Handle takes the partition's next event, and returns its items. The state and the outcome must depend on the events alone,
	// and an error must leave the state as it was.
	Handle(Event) ([]Item, error)
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

// ReadInboxWithState is ReadInbox for a worker that has a state. It keeps snapshots of that in the stream "<snapshots>/<pool>/<block's index>".
// First it loads the latest into state, which must be new, and has that handle the events up to the block's cursor again, without
// their items. So the state includes each event once, whoever held the block before. Call it once for a grant.
func (b *Block) ReadInboxWithState(inbox, snapshots string, state InboxState) error {
	if b.keepsState.Swap(true) {
		return invalid(fmt.Errorf("the state of %s may be ahead of its cursor: return from the handler, and the next grant loads it again", b.Name()))
	}
	return b.readInbox(inbox, state.Handle, &stateKeeper{state: state, stream: fmt.Sprintf("%s/%s/%d", snapshots, b.poolName(), b.Index())})
}

// A snapshot is due after so many events, or after one for each bytesPerEvent of the last snapshot if that is more. Any event is in
// one after snapshotAge, since the inbox will not keep it for ever. The Java client has the same figures, and journal/worker-state.md the design.
const (
	snapshotEvents, bytesPerEvent = 100_000, 100
	snapshotAge, snapshotRetry    = 10 * time.Minute, 5 * time.Second
	firstSnapshotRetry            = time.Second
)

// snapshotCursor is the form of the cursor of a stream of snapshots. It has the numbers of the latest whole one's first and last part,
// and then the block's cursor that the state stands at.
const snapshotCursor = "%d %d %d%s"

// stateKeeper loads and saves the state of a block's reader.
type stateKeeper struct {
	*inboxReader
	state  InboxState
	stream string

	// exists says that the stream has a whole snapshot. saved is the last event that it includes, which a seek may have put ahead of the cursor.
	// If so, that snapshot is outdated: the state is being built anew, perhaps by other code.
	exists, outdated bool
	saved            Seq
	size             int
	due, free        clock.Instant // the next must be taken by then, and not before then
}

// restore brings the state to the reader's cursor. skipsTrimmed says that an operator has given up the events that are gone.
func (k *stateKeeper) restore(ctx context.Context, skipsTrimmed bool) error {
	if err := k.load(ctx); err != nil {
		return fmt.Errorf("loading the snapshot in %s: %w", k.stream, err)
	}
	from := Seq(1)
	if k.saved <= k.last {
		from = k.saved + 1
	}
	if !k.exists && k.last > 0 {
		if err := k.saveFirst(ctx); err != nil {
			return err
		}
	}
	for from <= k.last {
		err := k.replay(ctx, &from)
		if gone, ok := errors.AsType[*TrimmedError](err); ok && k.saved > k.last {
			return errors.Join(err, k.irreplaceable())
		} else if ok && skipsTrimmed {
			from = gone.First
		} else if ok {
			return fmt.Errorf("%w; the state of %s needs those events, since its snapshot ends at %d: to go on without them, run `driftproof pool seek %[2]s --cursor %[4]d+`",
				err, k.block.Name(), k.saved, k.last)
		} else if err != nil {
			return err
		}
	}
	k.due = k.client.clock.Now() // the events that were replayed may be old
	return k.saveIfDue(ctx)
}

// load leaves the state new if there is no whole snapshot that the cursor has reached.
func (k *stateKeeper) load(ctx context.Context) error {
	for gone := ""; ; { // a snapshot that is trimmed meanwhile may have a successor, and one in a gap has none
		info, err := k.client.Describe(ctx, k.stream)
		if err != nil || len(info.Cursor) == 0 || string(info.Cursor) == gone {
			return err
		}
		latest, ok := inbox.ParseSnapshotCursor(info.Cursor)
		first, last, handled := Seq(latest.First), Seq(latest.Last), Seq(latest.At.Handled)
		if !ok {
			return invalid(fmt.Errorf("the cursor %q is not that of a snapshot, so the stream has another use", info.Cursor))
		} else if latest.At.Suffix != k.suffix || first < info.First || last >= info.Next {
			return nil
		} else if handled > k.last {
			k.exists, k.outdated, k.saved = true, true, handled
			return k.checkReplaceable(ctx)
		}
		data, err := k.readParts(ctx, first, last)
		if _, trimmed := errors.AsType[*TrimmedError](err); trimmed {
			gone = string(info.Cursor)
			continue
		} else if err != nil {
			return err
		}
		k.exists, k.saved, k.size = true, handled, len(data)
		return k.state.UnmarshalBinary(data)
	}
}

// checkReplaceable fails if a snapshot that is ahead of the cursor is all that is left of some events.
func (k *stateKeeper) checkReplaceable(ctx context.Context) error {
	kept, err := k.client.Describe(ctx, k.partition())
	if err != nil || kept.First <= 1 {
		return err
	}
	return k.irreplaceable()
}

func (k *stateKeeper) irreplaceable() error {
	return invalid(fmt.Errorf("the snapshot is ahead of the cursor, and the inbox no longer has the events to build the state anew: "+
		"to keep the state, run `driftproof pool seek %s --cursor %d` or give a later number, and to drop it, run `driftproof pool seek %s --start`", k.block.Name(), k.saved, k.stream))
}

func (k *stateKeeper) readParts(ctx context.Context, first, last Seq) (data []byte, _ error) {
	for part, err := range k.client.Read(ctx, k.stream, ReadOptions{From: first, Mark: epoch.AnyMark}) {
		if data = append(data, part.Data...); err != nil || part.Seq == last {
			return data, err
		}
	}
	return nil, fmt.Errorf("the stream ends before its event %d", last)
}

func (k *stateKeeper) replay(ctx context.Context, from *Seq) error {
	for e, err := range k.client.Read(ctx, k.partition(), ReadOptions{From: *from, Mark: epoch.AnyMark}) {
		if err != nil {
			return err
		} else if _, err := k.state.Handle(e); err != nil && ctx.Err() == nil { // so an operator has moved the cursor past it
			k.client.config.Logger.Warn("driftproof: the state leaves out an event that it refuses", "shard", e.Shard, "seq", e.Seq, "error", err)
		}
		if *from = e.Seq + 1; e.Seq == k.last || ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return fmt.Errorf("%s ends before its event %d", k.partition(), k.last)
}

// saveFirst stores the state while it is new, which has retention keep the whole partition. No event may be handled before that.
// It is called again when the partition's first event has come, since until then the inbox could be deleted and created again.
func (k *stateKeeper) saveFirst(ctx context.Context) error {
	if k.exists = k.saved > 0; k.exists {
		return nil
	}
	return k.insist(ctx, 0)
}

// replaceOutdated is called when the state has handled an event, before the cursor moves there. The next holder would load an outdated
// snapshot that the cursor has reached, so this one takes its place first. It is no further ahead of the cursor than that was.
func (k *stateKeeper) replaceOutdated(ctx context.Context, handled Seq) error {
	if !k.outdated || handled < k.saved {
		return nil
	}
	return k.insist(ctx, handled)
}

// insist waits until a snapshot is stored that the block cannot go on without.
func (k *stateKeeper) insist(ctx context.Context, at Seq) error {
	for {
		if err := k.store(ctx, at); err != nil || k.exists && !k.outdated {
			return err
		} else if clock.Sleep(ctx, k.client.clock, firstSnapshotRetry) != nil {
			return context.Cause(ctx)
		}
	}
}

// saveIfDue is called between two pages. It replaces a snapshot only by a later one.
func (k *stateKeeper) saveIfDue(ctx context.Context) error {
	now := k.client.clock.Now()
	if k.last <= k.saved {
		k.due = now.Add(snapshotAge)
		return nil
	} else if now < k.free || now < k.due && int(k.last-k.saved) < max(snapshotEvents, k.size/bytesPerEvent) {
		return nil
	} else if _, err := k.block.Flush(ctx); err != nil { // a snapshot must never be ahead of the stored cursor
		return err
	}
	return k.store(ctx, k.last)
}

// store takes a snapshot of the state, which stands at an event, unless another worker holds the stream.
func (k *stateKeeper) store(ctx context.Context, at Seq) error {
	store, err := k.block.lease.session.TryAcquire(ctx, k.stream)
	if errors.Is(err, ErrBusy) {
		k.client.config.Logger.Warn("driftproof: a snapshot waits, since another worker holds its stream", "shard", k.stream)
		k.free = k.client.clock.Now().Add(snapshotRetry)
		return nil
	} else if err == nil {
		err = errors.Join(k.save(ctx, store, at), store.Release(context.WithoutCancel(ctx)))
	}
	if err != nil {
		return fmt.Errorf("saving a snapshot in %s: %w", k.stream, err)
	}
	return nil
}

// save writes nothing for a block that may have a later holder. One that comes afterward cannot write until this lease is fenced.
func (k *stateKeeper) save(ctx context.Context, store *Lease, at Seq) error {
	if !k.block.Held() {
		return nil
	}
	data, err := k.state.MarshalBinary()
	if err != nil {
		return err
	}
	parts, first := slices.Collect(slices.Chunk(data, wire.MaxEventBytes)), store.Next()
	if len(parts) == 0 {
		parts = [][]byte{nil}
	}
	for i, part := range parts {
		cursor := store.Cursor()
		if i == len(parts)-1 || !k.exists || len(cursor) == 0 { // a rule spares only the snapshot that the cursor names, and what follows it
			cursor = fmt.Appendf(nil, snapshotCursor, first, first+Seq(len(parts)-1), at, k.suffix)
		}
		if err := store.Send(ctx, cursor, part); err != nil {
			return err
		}
	}
	if _, err := store.Flush(ctx); err != nil {
		return err
	}
	k.exists, k.outdated, k.saved, k.size, k.due = true, false, at, len(data), k.client.clock.Now().Add(snapshotAge)
	return nil
}
