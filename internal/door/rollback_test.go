package door

import (
	"net"
	"testing"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// restart breaks the door's link to a server, which greets every later link with the topology.
func (r *rig) restart(s *fakeServer, t *pb.Topology) {
	t.Members = r.members()
	s.network.Handle(transport.Link, func(conn net.Conn, _ uint64) {
		out := wire.NewOutbox(conn, maxLinkSend)
		out.SendMessage(wire.TypeTopology, t)
		s.takeBundles(conn, out, &s.clogged)
	})
	u, hungUp := r.door.upstream, false
	r.until("the door has heard the server again", func() bool {
		u.mu.Lock()
		defer u.mu.Unlock()
		l := u.links[s.member.GetId()-1]
		if !hungUp && l.hangUp != nil {
			l.hangUp()
			hungUp = true
		}
		return l.topology.GetTerm() == t.GetTerm() && l.topology.GetServing() == t.GetServing()
	})
}

// Servers that are vouched for on old disks go on from an old term, and a gateway may have run all the while.
func TestADoorFollowsAnEarlierTermOnlyOnceAMajorityHasGoneBack(t *testing.T) {
	r := newRig(t)
	r.lead(r.servers[0], 9)
	r.servers[0].out.SendMessage(wire.TypeTopology, &pb.Topology{Term: 9, Leading: true, Members: r.members(), Layout: &pb.Layout{}})
	r.until("the door has a layout", func() bool {
		r.door.sets.mu.Lock()
		defer r.door.sets.mu.Unlock()
		return r.door.sets.term == 9
	})

	r.restart(r.servers[0], &pb.Topology{Term: 3, Leading: true, Serving: true, Layout: &pb.Layout{Sets: []*pb.Layout_Set{{}, {}}}})
	r.restart(r.servers[1], &pb.Topology{Term: 3})
	if r.door.InTouch() {
		t.Fatal("the door took the word of a deposed leader, and of a server that is unsure")
	}
	r.restart(r.servers[1], &pb.Topology{Term: 3, Serving: true})
	r.until("the door follows the leader and its layout", func() bool { return r.door.InTouch() && len(r.door.sets.lanes()) == 2 })
}
