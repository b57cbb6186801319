package lanes

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestAHeldRenewalCountsAllTheTimeBeforeItThatIsNotApplied(t *testing.T) {
	const ms = time.Millisecond
	var l Lanes
	l.Lead(1)
	l.ShortestLease = time.Second
	renewals := wire.BeginEntry(nil, wire.KindRenewals, 1)
	l.Next(0, false)
	if _, is := l.Held(0); is {
		t.Fatal("a renewal is held behind nothing")
	} else if held, is := l.Held(clock.Instant(50 * ms)); !is || held.Patience(time.Second) != 0 {
		t.Fatal("a renewal waits for a leader that takes no entries")
	}
	l.Add(wire.KindAppends, make([]byte, 1<<20))
	l.Next(clock.Instant(60*ms), false)
	l.Add(wire.KindRenewals, renewals)
	held, _ := l.Held(clock.Instant(100 * ms))
	want := func(uncounted time.Duration) {
		t.Helper()
		if got, unanswered := l.Uncounted(held); got != uncounted || !unanswered {
			t.Fatalf("%v are uncounted, and not %v (unanswered: %v)", got, uncounted, unanswered)
		}
	}
	want(100 * ms)
	l.Applied(1, wire.KindTick, 0)
	want(40 * ms)
	l.Next(clock.Instant(200*ms), false) // this tick counts 140 ms, of which 100 are after the renewal
	want(40 * ms)
	l.Answer(wire.KindRenewals, renewals, nil)
	if _, unanswered := l.Uncounted(held); unanswered {
		t.Fatal("it is unanswered after its commit")
	}
	l.Lead(2)
	if _, unanswered := l.Uncounted(held); unanswered {
		t.Fatal("it is unanswered in another term")
	}
}
