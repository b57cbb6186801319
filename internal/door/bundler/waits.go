package bundler

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/metrics"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// DefaultSlowAppend is ten times the slowest 1% of a cluster that is well.
const DefaultSlowAppend = 100 * time.Millisecond

// A bundle queues in the door, is stored by its set's nodes, and is committed. Set 0's is stored by the commit.
var stageNames = [...]string{"queue", "store", "commit"}

// waits gives every append of a bundle the wait of the first, so that they cost three clock readings for them all. See journal/slow-appends.md.
type waits struct {
	whole  metrics.Durations
	stages [len(stageNames)]metrics.Durations
	// slowest is nil if no append was slow since the last was logged. slow counts those that were.
	slowest atomic.Pointer[slowAppend]
	slow    atomic.Int64
}

type slowAppend struct {
	wait   time.Duration
	stages [len(stageNames)]time.Duration
	set    wire.SetID
	ack    wire.Ack
	from   Sender
	meter  *meter
}

// noteWait takes a bundle that is answered, and has yet to deliver its replies.
func (s *Bundler) noteWait(b *bundle, now clock.Instant) {
	w, count, wait := &s.waits, len(b.replies.acks), now.Sub(b.opened)
	stages := [...]time.Duration{b.sent.Sub(b.opened), b.submitted.Sub(b.sent), now.Sub(b.submitted)}
	w.whole.Observe(wait, count)
	for i, took := range stages {
		w.stages[i].Observe(took, count)
	}
	if wait < cmp.Or(s.cfg.SlowAppend, DefaultSlowAppend) {
		return
	}
	w.slow.Add(int64(count))
	for _, o := range b.replies.byOutlet {
		if len(o.spans) == 0 || o.spans[0].start != 0 {
			continue
		}
		for old := w.slowest.Load(); old == nil || old.wait < wait; old = w.slowest.Load() {
			if w.slowest.CompareAndSwap(old, &slowAppend{wait, stages, b.queue.set, b.replies.acks[0], o.spans[0].sender, o.spans[0].meter}) {
				return
			}
		}
	}
}

// LogSlowest names the slowest append that was answered since the last call, if it was slow. A sender that is a fmt.Stringer says where it is.
func (s *Bundler) LogSlowest(logger *slog.Logger) {
	a := s.waits.slowest.Swap(nil)
	if a == nil {
		return
	}
	facts := []any{"wait", a.wait.Round(time.Microsecond)}
	for i, name := range stageNames {
		facts = append(facts, name, a.stages[i].Round(time.Microsecond))
	}
	counted, number := "seq", a.ack.Seq
	if number >= wire.SaveSeq(0) { // a save, a block's batch or a publish has only its sender's number
		counted, number = "number", number-wire.SaveSeq(0)
	}
	facts = append(facts, "slow_appends", s.waits.slow.Swap(0), "set", a.set, "shard_id", a.ack.Shard, "token", a.ack.Token, counted, number, "status", a.ack.Status.String())
	if from, ok := a.from.(fmt.Stringer); ok {
		facts = append(facts, "client", from.String())
	}
	if a.meter != nil {
		facts = append(facts, "key", a.meter.key.Load().GetName(), "key_id", a.meter.key.Load().GetId())
	}
	logger.Info("the slowest append of the last second", facts...)
}
