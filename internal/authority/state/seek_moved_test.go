package state

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func TestAGroupRefusesEmptyPositionsFromAMoveUntilAllOfItGoesToTheStart(t *testing.T) {
	r := newRig(t)
	r.m.BeginAt(version.V7)
	r.must(&pb.PoolSpec{Name: "g", Shards: 2, Group: &pb.GroupSpec{Prefix: "scans/"}})
	start := &pb.SeekRequest_Start{Start: &pb.Done{}}
	for _, step := range []struct {
		seek    *pb.SeekRequest
		refused [2]bool
	}{
		{&pb.SeekRequest{Name: "g/0", To: start}, [2]bool{}},
		{&pb.SeekRequest{Name: "g/0", To: &pb.SeekRequest_Now{Now: &pb.Done{}}}, [2]bool{true, false}},
		{&pb.SeekRequest{Name: "g", To: start}, [2]bool{}},
		{&pb.SeekRequest{Name: "g", To: &pb.SeekRequest_SinceUnixMs{SinceUnixMs: 1}}, [2]bool{true, true}},
		{&pb.SeekRequest{Name: "g/0", To: start}, [2]bool{true, true}},
	} {
		r.must(step.seek)
		r.m = reload(t, snapshotOf(r.m))
		if got := [2]bool{r.m.CheckEmptyPosition("g", 0) != nil, r.m.CheckEmptyPosition("g", 1) != nil}; got != step.refused {
			t.Errorf("after %v, the shares refuse an empty position: %v", step.seek, got)
		}
	}
}

func TestASeekFromBeforeVersion7StillRefusesAnEmptyPosition(t *testing.T) {
	r := newRig(t)
	r.m.BeginAt(version.V6)
	r.must(&pb.PoolSpec{Name: "g", Shards: 2, Group: &pb.GroupSpec{Prefix: "scans/"}})
	r.must(&pb.SeekRequest{Name: "g/0", To: &pb.SeekRequest_Now{Now: &pb.Done{}}})
	r.must(&pb.SeekRequest{Name: "g/1", To: &pb.SeekRequest_Start{Start: &pb.Done{}}})
	r.must(&pb.ClusterVersion{Version: version.V7})
	if now, start := r.m.CheckEmptyPosition("g", 0), r.m.CheckEmptyPosition("g", 1); now == nil || start != nil {
		t.Errorf("the share that went to the present gives %v, and the one that went to the start %v", now, start)
	}
}
