package state

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// startHosts has three sets of storage nodes, of which 1 and 2 are drained. The nodes of set N are N1, N2 and N3.
func startHosts(t *testing.T) *fleet {
	f := startSets(t)
	for set := uint32(1); set <= 3; set++ {
		first := uint64(10*set + 1)
		f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: set, Members: nodes(first, first+1, first+2)})
	}
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_DRAIN, Set: 1})
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_DRAIN, Set: 2})
	f.finishCopying()
	return f
}

// finishCopying has every node report that it has these sets, and commits what a leader makes of that.
func (f *fleet) finishCopying(copied ...wire.SetID) {
	for range 3 {
		views, reports := f.m.Sets(), map[uint64]sets.Report{}
		for _, v := range views {
			for _, m := range sets.Nodes(v) {
				if reports[m.Id].NodeReport == nil {
					reports[m.Id] = sets.Report{NodeReport: &pb.NodeReport{Incarnation: 10 * m.Id}, Asked: m.Incarnation, AskedAt: f.index}
				}
				if report := reports[m.Id].NodeReport; slices.Contains(copied, v.ID) || sets.Find(v.Members, m.Id) != nil {
					report.Sets = append(report.Sets, &pb.SetReport{Set: uint32(v.ID), Complete: f.index})
				}
			}
		}
		if steps := sets.Decide(views, nodes(1, 2, 3), reports); steps != nil {
			f.must(steps)
		}
	}
}

func (f *fleet) wantNodes(set wire.SetID, want ...uint64) {
	f.tb.Helper()
	if got := sets.Nodes(f.m.SetState(set)); !sets.SameNodes(got, nodes(want...)) {
		f.tb.Fatalf("set %d lists %v, want %v", set, got, want)
	}
}

func TestAGuestStaysOnItsHostsNodesUntilTheHostLeavesThem(t *testing.T) {
	for into, to := range map[uint32][]uint64{3: {31, 32, 33}, 0: {1, 2, 3}} {
		f := startHosts(t)
		f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_REMOVE, Set: 1, Into: 2})
		f.finishCopying(1)
		f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_REMOVE, Set: 2, Into: into})
		f.finishCopying(1)
		f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_CANCEL, Set: 2})
		f.wantNodes(1, 21, 22, 23)

		f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_REMOVE, Set: 2, Into: into})
		f.finishCopying(2)
		f.wantNodes(2, append([]uint64{21, 22, 23}, to...)...)
		f.finishCopying(1, 2)
		f.wantNodes(1, to...)
		f.wantNodes(2, to...)
	}
}

func TestARemovalIntoAChangingSetEndsOnNodesThatNoCancelTakesAway(t *testing.T) {
	f := startHosts(t)
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_REPLACE, Set: 2, Members: nodes(41, 42, 43)})
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_REMOVE, Set: 1, Into: 2})
	f.finishCopying(1)
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_CANCEL, Set: 2})
	f.wantNodes(1, 11, 12, 13, 21, 22, 23)
	f.finishCopying(1)
	f.wantNodes(1, 21, 22, 23)
}

func TestASetThatCannotArriveDoesNotHoldUpItsHostsReplacement(t *testing.T) {
	f := startHosts(t)
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_REMOVE, Set: 1, Into: 2})
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_REPLACE, Set: 2, Members: nodes(21, 22, 41)})
	f.finishCopying(2)
	f.wantNodes(2, 21, 22, 41)
	f.wantNodes(1, 11, 12, 13, 21, 22, 41)
}
