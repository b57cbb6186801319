package state

import (
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func TestASecondRecoveryKeepsTheWaitThatReopenLengthened(t *testing.T) {
	r := newRigWithEpoch(t)
	r.must(&pb.ClusterVersion{Version: version.V6})
	r.recover(nil)
	r.must(&pb.Reopen{LongestLeaseMs: 600_000})
	if r.recover(nil); r.m.OpensIn() < 11*time.Minute {
		t.Errorf("sessions open in %v", r.m.OpensIn())
	}
}

func TestTheWaitForAnUnknownLeaseLastsUntilReopenEndsIt(t *testing.T) {
	r := newRigWithEpoch(t)
	r.restore(1000)
	r.m.Restore().AwaitAnyLease()
	if r.recover(nil); r.m.OpensIn() < time.Hour {
		t.Errorf("a recovery has cut a restore's wait to %v", r.m.OpensIn())
	}
	if r.must(&pb.Reopen{LongestLeaseMs: 10_000}); r.m.LongestLease() != 10*time.Second {
		t.Errorf("the longest lease is still %v", r.m.LongestLease())
	}
}

func TestATrimFromBeforeARecoveryIsNotToBeSentAgain(t *testing.T) {
	r := newRigWithEpoch(t)
	r.must(&pb.ClusterVersion{Version: version.V6})
	r.must(&pb.PoolSpec{Name: "p", Shards: 1})
	pending := r.stamped(&pb.TrimRequest{Shard: "p/0", Before: 1})
	r.recover(nil)
	if code := r.do(pending)[0].GetError().GetCode(); code != pb.Code_CODE_REFUSED {
		t.Errorf("the answer is %v", code)
	}
	if failure := r.do(r.stamped(pending.GetTrim()))[0].GetError(); failure != nil {
		t.Errorf("a new trim gave %v", failure)
	}
}

func TestASkipFromBeforeARecoveryIsNotToBeSentAgain(t *testing.T) {
	r := newRigWithEpoch(t)
	r.must(&pb.ClusterVersion{Version: version.V6})
	r.must(&pb.PoolSpec{Name: "p", Shards: 1})
	r.must(&pb.PoolSpec{Name: "g", Shards: 1, Group: &pb.GroupSpec{Prefix: "p/"}})
	pending := r.stamped(&pb.SkipRequest{Group: "g", What: &pb.SkipRequest_Event_{Event: &pb.SkipRequest_Event{Shard: "p/0", Seq: 1}}})
	r.recover(nil)
	if failure := r.do(pending)[0].GetError(); !strings.Contains(failure.GetMessage(), "recovered since") {
		t.Errorf("the answer is %v", failure)
	}
}

func TestATrimNeedsItsCallersStampAfterARecovery(t *testing.T) {
	r := newRigWithEpoch(t)
	r.must(&pb.ClusterVersion{Version: version.V6})
	r.must(&pb.PoolSpec{Name: "p", Shards: 1})
	for _, want := range []pb.Code{pb.Code_CODE_UNSPECIFIED, pb.Code_CODE_REFUSED} {
		trim := r.stamped(&pb.TrimRequest{Shard: "p/0", Before: 1})
		if trim.StampedByDoor = true; r.do(trim)[0].GetError().GetCode() != want {
			t.Errorf("the answer is not %v", want)
		}
		r.recover(nil)
	}
}

func TestAGuessedForkLetsNoUnmarkedReadPass(t *testing.T) {
	for _, guessed := range []bool{false, true} {
		r := newRigWithEpoch(t)
		r.must(&pb.ClusterVersion{Version: version.V6})
		var seen *pb.LogMark
		for term := range uint64(3) {
			r.m.NoteTerm(r.m.index+1, term+5)
			r.must(&pb.PoolSpec{Name: "p", Shards: 1})
			if term == 0 {
				seen = r.m.Mark()
			}
		}
		if seen.Index += 100; guessed {
			seen.Lineage++
		}
		r.m.haltFor(&pb.Halt{Seen: seen})
		r.recover(nil)
		if fork, _ := r.m.Log().UnmarkedEnd(); guessed != (fork <= r.m.epochs[0].GetFork()) {
			t.Errorf("a read may resume after entry %d, and the fork is a guess: %v", fork, guessed)
		}
	}
}
