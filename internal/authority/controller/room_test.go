package controller

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/monitor"
)

func membersWith(ids ...uint64) (all []*pb.SetMember) {
	for _, id := range ids {
		all = append(all, &pb.SetMember{Id: id})
	}
	return all
}

func TestRoomLeavesOutWhatANodeHasYetToCopy(t *testing.T) {
	views := []sets.View{
		{ID: 0, SetState: &pb.SetState{Members: membersWith(1)}},
		{ID: 1, SetState: &pb.SetState{Members: membersWith(4), Next: membersWith(1)}},
	}
	reports := map[uint64]sets.Report{
		1: {NodeReport: &pb.NodeReport{FreeBytes: 1000, Sets: []*pb.SetReport{{Set: 0, RunBytes: 50}, {Set: 1, RunBytes: 100}}}},
		4: {NodeReport: &pb.NodeReport{Sets: []*pb.SetReport{{Set: 1, RunBytes: 500, ArchivedBytes: 100}}}},
	}
	if got := roomOf(1, views, reports); got != 700 {
		t.Errorf("with 1000 bytes free and 300 to copy, the room is %d", got)
	}
}

func TestARemovalMustLeaveAMajorityWithDiskSpace(t *testing.T) {
	roomy, full := sets.Report{NodeReport: &pb.NodeReport{FreeBytes: monitor.Reserve}}, sets.Report{NodeReport: &pb.NodeReport{FreeBytes: 1}}
	reports := map[uint64]sets.Report{1: roomy, 2: full, 3: roomy, 4: roomy, 5: {}}
	for _, c := range []struct {
		voters  []uint64
		id      uint64
		refused bool
	}{
		{[]uint64{1, 2, 3}, 3, true},
		{[]uint64{1, 2, 3}, 2, false},
		{[]uint64{1, 2, 3}, 9, false},
		{[]uint64{1, 2, 3, 4}, 3, false},
		{[]uint64{1, 2, 3, 5}, 3, true},
		{[]uint64{1, 2, 3, 5}, 5, false},
	} {
		if err := checkRest(c.id, membersWith(c.voters...), reports); (err != nil) != c.refused {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
