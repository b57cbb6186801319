package bundler

import (
	"net"
	"testing"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

// A new leader's first layout may lack a node that the pipeline knows. When the node returns, its link
// can come up before the door has stored the layout that has it.
func TestABundleReachesANodeWhoseLinkCameUpBeforeItsLayout(t *testing.T) {
	s, servers := start(t)
	server, arrived := servers[1], make(chan struct{}, 64)
	server.Network.Handle(transport.Bundles, func(conn net.Conn, _ uint64) {
		for frames := wire.NewReader(conn); ; arrived <- struct{}{} {
			if _, _, err := frames.Next(); err != nil {
				return
			}
		}
	})
	node := &pb.SetMember{Id: server.Member.GetId(), PeerAddr: server.Member.GetPeerAddr(), Incarnation: 1}
	q := s.newQueue(1)
	q.setView(&pb.Layout_Set{Members: []*pb.SetMember{node}}, false)
	q.send(&bundle{queue: q})

	link := s.link(node)
	doortest.Until(t, "the link is up", func() bool { return link.Send(0, wire.BundleName{}, nil) })
	<-arrived
	next := *s.layout.Load()
	next.queues = append(next.queues, q)
	next.nodes = map[uint64]*nodeLink{node.GetId(): link}
	s.layout.Store(&next)
	s.OnBeat()
	doortest.Until(t, "the bundle arrives", func() bool { return len(arrived) > 0 })
}
