package state

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestLaterErasuresWaitForTheOneUnderWay(t *testing.T) {
	f := startSets(t)
	f.must(&pb.ClusterVersion{Version: 4})
	erase := func() uint64 { return f.must(&pb.EraseRequest{}).GetErasure().GetIndex() }
	finish := func(index uint64, meanwhile func()) {
		f.run(2 * secondCutAfter)
		meanwhile()
		f.report(nodes(1, 2, 3), nodes(1, 2, 3))
		f.must(&pb.SetSteps{ErasedDisks: index})
		meanwhile()
		if f.must(&pb.SetSteps{ErasedArchive: index}); f.m.Erasure().GetDone() != index {
			t.Fatalf("erasure %d has not ended: %v", index, f.m.Erasure())
		}
	}
	var last uint64
	finish(erase(), func() { last = erase() })
	next := f.m.Erasure()
	if next.GetIndex() < last || next.GetCut() != 0 {
		t.Fatalf("the request at %d is followed by %v", last, next)
	}
	if finish(next.GetIndex(), func() {}); f.m.ErasureAsked() != next.GetIndex() {
		t.Errorf("a further erasure has begun: %v", f.m.Erasure())
	}
}

func TestFromVersion8AnErasureEndsOnlyWithTheNodesIndexes(t *testing.T) {
	f := startSets(t)
	f.must(&pb.ClusterVersion{Version: 7})
	index := f.must(&pb.EraseRequest{}).GetErasure().GetIndex()
	f.run(2 * secondCutAfter)
	f.report(nodes(1, 2, 3), nodes(1, 2, 3))
	f.must(&pb.SetSteps{ErasedDisks: index})
	f.must(&pb.ClusterVersion{Version: 8})
	for _, early := range []*pb.SetSteps{{ErasedIndexes: index}, {ErasedArchive: index}, {ErasedArchive: index}} {
		if f.must(early); f.m.Erasure().GetDone() != 0 {
			t.Fatalf("it has ended with %v", early)
		}
	}
	if f.must(&pb.SetSteps{ErasedIndexes: index}); f.m.Erasure().GetDone() != index {
		t.Errorf("it has not ended: %v", f.m.Erasure())
	}
}
