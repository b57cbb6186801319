package replica

import (
	"fmt"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestAppendsGoOnBetweenTheLagsOfTwoGroups(t *testing.T) {
	const groups = 3
	r := startAlone(t)
	for i := range groups {
		r.call(r.stamped(&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: fmt.Sprint("g", i), Shards: 4, Group: &pb.GroupSpec{}}}}))
	}
	l, next := r.acquire("s"), wire.Seq(1)
	var pools []*pb.PoolInfo
	r.viewState(func(m *state.Machine) { pools = m.Pools(func(string) bool { return true }) })
	must(0, r.readers.AddLag(r.ctx, func(f func(*state.Machine) error) (uint64, error) {
		if r.append(l, next, "x") == wire.Stored {
			next++
		}
		return r.view(f)
	}, pools, everyName))
	for _, p := range append(pools, r.call(&pb.Request{Body: &pb.Request_ListPools{ListPools: &pb.ListPoolsRequest{}}}).GetPools().GetPools()...) {
		if p.GetLagMs() == 0 || next != groups+1 {
			t.Errorf("after %d appends, a group that has read nothing is %v", next-1, p)
		}
	}
}
