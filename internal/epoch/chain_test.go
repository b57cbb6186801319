package epoch

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func recovery(id, fork uint64) *pb.Epoch { return &pb.Epoch{Id: id, Fork: fork, Vouches: []uint64{id}} }

func TestChainKeepsAnAncestorUpToTheLowestLaterFork(t *testing.T) {
	c := Chain{{Id: 1, Fork: 10}, recovery(2, 100), recovery(3, 80), recovery(4, 200)}
	for _, tc := range []struct {
		id, index uint64
		kept      bool
	}{{0, 10, true}, {0, 11, false}, {1, 80, true}, {1, 81, false}, {3, 200, true}, {3, 201, false}, {4, 1 << 60, true}, {9, 1, false}} {
		if got := c.Keeps(tc.id, tc.index); got != tc.kept {
			t.Errorf("Keeps(%d, %d) = %v", tc.id, tc.index, got)
		}
	}
	if c[:1].RecoveredSince(0) || c[:1].RecoveredSince(9) || c.RecoveredSince(4) || !c.RecoveredSince(3) || !c.RecoveredSince(9) {
		t.Error("RecoveredSince is wrong")
	}
}

func TestFullChainNeverKeepsMore(t *testing.T) {
	var c Chain
	for id := uint64(1); id <= MaxChain+5; id++ {
		c = c.With(recovery(id, id*10))
	}
	if len(c) != MaxChain || c.Keeps(1, 21) || !c.Keeps(1, 20) || c.Has(6) || !c.Keeps(7, 80) || c.Keeps(7, 81) {
		t.Errorf("the chain has %d epochs, and begins with %v", len(c), c[0])
	}
}
