package sets

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestAnErasureTakesEveryNodeAndThenEachSetsArchive(t *testing.T) {
	const index = 50
	of := func(ids ...uint64) *pb.SetState {
		s := &pb.SetState{Sealed: 60}
		for _, id := range ids {
			s.Members = append(s.Members, &pb.SetMember{Id: id})
		}
		return s
	}
	views := []View{{ID: 0, SetState: of(1, 2, 3)}, {ID: 1, SetState: of(1, 2, 3), Added: 10}, {ID: 2, SetState: of(4, 5, 6), Added: 55}}
	servers := []*pb.Member{{Id: 1}, {Id: 2}, {Id: 3}}
	erased := func() map[uint64]Report {
		reports := map[uint64]Report{}
		for id := uint64(1); id <= 3; id++ {
			reports[id] = Report{NodeReport: &pb.NodeReport{LogErased: index, Sets: []*pb.SetReport{{Erased: index}, {Set: 1, Erased: index}}}}
			reports[id+3] = Report{NodeReport: &pb.NodeReport{Sets: []*pb.SetReport{{Set: 2}}}}
		}
		return reports
	}
	e := &pb.ErasureState{Index: index, Cut: 60}
	for what, spoil := range map[string]func(map[uint64]Report){
		"a server's log":          func(r map[uint64]Report) { r[2].LogErased = 7 },
		"a member's files":        func(r map[uint64]Report) { r[3].Sets[1].Erased = 7 },
		"a set that is not open":  func(r map[uint64]Report) { r[3].Sets = r[3].Sets[:1] },
		"a silent node":           func(r map[uint64]Report) { delete(r, 6) },
		"a lost history's set":    func(r map[uint64]Report) { r[5].Sets = append(r[5].Sets, &pb.SetReport{Set: 3}) },
		"a former member's files": func(r map[uint64]Report) { r[5].Sets = append(r[5].Sets, &pb.SetReport{Set: 1}) },
	} {
		reports := erased()
		if spoil(reports); DecideErasure(nil, e, views, servers, reports) != nil {
			t.Errorf("it did not wait for %s", what)
		}
	}
	reports := erased()
	if DecideErasure(nil, e, views, append(servers, &pb.Member{Id: 9, Learner: true}), reports) != nil {
		t.Error("it did not wait for a learner")
	}
	if steps := DecideErasure(nil, e, views, servers, reports); steps.GetErasedDisks() != index || steps.GetErasedArchive() != 0 {
		t.Errorf("with every disk erased, the steps are %v", steps)
	}
	e.Disks, reports[1].Sets[0].ArchiveErased = index, index
	if DecideErasure(nil, e, views, servers, reports) != nil {
		t.Error("it did not wait for set 1's archive")
	}
	reports[2].Sets[1].ArchiveErasing, reports[2].Sets[1].ArchiveErasingPercent = index, 37
	if waits := ErasureWaits(e, views, servers, reports); len(waits) != 1 || !strings.Contains(waits[0], "(37% done)") {
		t.Errorf("it waits for %q", waits)
	}
	if reports[2].Sets[1].ArchiveErased = index; DecideErasure(nil, e, views, servers, reports).GetErasedArchive() != index {
		t.Error("it did not end in the archive")
	}
	e.Archive = index
	for id := uint64(1); id <= 3; id++ {
		if DecideErasure(nil, e, views, servers, reports) != nil {
			t.Errorf("it did not wait for the indexes of node %d", id)
		}
		reports[id].Sets[0].IndexesErased, reports[id].Sets[1].IndexesErased = index, index
	}
	if DecideErasure(nil, e, views, servers, reports).GetErasedIndexes() != index {
		t.Error("it did not end")
	}
	if delete(reports, 2); DecideErasure(nil, e, views, servers, reports) != nil {
		t.Error("it did not wait for a node that has gone down since its disk's step")
	}
}
