package storage

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

// The leader sends a set's state only when that changes, which it never does if too few nodes seal.
func TestALateWordOfADeposedLeaderDoesNotTakeANodeOutOfItsSet(t *testing.T) {
	t.Parallel()
	h := newHistory(4, 5)
	n := newNode(t, h, newMem(1), small)
	h.grow(10)
	n.settle()
	update := func(term uint64, state *pb.SetState) bool {
		return n.node.UpdateLedger(&pb.LedgerUpdate{Set: uint32(n.voter.id), Term: term, State: state, After: n.sent, Through: n.sent})
	}
	without := &pb.SetState{Members: []*pb.SetMember{{Id: 99}}}
	update(5, nil)
	if update(4, without); n.unlisted.Load() {
		t.Error("the node heeds a leader of an earlier term")
	}
	// It may not know better, as after a pause of its own. The leader must then be made to send the state again.
	if update(5, without); update(6, nil) {
		t.Error("a node that takes itself for dropped accepts an update without the state")
	}
	if !update(6, n.setState()) || n.unlisted.Load() {
		t.Error("the node is not back in its set")
	}
}
