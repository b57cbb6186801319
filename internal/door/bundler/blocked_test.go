package bundler

import (
	"io"
	"net"
	"testing"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/remote"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

func TestADoorWhoseBundlesAlwaysComeTooLateCountsAsBlocked(t *testing.T) {
	s, _ := start(t)
	q := s.newQueue(1)
	q.setView(&pb.Layout_Set{Window: 100, Slack: 24}, false)
	var stored uint64
	// Each try is stored by a majority, takes a second, and is followed by a pause.
	try := func(window uint64, status wire.Status) (beats int) {
		stored++
		for range beatsPerSecond {
			q.blockage.onBeat(stored, false, true, true)
		}
		q.noteAnswer(&bundle{heads: wire.Heads{Name: wire.BundleName{Window: window, Count: 1}}}, []byte{byte(status)})
		return q.blockage.onBeat(stored, false, false, true)
	}
	if try(90, wire.Busy)+try(90, wire.Busy) != 0 {
		t.Error("a door whose bundles come in time is blocked")
	}
	var beats int
	for range 4 {
		beats = try(70, wire.Busy)
	}
	if beats < wire.BlockedBeats {
		t.Errorf("after four late bundles, the door has been blocked for %d beats", beats)
	}
	if try(90, wire.Stored) != 0 {
		t.Error("the door is still blocked after a bundle has counted")
	}
	try(70, wire.Busy)
	try(70, wire.Busy)
	for range 2 * beatsPerSecond {
		beats = q.blockage.onBeat(stored, false, false, true)
	}
	if beats != 0 {
		t.Error("the door is still blocked after its clients have left")
	}
}

func TestABacklogThatMovesIsNoBlockage(t *testing.T) {
	var b blockage
	for beat := range 100 {
		if got := b.onBeat(uint64(beat/10), true, true, true); got >= wire.BlockedBeats {
			t.Fatalf("it is blocked at beat %d", beat)
		}
	}
}

func TestABundleThatIsStillArrivingIsNoBlockage(t *testing.T) {
	var b blockage
	for beat := range 200 {
		arriving := b.transfer.isOnItsWay(0, 4<<20, uint64(1+min(beat, 100)/10)) // the node says so once a second, and then no more
		if blocked := b.onBeat(0, !arriving, true, true) >= wire.BlockedBeats; blocked && beat < 120 || !blocked && beat > 160 {
			t.Fatalf("at beat %d, blocked is %v", beat, blocked)
		}
	}
}

func TestADoorWhoseLinkIsVerySlowIsBlockedOnceItsBundleHasHadItsTime(t *testing.T) {
	s, servers := start(t)
	server, outboxes := servers[1], make(chan *wire.Outbox, 64)
	server.Network.Handle(transport.Bundles, func(conn net.Conn, _ uint64) {
		outboxes <- wire.NewOutbox(conn, 1<<20)
		_, _ = io.Copy(io.Discard, conn)
	})
	node := &pb.SetMember{Id: server.Member.GetId(), PeerAddr: server.Member.GetPeerAddr(), Incarnation: 1}
	q, link, out := s.newQueue(1), s.link(node), <-outboxes
	t.Cleanup(link.Close)
	doortest.Until(t, "the link is up", link.Connected)
	l := &layout{nodes: map[uint64]*nodeLink{node.GetId(): link}}
	l.Owners = []wire.SetID{1}
	q.setView(&pb.Layout_Set{Members: []*pb.SetMember{node}}, false)
	q.send(&bundle{queue: q, size: 10 * leastRate})

	for second := 1; second <= 15; second++ {
		out.Send(remote.TypeArriving, func(b []byte) []byte { return b })
		doortest.Until(t, "the door has heard the node", func() bool { return link.Arrivals() == uint64(second) })
		beats := 0
		for range beatsPerSecond {
			beats = q.blockedFor(l)
		}
		if blocked := beats >= wire.BlockedBeats; blocked != (second >= 13) {
			t.Fatalf("after %d s it has been blocked for %d beats", second, beats)
		}
	}
}

func TestBundlesThatAreAllSlowGetLongerButNotWithoutBound(t *testing.T) {
	var way transfer
	var arrivals uint64
	for stored, want := range []int{10, 20, 40, 80, 80} {
		excused := 0
		for range 100 * beatsPerSecond {
			if arrivals++; way.isOnItsWay(uint64(stored), 10*leastRate, arrivals) {
				excused++
			}
		}
		if got := (excused + beatsPerSecond/2) / beatsPerSecond; got != want {
			t.Errorf("bundle %d had %d s, and not %d", stored, got, want)
		}
	}
}
