package door

import (
	"context"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestAStreamIsTurnedBackAsAConnectionIs(t *testing.T) {
	r := newRig(t)
	stream, large := must(r.door.NewAppendStream(&pb.Key{Role: pb.Role_ROLE_WRITE})), [][]byte{make([]byte, 1<<20)}
	over, cancel := context.WithCancel(t.Context())
	cancel()
	batches := make([]Batch, 70)
	for i := range batches {
		batches[i] = Batch{Append: wire.Append{Token: 1, Seq: wire.Seq(1 + i)}, Events: large}
		stream.Start(batches[i : i+1]).Wait(over)
	}
	if first, last := batches[0], batches[69]; pb.CodeOf(first.Err) != pb.Code_CODE_UNAVAILABLE || last.Status != wire.Busy || last.Err != nil {
		t.Fatalf("the first batch got %v and the last %v, %v", first.Err, last.Status, last.Err)
	}
	neighbour := r.greet()
	if neighbour.append(1, 100); neighbour.sync()[wire.Busy] != 0 {
		t.Error("its neighbour was turned back too")
	}
}
