package bundler

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestEmptyEventsCountAndOtherAppendsPassThem(t *testing.T) {
	s, _ := start(t)
	offer := func(from *Caller, events int) wire.Status {
		a := Tagged{Append: wire.Append{Shard: 1, Token: 1, Seq: 1, Count: uint32(events)}}
		for range events {
			a.Coded = wire.AppendEvent(a.Coded, nil)
		}
		a.Size = uint32(len(a.Coded))
		return s.Offer(0, from, []Tagged{a})
	}
	flood, other := &Caller{OnAcks: func([]wire.Ack) {}}, &Caller{OnAcks: func([]wire.Ack) {}}
	for taken := 0; offer(flood, wire.MaxAppendEvents) != wire.Busy; {
		if taken += wire.MaxAppendEvents; taken > 2<<20 {
			t.Fatalf("the door took %d events from one sender", taken)
		}
	}
	if refused := offer(other, 1000); refused != 0 {
		t.Fatalf("the neighbour got %v", refused)
	}
}
