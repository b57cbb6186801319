package state

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/version"
)

func TestDeletedPoolsAndGroupsDoNotCount(t *testing.T) {
	r := newRig(t)
	r.m.BeginAt(version.V5)
	for i := range maxPools + 1 {
		r.must(&pb.PoolSpec{Name: "p", Shards: 3})
		r.must(&pb.PoolSpec{Name: "g", Shards: 3, Group: &pb.GroupSpec{}})
		split := &pb.SplitGroup{Resize: &pb.ResizeGroupRequest{Name: "g", Shares: uint32(1 + i%5)}, Positions: make([][]byte, 1+i%5)}
		split.OldPositions, _ = r.m.CheckResize(0, split.GetResize())
		if r.must(split); i < 10 {
			r.twin = reload(t, snapshotOf(r.m))
		}
		r.must(&pb.DeletePoolRequest{Name: "p"})
		r.must(&pb.DeletePoolRequest{Name: "g", Group: true})
	}
	if r.m.Shards() != 0 || len(r.m.extents) != 0 {
		t.Errorf("%d shards and %d extents are left", r.m.Shards(), len(r.m.extents))
	}
}

func TestAResizeThatASeekHasOvertakenChangesNothing(t *testing.T) {
	r := newRig(t)
	r.m.BeginAt(version.V5)
	r.must(&pb.PoolSpec{Name: "g", Shards: 3, Group: &pb.GroupSpec{}})
	split := &pb.SplitGroup{Resize: &pb.ResizeGroupRequest{Name: "g", Shares: 1}, Positions: [][]byte{{1}}}
	split.OldPositions, _ = r.m.CheckResize(0, split.GetResize())
	r.must(&pb.SeekRequest{Name: "g/2", To: &pb.SeekRequest_Start{Start: &pb.Done{}}})
	if code := r.do(request(split))[0].GetError().GetCode(); code != pb.Code_CODE_SUPERSEDED || r.m.GroupNamed("g").Shares != 3 {
		t.Errorf("the resize got %v", code)
	}
}

func TestRemovedSetsDoNotCount(t *testing.T) {
	f := startHosts(t)
	add := func(set uint32) bool {
		first := uint64(10*set + 1)
		return f.do(request(&pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: set, Members: nodes(first, first+1, first+2)}))[0].GetError() == nil
	}
	for set := uint32(4); set < sets.MaxLiving; set++ {
		add(set)
	}
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_REMOVE, Set: 1, Into: 3})
	if f.finishCopying(1); add(sets.MaxLiving) {
		t.Fatal("a cluster of version 4 got a set that its programs cannot hold")
	}
	f.must(&pb.ClusterVersion{Version: version.V5})
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_REMOVE, Set: 2, Into: 3}) // it could still be cancelled
	if !add(sets.MaxLiving) || add(sets.MaxLiving+1) {
		t.Errorf("the cluster has had %d sets, of which one is removed", f.m.SetCount())
	}
	reload(t, snapshotOf(f.m))
}
