package replica

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestARepeatThatCannotBeComparedIsNotConfirmed(t *testing.T) {
	r := startOld(t)
	// The space of events 1 and 2 has been reclaimed, and the bundles are gone.
	r.bent.Store(&bentHistory{beforeRead: func(_ context.Context, from wire.Seq) error {
		if from < 3 {
			return &pb.Error{Code: pb.Code_CODE_TRIMMED, First: 3}
		}
		return nil
	}})
	send := func(l lease, seq wire.Seq, bytes, cursor string) wire.Status { // a byte for each event
		var events [][]byte
		for _, b := range []byte(bytes) {
			events = append(events, []byte{b})
		}
		a := wire.Append{Secret: wire.Secret(l.session.Secret), Shard: wire.ShardID(l.grant.ShardId), Token: wire.Token(l.grant.Token), Seq: seq, Cursor: []byte(cursor)}
		return must(r.door.Append(r.ctx, r.root, &door.Batch{Append: a, Events: events}))
	}
	repeats := []struct {
		later          bool // two more batches have been stored
		seq            wire.Seq
		events, cursor string
		want           wire.Status
	}{
		{false, 1, "abc", "x", wire.Repeated}, {false, 1, "zzc", "x", wire.Repeated}, {false, 1, "z", "x", wire.Repeated},
		{false, 1, "abz", "x", wire.Conflict}, {false, 1, "abc", "z", wire.Conflict},
		{true, 4, "d", "y", wire.Fenced}, {true, 4, "d", "other", wire.Fenced}, {true, 4, "z", "y", wire.Conflict},
		{true, 5, "e", "z", wire.Fenced}, // for all that is kept, it may be the end of a longer batch
	}
	var leases []lease // one for each, since a repeat may end its lease
	for i, repeat := range repeats {
		l := r.acquire(fmt.Sprint("shard", i))
		if send(l, 1, "abc", "x") != wire.Stored || repeat.later && (send(l, 4, "d", "y") != wire.Stored || send(l, 5, "e", "z") != wire.Stored) {
			t.Fatalf("the batches before repeat %d were not all stored", i)
		}
		leases = append(leases, l)
	}
	r.raise()
	for i, repeat := range repeats {
		if got := send(leases[i], repeat.seq, repeat.events, repeat.cursor); got != repeat.want {
			t.Errorf("repeat %d: %v, not %v", i, got, repeat.want)
		}
	}
}

func TestARepeatIsComparedWithWhatWasStored(t *testing.T) {
	r := startAlone(t)
	l := r.acquire("a")
	for i, step := range []struct {
		seq    wire.Seq
		events string
		want   wire.Status
	}{
		{1, "a b c", wire.Stored}, {1, "a b c", wire.Stored}, {2, "b", wire.Conflict},
		{1, "a b x", wire.Conflict}, {1, "x b c", wire.Conflict}, {1, "ab c", wire.Conflict}, {3, "c d", wire.Conflict},
		{5, "e", wire.OutOfOrder},
	} {
		if got := r.append(l, step.seq, strings.Fields(step.events)...); got != step.want {
			t.Errorf("step %d: %v, not %v", i, got, step.want)
		}
	}
	r.call(trim("a", 3))
	if same, other := r.append(l, 1, "a", "b", "c"), r.append(l, 1, "a", "b", "x"); same != wire.Stored || other != wire.Conflict {
		t.Errorf("across a trim: %v and %v", same, other)
	}
	if page := r.call(read("a")).GetRead(); page.GetEnd() != 4 || string(page.GetEvents()[0].GetData()) != "c" {
		t.Errorf("the stream is now %v", page)
	}
}

// The stored events cannot be read for now, as when object storage hangs.
func TestRepeatsThatCannotBeComparedHoldUpNobodyElse(t *testing.T) {
	r := startAlone(t)
	var begun atomic.Int64
	repaired := make(chan struct{})
	r.bent.Store(&bentHistory{beforeRead: func(ctx context.Context, _ wire.Seq) error {
		begun.Add(1)
		select {
		case <-repaired:
		case <-ctx.Done():
		}
		return ctx.Err()
	}})
	repeater, other := r.acquire("a"), r.acquire("b")
	r.append(repeater, 1, "x")
	var flood sync.WaitGroup
	defer flood.Wait()
	defer close(repaired)
	const repeats = 32
	for i := range int64(repeats) {
		flood.Go(func() {
			status := wire.Busy
			for status == wire.Busy {
				status = r.append(repeater, 1, "x")
			}
			if status != wire.Stored {
				t.Errorf("a repeat got %v", status)
			}
		})
		r.until("the repeat is being compared", func() bool { return begun.Load() > i })
		r.renew(other)
		if got := r.append(other, wire.Seq(i+1), "y"); got != wire.Stored {
			t.Fatalf("beside %d repeats, another append got %v", i+1, got)
		}
	}
}

func TestARepeatThatIsAlwaysSlowToReadIsCompared(t *testing.T) {
	r := startAlone(t)
	r.bent.Store(&bentHistory{beforeRead: func(ctx context.Context, _ wire.Seq) error { return clock.Sleep(ctx, r.cfg.Clock, 2*beat) }})
	l := r.acquire("a")
	r.append(l, 1, "x")
	if same, other := r.append(l, 1, "x"), r.append(l, 1, "y"); same != wire.Stored || other != wire.Conflict {
		t.Errorf("%v and %v", same, other)
	}
}

// Otherwise callers who give up and try again would fill the door's queries, which sessions need too.
func TestAComparisonEndsWhenItsCallerGivesUp(t *testing.T) {
	r := startAlone(t)
	var hanging atomic.Int64
	r.bent.Store(&bentHistory{beforeRead: func(ctx context.Context, _ wire.Seq) error {
		hanging.Add(1)
		defer hanging.Add(-1)
		<-ctx.Done()
		return ctx.Err()
	}})
	l := r.acquire("a")
	r.append(l, 1, "x")
	a := wire.Append{Secret: wire.Secret(l.session.Secret), Shard: wire.ShardID(l.grant.ShardId), Token: wire.Token(l.grant.Token), Seq: 1}
	for range 32 {
		ctx, giveUp := context.WithCancel(r.ctx)
		var caller sync.WaitGroup
		caller.Go(func() {
			if status, err := r.door.Append(ctx, r.root, &door.Batch{Append: a, Events: [][]byte{[]byte("x")}}); err == nil && status != wire.Busy {
				t.Errorf("a repeat that was never compared got %v", status)
			}
		})
		r.until("the repeat is being compared", func() bool { return hanging.Load() > 0 })
		giveUp()
		caller.Wait()
		r.until("its read has ended", func() bool { return hanging.Load() == 0 })
	}
}

// Accepting a loss trims a stream, and leaves of its lost events only a mark with the last number.
func TestARepeatOfEventsThatWereGivenUpIsAnsweredTrimmed(t *testing.T) {
	r := startOld(t) // whose events have no fingerprints, as marks have none
	l := r.acquire("a")
	r.append(l, 1, "lost")
	r.append(l, 2, "") // as a mark reads
	r.call(trim("a", 3))
	r.bent.Store(&bentHistory{beforeRead: func(_ context.Context, from wire.Seq) error {
		if from == 1 {
			return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no set has it")
		}
		return nil
	}})
	for seq := range wire.Seq(2) {
		if got := r.append(l, seq+1, "lost"); got != wire.Repeated {
			t.Errorf("the repeat of event %d got %v", seq+1, got)
		}
	}
}

// Events from before version 4 do not say where their batches began and ended, or with which cursors.
func TestARepeatOfABatchFromBeforeVersion4EndsOnlyItsOwnLease(t *testing.T) {
	r := startOld(t)
	send := func(l lease, seq wire.Seq, cursor string, events ...[]byte) wire.Status {
		a := wire.Append{Secret: wire.Secret(l.session.Secret), Shard: wire.ShardID(l.grant.ShardId), Token: wire.Token(l.grant.Token), Seq: seq, Cursor: []byte(cursor)}
		return must(r.door.Append(r.ctx, r.root, &door.Batch{Append: a, Events: events}))
	}
	a, b := []byte("a"), []byte("b")
	retrying, overlapping, other := r.acquire("retrying"), r.acquire("overlapping"), r.acquire("other")
	for l, cursors := range map[lease][2]string{retrying: {"2", "3"}, overlapping: {}, other: {}} {
		send(l, 1, cursors[0], a, b)
		send(l, 3, cursors[1], a)
	}
	r.bent.Store(&bentHistory{beforeRead: func(context.Context, wire.Seq) error { return nil }}) // the bundles are gone
	r.raise()
	if retry, overlap := send(retrying, 1, "2", a, b), send(overlapping, 2, "", b); retry != wire.Fenced || overlap != wire.Fenced {
		t.Errorf("the retry got %v, and the overlap %v", retry, overlap)
	}
	settle := &pb.SettleRequest{Leases: []*pb.LeaseRef{{ShardId: retrying.grant.ShardId, Token: retrying.grant.Token}}}
	if got := r.call(&pb.Request{Body: &pb.Request_Settle{Settle: settle}}).GetSettle().GetSettlements()[0]; !got.GetEnded() || got.GetEnd() != 4 {
		t.Errorf("the token is settled as %v", got)
	}
	if got := []wire.Status{send(other, 1, "", b, b), send(other, 4, "", b), send(other, 4, "", b)}; !slices.Equal(got, []wire.Status{wire.Conflict, wire.Stored, wire.Stored}) {
		t.Errorf("a lease with no such repeat got %v", got)
	}
}
