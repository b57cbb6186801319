package replica

import (
	"context"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestARepeatThatCannotBeComparedIsNotConfirmed(t *testing.T) {
	r := startAlone(t)
	// The space of events 1 and 2 has been reclaimed, and the log has been compacted.
	r.repeats.logged = func(uint64) ([]byte, bool, error) { return nil, false, nil }
	r.repeats.read = func(ctx context.Context, id wire.ShardID, from, end wire.Seq, yield func(store.Event) bool) error {
		if from < 3 {
			return &pb.Error{Code: pb.Code_CODE_TRIMMED, First: 3}
		}
		return r.store.Read(ctx, id, from, end, yield)
	}
	l := r.acquire("a")
	for i, step := range []struct {
		seq            wire.Seq
		events, cursor string // a byte for each event
		want           wire.Status
	}{
		{1, "abc", "x", wire.Stored},
		{1, "abc", "x", wire.Repeated}, {1, "zzc", "x", wire.Repeated}, {1, "z", "x", wire.Repeated},
		{1, "abz", "x", wire.Conflict}, {1, "abc", "z", wire.Conflict},
		{4, "d", "y", wire.Stored}, {5, "e", "z", wire.Stored},
		{4, "d", "y", wire.Repeated}, {4, "d", "other", wire.Repeated}, {4, "z", "y", wire.Conflict}, {5, "e", "z", wire.Stored},
	} {
		var events [][]byte
		for _, b := range []byte(step.events) {
			events = append(events, []byte{b})
		}
		a := wire.Append{Secret: wire.Secret(l.session.Secret), Shard: wire.ShardID(l.grant.ShardId), Token: wire.Token(l.grant.Token),
			Seq: step.seq, Cursor: []byte(step.cursor)}
		if got := must(r.door.Append(r.ctx, r.root, a, events)); got != step.want {
			t.Errorf("step %d: %v, not %v", i, got, step.want)
		}
	}
}
