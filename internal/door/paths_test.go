package door

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

// pathRig is a door's port and a client's end of a path, between which the test carries the datagrams.
type pathRig struct {
	*rig
	sent   chan socket.Packet
	opened chan struct{}
	link   *datagram.Link
	sender *datagram.Sender
	far    net.Conn // has what either writes
}

func (*pathRig) Serve(*socket.Poller, func(bool) socket.PacketReader) {}
func (*pathRig) Close()                                               {}
func (*pathRig) PathPacket(*datagram.Link, []byte)                    {}
func (*pathRig) PathRefused(*datagram.Link)                           {}
func (r *pathRig) PathOpened(*datagram.Link)                          { close(r.opened) }

func (r *pathRig) Send(packets []socket.Packet) {
	for _, p := range packets {
		r.sent <- socket.Packet{Data: bytes.Clone(p.Data), Peer: p.Peer}
	}
}

func (r *pathRig) arrive(packet []byte, fromPort uint16) {
	from := socket.Peer{Addr: netip.AddrPortFrom(netip.IPv6Loopback(), fromPort)}
	r.door.newDatagramReader(false).arrive([]socket.Packet{{Data: bytes.Clone(packet), Peer: from}})
}

func newPathRig(t *testing.T, never ...time.Duration) (r *pathRig, opening []byte) {
	return newPathRigOf(t, 0, never...)
}

func newPathRigOf(t *testing.T, keyID uint64, never ...time.Duration) (r *pathRig, opening []byte) {
	r = &pathRig{rig: newRig(t, never...), sent: make(chan socket.Packet, 100), opened: make(chan struct{})}
	r.door.ServeDatagrams(r)
	var given pb.Response
	r.until("the door issues a pass", func() bool {
		coded, _ := r.door.passes.Refresh(nil, keyID, &datagram.Permit{Binding: wire.Binding(keyID)}, 0)
		return must(&given, wire.ParseMessage(coded, &given)).GetPass() != nil
	})
	near, far := net.Pipe()
	sender := datagram.NewSender(datagram.Config{Dial: func(context.Context, string) (net.Conn, error) { return near, nil },
		Doors: func() (_, _ []string) { return []string{r.addr}, nil }, Clock: new(clock.Manual)})
	sender.SetPass(given.GetPass())
	r.link, opening = sender.Open(r.addr, r), make([]byte, datagram.MaxSize)
	r.far, r.sender = far, sender
	t.Cleanup(sender.Close)
	t.Cleanup(r.link.Close)
	must(far.Read(opening))
	r.arrive(opening, 1)
	must(far.Write((<-r.sent).Data))
	<-r.opened
	return r, opening
}

// request has so many appends in one slot, and is a probe if there are none.
func (r *pathRig) request(appends int) []byte {
	var items []byte
	for seq := range wire.Seq(appends) {
		items = wire.AppendEvent(wire.AppendTagged(items, wire.WindowSlot(3).Tag(), &wire.Append{Secret: 1, Token: 1, Seq: 1 + seq, Count: 1, Size: 1}), nil)
	}
	var a datagram.Appends
	if appends > 0 {
		a.Add(items, 3)
	}
	return r.link.SealAppends(&a)
}

func (r *pathRig) expectReply(toPort uint16, held wire.WindowSlots) {
	r.t.Helper()
	p := <-r.sent
	if reply, ok := r.link.OpenReply(p.Data); !ok || reply.Held != held || p.Peer.Addr.Port() != toPort {
		r.t.Fatalf("%v got %+v, and port %d should have been told of the slots %b", p.Peer.Addr, reply, toPort, held)
	}
}

func TestAnswersFollowAClientToANewAddressAndNoReplay(t *testing.T) {
	r, opening := newPathRig(t)
	request, overtaken := r.request(1), r.request(0)
	r.arrive(request, 1)
	r.arrive(r.request(0), 2)
	r.expectReply(2, 1<<3)

	r.arrive(request, 666)
	r.arrive(overtaken, 666)
	r.expectReply(2, 1<<3)
	r.arrive(opening, 666)
	<-r.sent

	r.servers[0].Store(<-r.servers[0].Bundles)
	r.expectReply(2, 0)
	if paths, stray := r.door.paths.count(), r.door.strayDatagrams.Load(); paths != 1 || stray != 1 {
		t.Errorf("the door has %d paths, and refused %d datagrams", paths, stray)
	}
}

func TestADoorSendsNoMoreThanItGot(t *testing.T) {
	r, _ := newPathRig(t)
	tiny := r.request(50) // whose acks are larger than they are
	r.arrive(tiny, 1)
	r.servers[0].Store(<-r.servers[0].Bundles)
	r.until("they are answered", func() bool {
		p := r.door.paths.byHandle[0]
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.Next() > 1
	})
	r.arrive(r.request(0), 1)
	r.door.Close()
	close(r.sent)
	sent := 0
	for p := range r.sent {
		sent += len(p.Data)
	}
	if got := len(tiny) + len(r.request(0)); sent == 0 || sent > got {
		t.Errorf("the door got %d bytes, and sent %d", got, sent)
	}
}

// A client can free a slot and use it again before the packet has left.
func TestASlotThatIsUsedTwiceInAMomentIsNotHeldForEver(t *testing.T) {
	r, _ := newPathRig(t)
	item := wire.AppendEvent(wire.AppendTagged(nil, wire.WindowSlot(3).Tag(), &wire.Append{Secret: 1, Token: 1, Seq: 1, Count: 1, Size: 1}), nil)
	for _, uses := range []int{2, 1} {
		var a datagram.Appends
		for range uses {
			a.Add(item, 3)
		}
		r.arrive(r.link.SealAppends(&a), 1)
		r.servers[0].Store(<-r.servers[0].Bundles)
		r.expectReply(1, 0)
	}
}

func TestAnUnusedPathIsForgotten(t *testing.T) {
	r, _ := newPathRig(t)
	if r.door.expirePaths(int64(datagram.PathLifetime / beat)); r.door.paths.count() != 1 {
		t.Fatal("it is forgotten too early")
	}
	r.door.expirePaths(int64(datagram.PathLifetime/beat) + 1)
	if r.arrive(r.request(0), 1); r.door.paths.count() != 0 || len(r.sent) != 0 {
		t.Fatal("it is still served")
	}
}

func TestABarEndsPassesAndPathsAtOnce(t *testing.T) {
	r, opening := newPathRig(t)
	r.sender.Send(&pb.RenewRequest{Session: &pb.Session{Secret: 1}, Number: 1}, 0)
	renewal := make([]byte, datagram.MaxSize)
	renewal = renewal[:must(r.far.Read(renewal))]
	notice := datagram.Notice(datagram.Ticket(opening[1:]), nil, 0)
	wantNotice := func(after string) {
		if got := (<-r.sent).Data; !bytes.Equal(got, notice) || r.door.paths.count() != 0 || r.door.datagrams.Load() != 0 {
			t.Fatalf("after %s, the door has %d paths, and sends %x", after, r.door.paths.count(), got)
		}
	}
	r.door.followLeadersPasses(&pb.Topology{PassSecret: datagram.NewSecretOf(1)})
	wantNotice("the bar")
	r.arrive(opening, 1)
	wantNotice("an opening")
	r.arrive(renewal, 1)
	wantNotice("a renewal")
}

func TestTheRenewalsOfARevokedKeyDoNotReachTheLeader(t *testing.T) {
	r, _ := newPathRig(t)
	for number, barred := range [][]uint64{{0}, nil} {
		r.servers[0].Out.SendMessage(wire.TypeTopology, &pb.Topology{Term: 1, Leading: true, Serving: true, Members: r.servers.Members(), BarredKeys: barred})
		r.until("the door has the list", func() bool { return r.door.upstream.Barred(0) == (barred != nil) })
		r.sender.Send(&pb.RenewRequest{Session: &pb.Session{Secret: uint64(1 + number)}, Number: 1}, 0)
		packet := make([]byte, datagram.MaxSize)
		if r.arrive(packet[:must(r.far.Read(packet))], 1); barred != nil {
			r.call(1, doortest.Renewal(1, 2))
		}
	}
	var sent pb.Commands
	if first := must(&sent, wire.ParseMessage((<-r.servers[0].Bundles).Body, &sent)).GetRequests()[0]; first.GetRenew().GetSession().GetSecret() != 2 {
		t.Errorf("the leader got %v", first)
	}
}
