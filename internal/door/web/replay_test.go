package web

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// inboxWith returns what an inbox says of a producer with an issued id, whose last publish began at a number.
func inboxWith(events []wire.Message, last uint64) *pb.Inbox {
	sumBelow := func(number uint64) uint64 {
		if number == 1 {
			return inbox.EmptySum
		}
		_, after := inbox.NewCoder(nil, inbox.Producer{}).Code(nil, 0, inbox.Begin(nil, 1), events[:number-1])
		return after.Sum
	}
	sumOf := func(number uint64) uint32 { return uint32(wire.MessageSum(events[number-1])) }
	next := uint64(len(events) + 1)
	in := &pb.Inbox{Epoch: 1, Next: next, FirstSum: sumOf(1), LastSum: sumOf(next - 1), RunningSum: sumBelow(next), LastPublish: last, SumBeforeLast: sumBelow(last)}
	if last > 1 {
		in.EventBeforeLast = sumOf(last - 1)
	}
	return in
}

// A replay cuts its calls anywhere, and may have one other event. A careless one passes the look-up's mark or none with some calls.
func TestAReplayConfirmsNoOtherEventWhateverMarksItPasses(t *testing.T) {
	for seed := range uint64(20000) {
		random := rand.New(rand.NewPCG(seed, 0))
		stored := make([]wire.Message, 1+random.IntN(12))
		for i := range stored {
			stored[i].Data = fmt.Append(nil, random.Uint32())
		}
		in, sent, other := inboxWith(stored, 1+random.Uint64N(uint64(len(stored)))), slices.Clone(stored), 1+random.Uint64N(16)
		if other < in.Next {
			sent[other-1].Subject = "other"
		}
		careless, at := seed%2 == 0, published{Mark: inbox.Begin(in, 1)}
		var err error
		for at.Number < in.Next && err == nil {
			from, replay := at.Mark, true
			if careless && random.IntN(2) == 0 {
				from, replay = inbox.Begin(in, from.Number), random.IntN(2) == 0
			}
			at, err = skip(in, inbox.Producer{Birth: 1}, from.In(in), sent[from.Number-1:from.Number+random.Uint64N(in.Next-from.Number)], replay)
			if err == nil && !at.uncompared && at.Number > other {
				t.Fatalf("seed %d: the events below %d are confirmed, though number %d is another", seed, at.Number, other)
			}
		}
		if !careless && other >= in.Next && (err != nil || at.uncompared) {
			t.Fatalf("seed %d: the same events are not confirmed: %v", seed, err)
		}
	}
}
