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

// remembersResizes reports whether a group of about 1,000 shares keeps its cursors from before so many resizes.
// Without them, it reports as missed the trimmed events that an earlier share had handled.
func remembersResizes(t *testing.T, resizes int) bool {
	r := newRig(t)
	r.m.BeginAt(version.V6)
	r.must(&pb.PoolSpec{Name: "g", Shards: 1000, Group: &pb.GroupSpec{}})
	for i := range resizes {
		resize := &pb.ResizeGroupRequest{Name: "g", Shares: uint32(1001 + i)}
		old, _ := r.m.CheckResize(0, resize)
		r.must(&pb.SplitGroup{Resize: resize, OldPositions: old, Positions: make([][]byte, resize.Shares)})
	}
	return len(reload(t, snapshotOf(r.m)).poolsBy["g"].group.Earlier) == resizes
}

func TestALargeGroupKeepsItsCursorsOverSeveralResizes(t *testing.T) {
	if !remembersResizes(t, 2) || !remembersResizes(t, 16) {
		t.Error("it has forgotten some")
	}
}
