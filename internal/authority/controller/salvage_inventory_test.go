package controller

import (
	"context"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
)

// shelf is a node with 30 archived runs of one event each. The run that ends at index 10 is in the given state.
type shelf struct {
	storage.Salvager
	tenth salvage.ObjectState
	reads int
}

func (s *shelf) Survey(_ context.Context, _ wire.SetID, _ storage.At, yield func(salvage.Holding)) error {
	for i := range uint64(30) {
		yield(salvage.Holding{Extent: run.Extent{After: i, Through: i + 1}, Listed: true})
	}
	return nil
}

func (s *shelf) SurveyRuns(_ context.Context, _ wire.SetID, listed []run.Extent, yield func(salvage.Holding)) error {
	for _, e := range listed {
		h := salvage.Holding{Extent: e, Object: salvage.ObjectFound, Spans: []run.Span{{First: wire.Seq(e.Through), End: wire.Seq(e.Through + 1)}}}
		if s.reads++; e.Through == 10 {
			h.Object = s.tenth
		}
		yield(h)
	}
	return nil
}

func TestNodesShareASurveyAndAllAreAskedOnlyAboutALostObject(t *testing.T) {
	const found, missing, whole = salvage.ObjectFound, salvage.ObjectMissing, salvage.NotArchived
	for _, c := range []struct {
		tenth [3]salvage.ObjectState
		reads []int // in two surveys
		lost  int
	}{
		{[...]salvage.ObjectState{found, found, found}, []int{10, 10, 10}, 0},
		{[...]salvage.ObjectState{missing, missing, missing}, []int{11, 12, 12}, 1},
		{[...]salvage.ObjectState{missing, missing, whole}, []int{11, 12, 12}, 0},
		{[...]salvage.ObjectState{missing, found, missing}, []int{11, 12, 12}, 0},
	} {
		nodes := []*shelf{{tenth: c.tenth[0]}, {tenth: c.tenth[1]}, {tenth: c.tenth[2]}}
		src := query.Source{State: &pb.SetState{Members: []*pb.SetMember{{Id: 1}, {Id: 2}, {Id: 3}}}}
		var inv inventory
		for range 2 {
			err := inv.take(t.Context(), src, func(m *pb.SetMember) storage.Salvager { return nodes[m.GetId()-1] }, func(salvage.Holding) {})
			if lost := inv.objects.lost().Spans; err != nil || len(lost) != c.lost || len(inv.extents()) != 30 {
				t.Errorf("%v: %d runs were read, and %v is lost: %v", c.tenth, len(inv.extents()), lost, err)
			}
		}
		if reads := []int{nodes[0].reads, nodes[1].reads, nodes[2].reads}; !slices.Equal(reads, c.reads) {
			t.Errorf("%v: the nodes read %v runs", c.tenth, reads)
		}
	}
}
