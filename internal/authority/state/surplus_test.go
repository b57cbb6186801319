package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestUnappliedChangesOfAKeyAreBounded(t *testing.T) {
	same := slices.Repeat([]string{"held"}, wire.MaxShardsPerCall)
	var free []string
	for i := range wire.MaxShardsPerCall {
		free = append(free, fmt.Sprint("free", i))
	}
	for name, acquire := range map[string]*pb.AcquireRequest{
		"busy": {Shards: same}, "withdrawn": {Shards: same, Wait: true, Further: true}, "released": {Shards: free},
	} {
		t.Run(name, func(t *testing.T) {
			r, secret := newRig(t), uint64(0)
			r.m.BeginAt(uint8(boundedSurplus))
			open := func() *pb.Session {
				secret++
				return r.must(&pb.OpenSessionRequest{Secret: secret, LeaseMs: 10_000}).GetUpdate().GetSession()
			}
			r.must(&pb.AcquireRequest{Session: open(), Counter: 1, Shards: same[:1]})
			var flooders []*pb.Session
			flood := func() *pb.Error {
				s := open()
				acquire.Session, acquire.Counter, flooders = s, 1, append(flooders, s)
				answer, release := r.do(request(acquire))[0], &pb.ReleaseRequest{Session: s, Counter: 2, Withdraw: same}
				for _, c := range answer.GetUpdate().GetChanges() {
					release.Leases = append(release.Leases, &pb.LeaseRef{ShardId: c.GetShardId(), Token: c.GetToken()})
				}
				r.do(request(release))
				return answer.GetError()
			}
			for flood() == nil {
				if len(flooders) > 1<<20/wire.MaxShardsPerCall {
					t.Fatalf("%d sessions have each left %d changes unapplied", len(flooders), wire.MaxShardsPerCall)
				}
			}
			if r.m = reload(t, snapshotOf(r.m)); flood().GetCode() != pb.Code_CODE_UNAVAILABLE {
				t.Error("a snapshot has lost the count")
			}
			r.must(&pb.AcquireRequest{Session: open(), Counter: 1, Shards: []string{"modest"}})
			r.must(&pb.RenewRequest{Session: flooders[0], Number: 1})
			r.must(&pb.RenewRequest{Session: flooders[0], Number: 2, Have: wire.MaxShardsPerCall})
			r.must(&pb.CloseSessionRequest{Session: flooders[1]})
			if first, second := flood(), flood(); first != nil || second != nil {
				t.Errorf("once there is room for two again, they got %v and %v", first, second)
			}
		})
	}
}
