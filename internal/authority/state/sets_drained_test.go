package state

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func TestASetThatLosesSlotsToANewOneRecordsTheStreamsEnds(t *testing.T) {
	f := startSets(t)
	f.must(&pb.ClusterVersion{Version: version.V6})
	f.must(&pb.PoolSpec{Name: "moved", Shards: 4})
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: 1, Members: nodes(11, 12, 13)})
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: 2, Members: nodes(21, 22, 23)})
	m := reload(t, snapshotOf(f.m))
	old, _ := m.DrainedEnds(1)
	if added, _ := m.DrainedEnds(2); len(old) != m.Shards() || added != nil {
		t.Errorf("the sets have the ends %v and %v", old, added)
	}
}
