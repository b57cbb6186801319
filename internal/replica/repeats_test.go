package replica

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/store"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestARepeatIsComparedWithWhatWasStored(t *testing.T) {
	r := startAlone(t)
	l := r.acquire("a")
	for i, step := range []struct {
		seq    wire.Seq
		events string
		want   wire.Status
	}{
		{1, "a b c", wire.Stored}, {1, "a b c", wire.Stored}, {2, "b", wire.Stored},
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

// beforeEachRead runs f before the leader reads events to compare a repeat with.
func (r *rig) beforeEachRead(f func(context.Context)) {
	r.repeats.read = func(ctx context.Context, id wire.ShardID, from, end wire.Seq, yield func(store.Event) bool) error {
		if f(ctx); ctx.Err() != nil {
			return ctx.Err()
		}
		return r.store.Read(ctx, id, from, end, yield)
	}
}

// The stored events cannot be read for now, as when object storage hangs.
func TestRepeatsThatCannotBeComparedHoldUpNobodyElse(t *testing.T) {
	r := startAlone(t)
	var begun, hanging atomic.Int64
	mended := make(chan struct{})
	r.beforeEachRead(func(ctx context.Context) {
		begun.Add(1)
		hanging.Add(1)
		defer hanging.Add(-1)
		select {
		case <-mended:
		case <-ctx.Done():
		}
	})
	repeater, other := r.acquire("a"), r.acquire("b")
	r.append(repeater, 1, "x")
	var flood sync.WaitGroup
	defer flood.Wait()
	defer close(mended)
	const repeats = 2 * maxLingering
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
	r.until("the reads are within their bound", func() bool { return hanging.Load() <= int64(maxLingering+cap(r.repeats.working)) })
}

func TestARepeatThatIsAlwaysSlowToReadIsCompared(t *testing.T) {
	r := startAlone(t)
	r.beforeEachRead(func(context.Context) { time.Sleep(2 * comparePatience) })
	l := r.acquire("a")
	r.append(l, 1, "x")
	if same, other := r.append(l, 1, "x"), r.append(l, 1, "y"); same != wire.Stored || other != wire.Conflict {
		t.Errorf("%v and %v", same, other)
	}
}
