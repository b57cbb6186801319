package state

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestTheShortestLeaseFollowsTheOpenSessions(t *testing.T) {
	r := newRig(t)
	want := func(d time.Duration) {
		t.Helper()
		if got, loaded := r.m.ShortestLease(), reload(t, snapshotOf(r.m)).ShortestLease(); got != d || loaded != d {
			t.Fatalf("got %v, and %v from a snapshot, want %v", got, loaded, d)
		}
	}
	want(0)
	long := r.must(&pb.OpenSessionRequest{Secret: 1, LeaseMs: 10_000}).GetUpdate().GetSession()
	want(8 * time.Second)
	short := r.must(&pb.OpenSessionRequest{Secret: 2, LeaseMs: 1000}).GetUpdate().GetSession()
	want(time.Second)
	r.must(&pb.CloseSessionRequest{Session: short})
	want(8 * time.Second)
	r.must(&pb.CloseSessionRequest{Session: long})
	want(0)
}
