package storage

import (
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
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

func TestANodeThatHearsNoLeaderIsNotReady(t *testing.T) {
	t.Parallel()
	h := newHistory(1, 4)
	n := newNode(t, h, newMem(1), small)
	h.grow(20)
	n.settle()
	eventually(t, "the node to miss its leader", func() bool { return strings.Contains(n.node.Lack(), "from a leader lately") })
}

func TestAfterAGapANodeMustHaveAllThatTheLedgerShows(t *testing.T) {
	var r recentEnds
	var now clock.Instant
	for index := range uint64(100) {
		now = now.Add(100 * time.Millisecond)
		r.note(index, now)
		if due, ok := r.due(now); !ok || index > 30 && (due > index-10 || due < index-30) {
			t.Fatalf("at update %d, the one that is due is %d (%v)", index, due, ok)
		}
	}
	now = now.Add(readyLag)
	if _, ok := r.due(now); ok {
		t.Error("an old ledger passes for a recent one")
	}
	r.note(500, now)
	if due, _ := r.due(now); due != 500 {
		t.Errorf("after a gap, update %d is due", due)
	}
}
