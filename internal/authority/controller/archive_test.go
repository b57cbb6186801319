package controller

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

func setOf(id wire.SetID, nodes ...uint64) sets.View {
	v := sets.View{ID: id, SetState: new(pb.SetState)}
	for _, node := range nodes {
		v.Members = append(v.Members, &pb.SetMember{Id: node})
	}
	return v
}

func TestALoneServerMakesNoFolderUnderWhatMayBeAMountPoint(t *testing.T) {
	v := archiveView{sets: []sets.View{setOf(0, 1), setOf(1, 4, 5, 6)}}
	if v.mayMakeFolder(v.sets[:1]) || !v.mayMakeFolder(v.sets) {
		t.Error("it does not go by whether another node must find the claim")
	}
}

func TestAnAttachNeedsAMajorityOfEachSetThatHasArchived(t *testing.T) {
	v, servers := archiveView{sets: []sets.View{setOf(0, 1, 2, 3), setOf(1, 4, 5, 6)}}, []uint64{1, 2, 4}
	if !v.enough(servers, false) || v.enough(servers, true) || v.enough([]uint64{1, 4, 5}, false) {
		t.Error("flags need most servers, and a command most of every set")
	}
	if v.runs = []*pb.ArchivedRun{{Set: 1}}; v.enough(servers, false) || !v.enough([]uint64{1, 2, 4, 6}, false) {
		t.Error("a set whose runs are archived has no say")
	}
}
