package sets

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestOnlyABacklogOfMostMembersSlowsASet(t *testing.T) {
	v := View{ID: 1, SetState: &pb.SetState{Members: listed(1, 2, 3), Next: listed(1, 2, 4)}}
	for want, backlogs := range map[uint32][]uint32{0: {500, 0, 0, 500}, 20: {30, 10, 20}, 10: {30, 10}} {
		reports := map[uint64]Report{}
		for i, runs := range backlogs {
			reports[uint64(i+1)] = Report{NodeReport: &pb.NodeReport{Sets: []*pb.SetReport{{Set: 1, MergeBacklog: runs}}}}
		}
		if len(backlogs) == 2 {
			if got := MergeBacklogs([]View{v}, reports); got != nil {
				t.Errorf("before node 3 has been asked, the backlogs are %v", got)
			}
			reports[3] = Report{}
		}
		if got := MergeBacklogs([]View{v}, reports)[0]; got != want {
			t.Errorf("nodes with %v give %d, want %d", backlogs, got, want)
		}
	}
}

func TestABacklogOutlastsOneRoundOfMergesAndEndsOnceMergingKeepsUp(t *testing.T) {
	var s Smoother
	at := func(seconds int) clock.Instant { return clock.Instant(time.Duration(seconds) * time.Second) }
	for _, step := range []struct{ second, runs, least, most int }{
		{1, -20, 0, 0}, {2, 1, 0, 0}, {12, 41, 40, 40}, {13, -7, 30, 41}, {14, -3, 30, 41}, {15, -288, 0, 0}, {16, -20, 0, 0},
	} {
		if got := s.Next(step.runs, at(step.second)); got < step.least || got > step.most {
			t.Errorf("%+v gives %d", step, got)
		}
	}
}
