package bundler

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pace"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// alarms notes what a door puts off.
type alarms struct {
	clock.Clock
	after []time.Duration
	fire  []func()
}

func (a *alarms) AfterFunc(d time.Duration, f func()) clock.Timer {
	a.after, a.fire = append(a.after, d), append(a.fire, f)
	return nil
}

type told map[Sender]Answer

func (t told) Deliver(answers []Answer) {
	for _, a := range answers {
		t[a.To] = a
	}
}

func TestASenderThatKnowsNoPauseHasItsAnswerHeldBack(t *testing.T) {
	const held = 400 * time.Millisecond
	var c core
	var timers alarms
	now, answers := clock.Instant(time.Hour), told{}
	obeying, earlier, acked := new(peer), new(peer), false
	call := &Caller{OnAcks: func(acks []wire.Ack) { acked = acks[0].Status == wire.Stored }}
	round := func(held time.Duration) {
		clear(answers)
		acked, timers = false, alarms{}
		for _, from := range []origin{
			{sender: obeying, outlet: &answers, share: obeying.shareIn(0), trip: wire.TripFor(0)},
			{sender: earlier, outlet: &answers, share: earlier.shareIn(0)},
			{sender: call, outlet: callers{}, share: call.shareIn(0)},
		} {
			c.take([]offer{{origin: from, end: 1}}, []Tagged{{Append: wire.Append{Count: 1}, Coded: wire.AppendEvent(nil, nil)}}, now)
		}
		b, _ := c.due(now, 0)
		c.packed(b)
		for i := range c.nextPacked().replies.acks {
			b.replies.acks[i].Status = wire.Stored
		}
		now = now.Add(held)
		c.answered(b, pace.Crowd, now)
		b.replies.deliver(wire.Credit{}, now, true, &timers)
	}
	for _, calm := range []time.Duration{time.Millisecond, held} {
		if round(calm); len(answers) != 2 || !acked || answers[obeying].Credit.Pause != 0 {
			t.Fatalf("with no standing queue, the answers are %v and %v", answers, acked)
		}
	}
	round(held)
	if len(answers) != 1 || acked || answers[obeying].Credit.Pause < held/2 || len(timers.fire) != 2 || min(timers.after[0], timers.after[1]) < held/2 {
		t.Fatalf("behind a queue, the answers are %v and %v, and others wait for %v", answers, acked, timers.after)
	}
	for _, fire := range timers.fire {
		fire()
	}
	if a := answers[earlier]; !acked || a.Held != held+timers.after[0] || a.Acks[0].Status != wire.Stored {
		t.Fatalf("after the pause, the answers are %v and %v", answers, acked)
	}
}
