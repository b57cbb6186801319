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

func TestSpareNodesGoByBothListsOfMembers(t *testing.T) {
	for name, c := range map[string]struct {
		members, next []uint64
		dead          uint64
		want          int
	}{
		"sound":                     {[]uint64{1, 2, 3}, nil, 0, 1},
		"one dead":                  {[]uint64{1, 2, 3}, nil, 1, 0},
		"five with one dead":        {[]uint64{1, 2, 3, 4, 5}, nil, 1, 1},
		"replacing a live node":     {[]uint64{1, 2, 3}, []uint64{2, 3, 11}, 0, 1},
		"replacing a dead node":     {[]uint64{1, 2, 3}, []uint64{2, 3, 11}, 1, 0},
		"replacing with a dead one": {[]uint64{1, 2, 3}, []uint64{2, 3, 11}, 11, 0},
		"removing":                  {[]uint64{1, 2, 3}, []uint64{11, 12, 13}, 0, 1},
	} {
		v, reports := sets.View{ID: 1, SetState: new(pb.SetState)}, map[uint64]sets.Report{}
		list := func(ids []uint64) (members []*pb.SetMember) {
			for _, id := range ids {
				report := &pb.NodeReport{Incarnation: 1, FreeBytes: 1 << 40}
				if id < 10 { // the others have yet to copy the set
					report.Sets = []*pb.SetReport{{Set: 1}}
				}
				if id == c.dead {
					report = nil
				}
				members, reports[id] = append(members, &pb.SetMember{Id: id, Incarnation: 1}), sets.Report{NodeReport: report}
			}
			return members
		}
		v.Members, v.Next = list(c.members), list(c.next)
		if got := judgeSets([]sets.View{v}, nil, reports).Spare[0]; got != c.want {
			t.Errorf("%s: %d nodes are spare, and not %d", name, got, c.want)
		}
	}
}

func TestASetThatCannotSealIsCalledStoppedOnceItRefusesAppends(t *testing.T) {
	for _, backlogged := range []bool{false, true} {
		for failed, stuck := range []bool{false, false, true} {
			v, reports := sets.View{ID: 1, SetState: new(pb.SetState), Slots: 1, Backlogged: backlogged}, map[uint64]sets.Report{}
			for i := range 3 {
				id, report := uint64(i+1), &pb.NodeReport{Incarnation: 1, FreeBytes: 1 << 40, Sets: []*pb.SetReport{{Set: 1}}}
				if i < failed {
					report.Sets[0].Problem = "cannot sort a window: permission denied"
				}
				v.Members, reports[id] = append(v.Members, &pb.SetMember{Id: id, Incarnation: 1}), sets.Report{NodeReport: report}
			}
			if got := sets.Stopped(judgeSets([]sets.View{v}, nil, reports).Sets[0]); got != (stuck && backlogged) {
				t.Errorf("%d nodes fail, and appends are refused: %v, but stopped is %v", failed, backlogged, got)
			}
		}
	}
}
