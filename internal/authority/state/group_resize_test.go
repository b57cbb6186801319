package state

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func TestAPauseForAResizeEndsByItself(t *testing.T) {
	r := newRig(t)
	r.m.BeginAt(version.V6)
	r.must(&pb.PoolSpec{Name: "g", Shards: 3, Group: &pb.GroupSpec{}})
	pause := func(forResize bool) {
		r.must(&pb.SetPoolStateRequest{Name: "g", State: pb.PoolState_POOL_STATE_PAUSED, ForResize: forResize})
	}
	after := func(d time.Duration, active bool) {
		t.Helper()
		r.twin = reload(t, snapshotOf(r.m))
		for range d / tickEvery {
			if r.apply(wire.TickEntry(tickEvery)); r.m.HasWork() {
				r.apply(dealEntry)
			}
		}
		if r.m.poolsBy["g"].active() != active || r.twin.poolsBy["g"].active() != active {
			t.Fatalf("the group is %v, and after a snapshot %v", r.m.poolsBy["g"].state, r.twin.poolsBy["g"].state)
		}
	}
	pause(true)
	after(10*time.Second, false)
	r.do(request(&pb.SplitGroup{Resize: &pb.ResizeGroupRequest{Name: "g", Shares: 1}})) // a try that fails
	after(10*time.Second, false)
	after(6*time.Second, true)
	for _, forResize := range []bool{true, false, true} {
		pause(forResize)
	}
	after(20*time.Second, false)
}
