package bundler

import (
	"fmt"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

func newCaller() *Caller { return &Caller{OnAcks: func([]wire.Ack) {}} }

func offerEmpty(s *Bundler, from *Caller, events int) wire.Status {
	a := Tagged{Append: wire.Append{Shard: 1, Token: 1, Seq: 1, Count: uint32(events)}}
	for range events {
		a.Coded = wire.AppendEvent(a.Coded, nil)
	}
	a.Size = uint32(len(a.Coded))
	return s.Offer(0, from, []Tagged{a})
}

func TestLongBatchesOfTinyEventsTakeTurnsAndOtherAppendsPass(t *testing.T) {
	s, servers := start(t)
	offer := func(events int) wire.Status { return offerEmpty(s, newCaller(), events) }
	if first, second, short := offer(65_536), offer(1024), offer(1023); first != 0 || second != wire.Busy || short != 0 {
		t.Fatalf("the door said %v, %v and %v", first, second, short)
	}
	servers[0].Store(<-servers[0].Bundles)
	doortest.Until(t, "it takes the next", func() bool { return offer(1024) == 0 })
}

func TestEmptyEventsCountAndOtherAppendsPassThem(t *testing.T) {
	for batch, most := range map[int]int{wire.MaxAppendEvents: 65_536, 1023: 2 << 20} {
		t.Run(fmt.Sprint("batches of ", batch), func(t *testing.T) {
			s, _ := start(t)
			flood := newCaller()
			for taken := 0; offerEmpty(s, flood, batch) != wire.Busy; {
				if taken += batch; taken > most {
					t.Fatalf("the door took %d events from one sender, in batches of %d", taken, batch)
				}
			}
			if refused := offerEmpty(s, newCaller(), 1000); refused != 0 {
				t.Fatalf("the neighbour got %v", refused)
			}
		})
	}
}
