package state

import (
	"testing"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func TestATrimNeedsAMarkOnceItsStreamHasGrownAfterARecovery(t *testing.T) {
	r := newRigWithEpoch(t)
	r.must(&pb.ClusterVersion{Version: version.V6})
	r.must(&pb.PoolSpec{Name: "in", Shards: 1, Inbox: &pb.InboxSpec{}})
	publish := func(number uint64) {
		r.apply(bundleEntry(publishOf(r.findInbox(0, "in"), inbox.Producer{Sum: 1}, number, 2)))
	}
	trim := func(before uint64, mark string, want pb.Code) {
		t.Helper()
		failure := r.do(r.stamped(&pb.TrimRequest{Shard: "in/0", Before: before, Mark: mark}))[0].GetError()
		if first, _ := r.m.Bounds(0); failure.GetCode() != want || (uint64(first) >= before) != (failure == nil) {
			t.Errorf("a trim before %d with the mark %q gave %v, and the stream begins at %d", before, mark, failure, first)
		}
	}
	publish(1)
	lost := r.m.Mark()
	lost.Index++
	r.recover(nil)
	trim(2, "", pb.Code_CODE_UNSPECIFIED)
	publish(3)
	trim(2, "", pb.Code_CODE_UNSPECIFIED) // it deletes nothing
	trim(4, "", pb.Code_CODE_REFUSED)
	trim(4, epoch.FormatMark(lost), pb.Code_CODE_REFUSED)
	trim(4, "some", pb.Code_CODE_INVALID)
	trim(4, epoch.FormatMark(r.m.Mark()), pb.Code_CODE_UNSPECIFIED)
	trim(5, epoch.AnyMark, pb.Code_CODE_UNSPECIFIED)
}
