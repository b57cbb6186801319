package state

import (
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func TestATakeoverEndsOnlyASessionThatStaysSilent(t *testing.T) {
	for _, answers := range []bool{false, true} {
		r := newRig(t)
		r.m.version = version.V5
		old := r.must(&pb.OpenSessionRequest{Secret: 1, LeaseMs: 10_000}).GetUpdate().GetSession()
		next := r.must(&pb.OpenSessionRequest{Secret: 2, LeaseMs: 10_000}).GetUpdate().GetSession()
		r.must(&pb.AcquireRequest{Session: old, Counter: 1, Shards: []string{"dock"}})
		s, takeover := r.m.bySecret[1], &pb.CloseSessionRequest{Session: old, LastRenewal: new(uint64)}
		try := &pb.AcquireRequest{Session: next, Counter: 1, Shards: []string{"dock"}}
		r.must(takeover)
		r.twin = reload(t, snapshotOf(r.m))
		r.apply(wire.TickEntry(rollCallLasts - time.Millisecond))
		r.must(takeover) // which neither calls again nor waits anew
		if changes := r.m.page(s, 1, 9).GetChanges(); len(changes) != 1 || changes[0].GetKind() != pb.Change_KIND_ROLL_CALL || changes[0].GetShard() != "" {
			t.Fatalf("the worker is told %v", changes)
		} else if r.deal(); s.ended || r.m.fit(s) || !r.m.awaitsRollCall(r.m.bySecret[2], try) {
			t.Fatal("during the call, the session must keep its shards and be dealt none, and an acquire must wait")
		}
		want := pb.Change_KIND_GRANTED
		if answers {
			r.must(&pb.RenewRequest{Session: old, Number: 1, Have: 2})
			want = pb.Change_KIND_BUSY
		}
		r.apply(wire.TickEntry(time.Millisecond))
		r.deal()
		if got := r.must(try).GetUpdate().GetChanges()[0].GetKind(); got != want || r.m.fit(s) != answers {
			t.Errorf("the worker answers: %v; the acquire got %v", answers, got)
		}
	}
}

// A clone that has to connect again uses up more numbers than its original.
func TestARollCallIsAnsweredByARenewalWhoseNumberADeadCopyHasUsed(t *testing.T) {
	for have, ends := range map[uint64]bool{0: true, 1: false} { // with 0, it is a late request of the dead copy's
		r := newRig(t)
		r.m.version = version.V5
		id := r.must(&pb.OpenSessionRequest{Secret: 1, LeaseMs: 10_000}).GetUpdate().GetSession()
		s := r.m.bySecret[1]
		r.must(&pb.RenewRequest{Session: id, Number: 3})
		r.must(&pb.CloseSessionRequest{Session: id, LastRenewal: new(uint64(3))})
		r.must(&pb.RenewRequest{Session: id, Number: 1, Have: have})
		r.apply(wire.TickEntry(rollCallLasts))
		if r.deal(); s.ended != ends {
			t.Errorf("after a renewal that has %d changes, the session has ended: %v", have, s.ended)
		}
	}
}

func TestADeadWorkersLateRenewalDoesNotAnswerARollCall(t *testing.T) {
	for number, ends := range map[uint64]bool{3: true, 4: false} {
		r := newRig(t)
		r.m.version = version.V5
		id := r.must(&pb.OpenSessionRequest{Secret: 1, LeaseMs: 10_000}).GetUpdate().GetSession()
		s := r.m.bySecret[1]
		r.must(&pb.CloseSessionRequest{Session: id, LastRenewal: new(uint64(3))})
		r.twin = reload(t, snapshotOf(r.m))
		r.must(&pb.RenewRequest{Session: id, Number: number})
		r.apply(wire.TickEntry(rollCallLasts))
		if r.deal(); s.ended != ends {
			t.Errorf("after renewal %d, the session has ended: %v", number, s.ended)
		}
	}
}

func TestARollCallWaitsForAWorkerThatAFailoverMayHaveCutOff(t *testing.T) {
	for order, waits := range map[string]bool{"call fail": true, "fail call": true, "fail renew call": false} {
		r := newRig(t)
		r.m.version = version.V5
		id := r.must(&pb.OpenSessionRequest{Secret: 1, LeaseMs: 10_000}).GetUpdate().GetSession()
		s := r.m.bySecret[1]
		for step := range strings.FieldsSeq(order) {
			switch r.apply(wire.TickEntry(time.Millisecond)); step {
			case "call":
				r.must(&pb.CloseSessionRequest{Session: id, LastRenewal: new(uint64(1))})
			case "fail":
				r.apply(nil) // a new leader's first entry
			case "renew":
				r.must(&pb.RenewRequest{Session: id, Number: 1})
			}
		}
		r.twin = reload(t, snapshotOf(r.m))
		if r.apply(wire.TickEntry(rollCallLasts)); s.ended == waits {
			t.Errorf("%s: the session has ended: %v", order, s.ended)
		}
		for range findingADoorTakes / rollCallLasts {
			r.apply(wire.TickEntry(rollCallLasts))
		}
		if !s.ended {
			t.Errorf("%s: the call has not ended", order)
		}
	}
}

func TestASuccessorGetsTheShardsUnlessItCrashesInALoop(t *testing.T) {
	f := startFleet(t, 3, 60)
	f.m.version = version.V5
	f.twin = reload(t, snapshotOf(f.m))
	f.run((youngLeases + 1) * fleetLease)
	w := f.workers[0]
	for _, want := range []int{20, 0} {
		w.silent = true
		f.must(&pb.CloseSessionRequest{Session: w.id, LastRenewal: new(uint64(1000))})
		w = f.join(1, 0)[0]
		f.run(rollCallLasts + 2*tickEvery)
		if got := len(f.m.bySecret[wire.Secret(w.id.Secret)].holdings[1].shards); got != want || !f.allHeld() {
			t.Fatalf("the successor has %d shards, and not %d: %v", got, want, f.info())
		}
	}
}
