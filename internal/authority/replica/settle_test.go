package replica

import (
	"context"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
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
