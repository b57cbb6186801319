package state

import (
	"testing"
	"unsafe"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestALostLeaseIsSettledWithoutTheHistory(t *testing.T) {
	if size := unsafe.Sizeof(shard{}); size != 64 {
		t.Errorf("a shard's record has %d bytes, and not one cache line", size)
	}
	r := newRig(t)
	var next wire.Seq = 1
	// Tokens 1, 4 and 10 store an event each.
	for token := wire.Token(1); token <= 10; token++ {
		if token > 1 {
			r.must(&pb.CloseSessionRequest{Session: r.m.bySecret[wire.Secret(token-1)].ref()})
		}
		id := r.must(&pb.OpenSessionRequest{Secret: uint64(token), LeaseMs: 10_000}).GetUpdate().Session
		r.must(&pb.AcquireRequest{Session: id, Counter: 1, Shards: []string{"s"}})
		if token == 1 || token == 4 || token == 10 {
			r.apply(bundleEntry(wire.Append{Secret: wire.Secret(token), Token: token, Seq: next, Count: 1}))
			next++
		}
	}
	m := reload(t, snapshotOf(r.m))
	for token := wire.Token(1); token < 10; token++ {
		wantEnd, wantOlder := wire.Seq(3*one(token == 4)), token < 3
		if ended, end, older := m.Settle(0, token); !ended || end != wantEnd || older != wantOlder {
			t.Errorf("token %d settles as %v, %d, %v", token, ended, end, older)
		}
	}
}
