package state

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func TestASetRemembersThatItHasDroppedNodesWhichItCannotName(t *testing.T) {
	r := newRigWithEpoch(t)
	r.report(nodes(1, 2, 3), nodes(1, 2, 3))
	r.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: 1, Members: nodes(11, 12, 13)})
	r.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: 2, Members: nodes(21, 22, 23)})
	replace := func(set uint32, ids ...uint64) {
		r.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_REPLACE, Set: set, Members: nodes(ids...)})
		r.report(nodes(1, 2, 3), nodes(ids...))
	}
	want := func(set wire.SetID, ids ...uint64) {
		t.Helper()
		got := reload(t, snapshotOf(r.m)).FormerNodes(set)
		if !slices.EqualFunc(got[:min(len(got), 2)], ids, func(m *pb.SetMember, id uint64) bool { return m.Id == id }) {
			t.Errorf("set %d has the former nodes %v, which should begin with %v", set, got, ids)
		}
	}
	replace(1, 11, 12, 14)
	want(1, UnnamedNodes)
	r.must(&pb.ClusterVersion{Version: version.V6})
	replace(1, 11, 12, 15)
	want(1, UnnamedNodes, 14)
	want(2)
	for id := range uint64(maxFormer + 2) {
		replace(2, 21, 22, 24+id)
	}
	want(2, UnnamedNodes, 25)
}
