package replica

import (
	"context"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"google.golang.org/protobuf/proto"
)

// The events cannot be read, as when they are in an archive that is down.
func TestSettlingReadsNoEvents(t *testing.T) {
	r := startAlone(t)
	var leases []*pb.LeaseRef
	var ends []uint64
	for next, grant := wire.Seq(1), 0; grant < 40; grant++ {
		l, end := r.acquire("a"), uint64(0)
		if grant%9 == 2 && grant < 25 || grant == 39 {
			r.append(l, next, "x")
			next++
			end = uint64(next)
		}
		leases, ends = append(leases, &pb.LeaseRef{ShardId: l.grant.ShardId, Token: l.grant.Token}), append(ends, end)
		r.call(&pb.Request{Body: &pb.Request_CloseSession{CloseSession: &pb.CloseSessionRequest{Session: l.session}}})
	}
	r.bent.Store(&bentHistory{beforeRead: func(context.Context, wire.Seq) error { return pb.Errorf(pb.Code_CODE_REFUSED, "an event was read") }})
	for i, s := range r.call(&pb.Request{Body: &pb.Request_Settle{Settle: &pb.SettleRequest{Leases: leases}}}).GetSettle().GetSettlements() {
		if !s.GetEnded() || s.GetEnd() != ends[i] {
			t.Errorf("grant %d was settled as %v, and its end is %d", i, s, ends[i])
		}
	}
}

func (l lease) ref() *pb.LeaseRef {
	return &pb.LeaseRef{ShardId: l.grant.ShardId, Token: l.grant.Token}
}

func TestAnIDThatAnotherTenantHasTakenHidesNoOutcome(t *testing.T) {
	r := startAlone(t)
	tenant := r.createKey(key("tenant", pb.Role_ROLE_WRITE, "own/"))
	tenant = must(r.door.Authenticate(r.ctx, tenant.GetName()))
	use := func(shard string, seq wire.Seq, events ...string) lease {
		l := r.acquire(shard)
		if len(events) > 0 {
			r.append(l, seq, events...)
		}
		r.call(&pb.Request{Body: &pb.Request_CloseSession{CloseSession: &pb.CloseSessionRequest{Session: l.session}}})
		return l
	}
	settle := func(leases ...*pb.LeaseRef) ([]*pb.Settlement, error) {
		resp, err := r.try(tenant, &pb.Request{Body: &pb.Request_Settle{Settle: &pb.SettleRequest{Leases: leases}}})
		return resp.GetSettle().GetSettlements(), err
	}
	kept, foreign, older := use("own/kept", 1, "x"), use("other/a", 1, "x"), use("other/b", 1, "x")
	r.call(&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: "own/typo", Shards: 1, StartPaused: true}}})
	gone := use("own/typo/0", 1)
	stamp := r.call(&pb.Request{Body: &pb.Request_TakeStamp{TakeStamp: &pb.StampRequest{}}}).GetStamp().GetStamp()
	r.call(&pb.Request{Stamp: stamp, Body: &pb.Request_DeletePool{DeletePool: &pb.DeletePoolRequest{Name: "own/typo"}}})
	use("other/b", 2, "y")
	if heir := use("other/heir", 1, "x"); heir.grant.ShardId != gone.grant.ShardId {
		t.Fatal("the id was not used again")
	}

	got, err := settle(gone.ref(), kept.ref(), foreign.ref(), older.ref())
	want := []*pb.Settlement{{Ended: true}, {Ended: true, End: 2}, {}, {}}
	if err != nil || !proto.Equal(&pb.SettleResponse{Settlements: got}, &pb.SettleResponse{Settlements: want}) {
		t.Errorf("the settlements are %v (%v)", got, err)
	}
	for _, l := range []lease{foreign, older} {
		if got, err := settle(l.ref()); pb.CodeOf(err) != pb.Code_CODE_DENIED {
			t.Errorf("another tenant's token is settled as %v (%v)", got, err)
		}
	}
}
