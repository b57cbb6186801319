package state

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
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

// recalledWorker returns a crew whose one shard has just been recalled, and a function that renews for a while.
func recalledWorker(t *testing.T) (_ *crew, renewFor func(d time.Duration, flushing bool) phase) {
	c := newCrew(t, 1)
	c.m.version = 4
	c.must(&pb.PoolSpec{Name: "p", Shards: 1})
	c.join(0)
	c.run(time.Second, nothingFails)
	c.must(&pb.SetPoolStateRequest{Name: "p", State: pb.PoolState_POOL_STATE_PAUSED})
	c.deal()
	c.twin = reload(t, snapshotOf(c.m))
	s := c.session(0)
	if !c.m.page(s, s.log.version()-1, 1).GetChanges()[0].GetExtendable() {
		t.Fatal("the recall is not extendable")
	}
	return c, func(d time.Duration, flushing bool) phase {
		for range d / tickEvery {
			c.apply(wire.TickEntry(tickEvery))
			c.must(&pb.RenewRequest{Session: c.ids[0], Number: s.number + 1, Heard: s.number, Have: s.log.version(), Flushing: flushing})
			c.deal()
		}
		return c.m.shard(0).phase
	}
}

func TestARecallEndsAfterSixLeasesWhateverItsWorkerSays(t *testing.T) {
	c, renewFor := recalledWorker(t)
	lease := c.session(0).lease
	renewFor(3*lease, true)
	c.twin = reload(t, snapshotOf(c.m))
	if got := renewFor(3*lease-tickEvery, true); got != recalled {
		t.Fatalf("just before, the shard is in phase %v", got)
	}
	if got := renewFor(tickEvery, true); got != revoked {
		t.Errorf("then the shard is in phase %v", got)
	}
}

func TestARecallWaitsWhileItsWorkerIsFlushing(t *testing.T) {
	c, renewFor := recalledWorker(t)
	s := c.session(0)
	if renewFor(3*s.lease, true) != recalled || renewFor(s.lease-tickEvery, false) != recalled {
		t.Fatal("the recall did not wait for a lease time after the flush")
	}
	if got := renewFor(tickEvery, false); got != revoked {
		t.Errorf("then the shard is in phase %v", got)
	}
}
