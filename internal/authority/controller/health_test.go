package controller

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

func TestASetWithFailedDisksIsCalledStopped(t *testing.T) {
	for _, problem := range []string{sets.DiskHangs, "cannot store bundles: I/O error"} {
		for failed, want := range []bool{false, false, true} {
			v, reports := sets.View{ID: 1, SetState: new(pb.SetState)}, map[uint64]sets.Report{}
			for i := range 3 {
				id, report := uint64(i+1), &pb.NodeReport{Incarnation: 1, FreeBytes: 1 << 40}
				if i < failed {
					report.Problem, report.Sets = problem, []*pb.SetReport{{Set: 1, Problem: problem}}
				}
				v.Members, reports[id] = append(v.Members, &pb.SetMember{Id: id, Incarnation: 1}), sets.Report{NodeReport: report}
			}
			if got := sets.Stopped(judgeSets([]sets.View{v}, nil, reports).Sets[0]); got != want {
				t.Errorf("%d nodes with %q: stopped is %v", failed, problem, got)
			}
		}
	}
}
