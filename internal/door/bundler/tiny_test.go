package bundler

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

func TestLongBatchesOfTinyEventsTakeTurnsAndOtherAppendsPass(t *testing.T) {
	s, servers := start(t)
	offer := func(events int) wire.Status {
		a := Tagged{Append: wire.Append{Shard: 1, Token: 1, Seq: 1, Count: uint32(events)}}
		for range events {
			a.Coded = wire.AppendEvent(a.Coded, nil)
		}
		return s.queues()[0].add(NewSender(func([]wire.Ack, []byte) {}), []Tagged{a}, len(a.Coded))
	}
	if first, second, short := offer(maxTiny), offer(longBatch), offer(longBatch-1); first != 0 || second != wire.Busy || short != 0 {
		t.Fatalf("the door said %v, %v and %v", first, second, short)
	}
	servers[0].Store(<-servers[0].Bundles)
	doortest.Until(t, "it takes the next", func() bool { return offer(longBatch) == 0 })
}
