package storage

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

// A cancelled removal leaves the folder of a set on the nodes that were to take it.
func TestTheFilesOfASetThatHasDroppedANodeDoNotKeepItUnready(t *testing.T) {
	h := newHistory(1, 4)
	n := newNode(t, h, newMem(1), small)
	h.grow(20)
	n.settle()
	eventually(t, "the node to be whole", func() bool { return n.node.Lack() == "" })
	others, own := []*pb.SetMember{{Id: 90}}, []*pb.SetMember{{Id: n.node.cfg.ID}}
	n.node.UpdateLedger(&pb.LedgerUpdate{Set: 7, State: &pb.SetState{Members: others, Next: own, Sealed: 5}, After: 5, Through: 5})
	if n.node.Lack() == "" {
		t.Fatal("the node is ready, and has yet to copy a set")
	}
	n.node.UpdateLedger(&pb.LedgerUpdate{Set: 7, State: &pb.SetState{Members: others, Sealed: 5}, After: 5, Through: 5})
	if lack := n.node.Lack(); lack != "" {
		t.Errorf("after the cancel, the node %s", lack)
	}
}
