package sets

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestOnlyABacklogOfMostMembersSlowsASet(t *testing.T) {
	v := View{ID: 1, SetState: &pb.SetState{Members: listed(1, 2, 3), Next: listed(1, 2, 4)}}
	for want, backlogs := range map[uint32][]uint32{0: {500, 0, 0, 500}, 20: {30, 10, 20}, 10: {30, 10}} {
		reports := map[uint64]Report{}
		for i, runs := range backlogs {
			reports[uint64(i+1)] = Report{NodeReport: &pb.NodeReport{Sets: []*pb.SetReport{{Set: 1, MergeBacklog: runs}}}}
		}
		if got := v.MergeBacklog(reports); got != want {
			t.Errorf("nodes with %v give %d, want %d", backlogs, got, want)
		}
	}
}
