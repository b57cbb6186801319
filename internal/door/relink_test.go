package door

import (
	"net"
	"testing"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A new leader's first layout may lack a node that the pipeline knows. When the node returns, its link
// can come up before the door has stored the layout that has it.
func TestABundleReachesANodeWhoseLinkCameUpBeforeItsLayout(t *testing.T) {
	r := newRig(t)
	s, server, arrived := r.door.sets, r.servers[1], make(chan struct{}, 64)
	server.network.Handle(transport.Bundles, func(conn net.Conn, _ uint64) {
		for frames := wire.NewReader(conn); ; arrived <- struct{}{} {
			if _, _, err := frames.Next(); err != nil {
				return
			}
		}
	})
	node := &pb.SetMember{Id: server.member.GetId(), PeerAddr: server.member.GetPeerAddr(), Incarnation: 1}
	lane := s.newLane(1)
	lane.setView(&pb.Layout_Set{Members: []*pb.SetMember{node}}, false)
	lane.send(&appendBundle{lane: lane})

	link := s.link(node)
	r.until("the link is up", func() bool { return link.Send(0, wire.BundleName{}, nil) })
	<-arrived
	next := *s.layout.Load()
	next.lanes = append(next.lanes, lane)
	next.nodes = map[uint64]*nodeLink{node.GetId(): link}
	s.layout.Store(&next)
	s.onBeat()
	r.until("the bundle arrives", func() bool { return len(arrived) > 0 })
}
