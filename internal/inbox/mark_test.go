package inbox

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// describe returns what an inbox says of a named producer whose last publish began at a number.
func describe(events []wire.Message, last uint64) *pb.Inbox {
	return &pb.Inbox{Epoch: 1, Next: uint64(len(events) + 1), FirstSum: sum(events[0]), LastSum: sum(events[len(events)-1]), Opening: []byte(openingOf(1, events)),
		RunningSum: EmptySum + added(1, events), LastPublish: last, SumBeforeLast: EmptySum + added(1, events[:last-1])}
}

// A later process starts at any number, cuts its calls anywhere, and may have one other event.
func TestNoRepeatIsConfirmedUnlessItIsTheSame(t *testing.T) {
	for seed := range uint64(20000) {
		random := rand.New(rand.NewPCG(seed, 0))
		stored := make([]wire.Message, 1+random.IntN(30))
		last, first := 1+random.Uint64N(uint64(len(stored))), 1+random.Uint64N(uint64(len(stored)))
		in, sent, other := describe(stored, last), slices.Clone(stored), first+random.Uint64N(30)
		if other < in.Next {
			sent[other-1].Subject = "other"
		}
		var compared bool
		var err error
		for at := Begin(in, first); at.Number < in.Next && err == nil; {
			from := at
			if at, err = Skip(in, Producer{}, from, sent[from.Number-1:from.Number+random.Uint64N(in.Next-from.Number)]); err == nil {
				compared, err = Compared(in, from, at)
			}
			if err == nil && compared && at.Number > other {
				t.Fatalf("seed %d: the events from %d to %d are confirmed, though number %d is another", seed, first, at.Number-1, other)
			}
		}
		if covered := first == 1 || first == last || first == in.Next-1; covered && other >= in.Next && (err != nil || !compared) {
			t.Fatalf("seed %d: the same events from %d on are not confirmed: %v", seed, first, err)
		}
	}
}
