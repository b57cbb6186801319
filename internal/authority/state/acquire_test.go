package state

import (
	"fmt"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestASessionCanHaveSeveralPlacesInAQueue(t *testing.T) {
	r := newRig(t)
	r.m.version = 4
	id := r.must(&pb.OpenSessionRequest{Secret: 1, LeaseMs: 10_000}).GetUpdate().GetSession()
	want := func(tickets string) {
		t.Helper()
		r.m = reload(t, snapshotOf(r.m))
		if s := r.m.sessions[1]; fmt.Sprint(s.waiting[0]) != tickets || s.places != len(r.m.queues[0]) || s.places != r.m.waiters {
			t.Fatalf("the session has %v, not %s, in the queue %v", s.waiting[0], tickets, r.m.queues[0])
		}
	}
	if !r.must(&pb.AcquireRequest{Session: id, Counter: 1, Shards: []string{"a", "a", "a"}, Wait: true}).GetUpdate().GetSeveralPlaces() {
		t.Error("the reply does not offer several places")
	}
	want("[1]")
	r.must(&pb.AcquireRequest{Session: id, Counter: 2, Shards: []string{"a", "a", "a", "a"}, Wait: true, Further: true})
	want("[1 2 3 4 5]")
	r.must(&pb.ReleaseRequest{Session: id, Counter: 3, Withdraw: []string{"a", "a", "a"}, PlacesBehind: []uint32{2, 4}})
	want("[1 2 4]")
	r.must(&pb.ReleaseRequest{Session: id, Counter: 4, Leases: []*pb.LeaseRef{{Token: uint64(r.m.shard(0).token)}}})
	want("[2 4]")
	r.must(&pb.CloseSessionRequest{Session: id})
	if r.deal(); r.m.waiters != 0 || len(r.m.queues) != 0 {
		t.Errorf("the queues %v are left", r.m.queues)
	}
}
