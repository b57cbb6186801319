package door

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestLongBatchesOfTinyEventsTakeTurnsAndOtherAppendsPass(t *testing.T) {
	r := newRig(t)
	offer := func(events int) wire.Status {
		a := tagged{Append: wire.Append{Shard: 1, Token: 1, Seq: 1, Count: uint32(events)}}
		for range events {
			a.events = wire.AppendEvent(a.events, nil)
		}
		return r.door.sets.laneOf(1).add(&sender{status: make(chan wire.Status, 1)}, []tagged{a}, len(a.events))
	}
	if first, second, short := offer(mostTiny), offer(longBatch), offer(longBatch-1); first != 0 || second != wire.Busy || short != 0 {
		t.Fatalf("the door said %v, %v and %v", first, second, short)
	}
	r.servers[0].store(<-r.servers[0].bundles)
	r.until("it takes the next", func() bool { return offer(longBatch) == 0 })
}
