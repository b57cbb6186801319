package storage

import (
	"errors"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

// tell sends a first update from a log that ends at an index, and whose leaders began at others. It reports whether the node took it.
func (n *node) tell(term, through uint64, began map[uint32]uint64, lineages ...uint32) bool {
	state := n.setState()
	state.AsOf = through
	u := &pb.LedgerUpdate{State: state, After: n.sealed, Through: through, Term: term, Lineage: lineages[len(lineages)-1]}
	for i, lineage := range lineages[:len(lineages)-1] {
		u.Earlier = append(u.Earlier, &pb.EarlierLineage{Lineage: lineage, Before: began[lineages[i+1]]})
	}
	return n.node.UpdateLedger(u)
}

func TestANodeStopsOnlyForALogThatHasPartedFromItsOwn(t *testing.T) {
	t.Parallel()
	began := map[uint32]uint64{2: 10, 3: 50, 4: 120, 9: 80}
	for _, restart := range []bool{false, true} {
		n := newNode(t, newHistory(1, 5), newMem(1), small)
		n.tell(3, 100, began, 1, 2, 3)
		if restart {
			n.shut()
			n.open()
		}
		stopped := func() bool { return n.call().Await(t.Context(), At{}) != nil || n.follower.refusal() != nil }
		for _, late := range [][]uint32{{1, 2}, {1, 2, 3}} {
			if n.tell(2, began[3]-1+uint64(len(late)-2)*20, began, late...); stopped() {
				t.Fatalf("restart=%v: the late word of a deposed leader with the lineage %v has stopped the node", restart, late)
			}
		}
		// This log has a lower term, and has grown past the commit.
		if n.tell(1, 500, began, 1, 2, 3, 9) || !stopped() || !strings.Contains(n.problem(), errParted.Error()) || n.report().GetSeen().GetIndex() != 100 {
			t.Fatalf("restart=%v: the node follows a log that has gone back, or reports %v", restart, n.report())
		}
		if _, err := n.node.serving(0); pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE || errors.Is(err, errClosed) {
			t.Errorf("a door gets %v", err)
		}
		if !n.tell(4, 130, began, 1, 2, 3, 4) || stopped() || n.problem() != "" {
			t.Errorf("restart=%v: the right disks are back, and the node says %q", restart, n.problem())
		}
	}
}

func TestALeaderThatCannotCommitCutsNothing(t *testing.T) {
	t.Parallel()
	n, _, _ := afterLostTrims(t, 100, 0, true)
	before, order := n.set, n.order()
	order.Commit = func(*pb.RolledForward) error { return errors.New("it has no majority") }
	if err := n.node.Recover(t.Context(), order); err == nil || len(n.setAside()) > 0 || before.ctx.Err() != nil {
		t.Errorf("the call gave %v, and the node has set aside %v", err, n.setAside())
	}
}
