package door

import (
	"bytes"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

// restart has a server come back with another topology, and waits until the door has heard that.
func (r *rig) restart(s *doortest.Server, t *pb.Topology) {
	t.Members = r.servers.Members()
	s.Restart(t)
	r.until("the door has heard the server again", func() bool {
		heard := r.door.upstream.View().Links[s.Member.GetId()-1].Topology
		return heard.GetTerm() == t.GetTerm() && heard.GetServing() == t.GetServing()
	})
}

// Servers that are vouched for on old disks go on from an old term, and a gateway may have run all the while.
func TestADoorFollowsAnEarlierTermOnlyOnceAMajorityHasGoneBack(t *testing.T) {
	r := newRig(t)
	r.lead(r.servers[0], 9)
	r.servers[0].Out.SendMessage(wire.TypeTopology, &pb.Topology{Term: 9, Leading: true, Members: r.servers.Members(), Layout: &pb.Layout{}})
	r.until("the door has a layout", func() bool { return r.door.upstream.View().Links[0].Topology.GetLayout() != nil })

	r.restart(r.servers[0], &pb.Topology{Term: 3, Leading: true, Serving: true, Layout: &pb.Layout{Sets: []*pb.Layout_Set{{}, {}}, Owners: bytes.Repeat([]byte{1}, sets.Slots)}})
	r.restart(r.servers[1], &pb.Topology{Term: 3})
	if r.door.InTouch() {
		t.Fatal("the door took the word of a deposed leader, and of a server that is unsure")
	}
	r.restart(r.servers[1], &pb.Topology{Term: 3, Serving: true})
	r.until("the door follows the leader and its layout", func() bool { return r.door.InTouch() && r.door.bundler.SetOf(0) == 1 })
}
