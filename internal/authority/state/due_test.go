package state

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestNodesHaveAMomentToFollowASeal(t *testing.T) {
	f := startSets(t)
	f.heads(0, 0, nodes(1, 2), f.nextAppend(0))
	f.must(&pb.CutRequest{})
	f.report(nodes(1, 2, 3), nodes(1, 2))
	if v := f.m.Sets()[0]; v.Sealed == Origin || v.Due >= v.Sealed {
		t.Fatalf("sealed through %d, and at once due through %d", v.Sealed, v.Due)
	}
	f.run(2 * dueAfter)
	if v := f.m.Sets()[0]; v.Due < v.Sealed {
		t.Errorf("sealed through %d, and later due through only %d", v.Sealed, v.Due)
	}
}
