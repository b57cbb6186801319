package replica

import (
	"net"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestADoorCountsAsServedWhileItsProbesWaitBehindALargeBundle(t *testing.T) {
	var s service
	s.noteProbe(wire.LinkProbe{}, 10)
	if s.noteArrival(20); s.until.Load() > 20 {
		t.Error("a door counts just after it has said that it hears nothing")
	}
	if s.noteArrival(50); s.until.Load() <= 50 {
		t.Error("a door that has not hung up since does not count")
	}
}

func TestAllDoorsHearThatOneIsFullUntilItStopsSayingSo(t *testing.T) {
	r := startAlone(t)
	link := func(gateway string) (probe func(full bool) bool) {
		near, far := net.Pipe()
		t.Cleanup(func() { _ = near.Close() })
		go r.serveLink(far, 0)
		out, frames := wire.NewOutbox(near, 1<<20), wire.NewReader(near)
		out.SendMessage(wire.TypeLinkHello, &pb.LinkHello{GatewayAddr: gateway})
		return func(full bool) bool {
			out.Send(wire.TypeProbe, wire.LinkProbe{SentAt: 7, Full: full}.AppendTo)
			for {
				kind, body, err := frames.Next()
				if err != nil {
					t.Fatal(err)
				} else if answer, timed := wire.ParseLinkProbe(body); kind == wire.TypeProbed && timed {
					return answer.Full && answer.SentAt == 7
				}
			}
		}
	}
	busy, idle := link("busy"), link("idle")
	if busy(false) || idle(false) {
		t.Fatal("a door is said to be full, though none has said so")
	}
	if !busy(true) || !idle(false) {
		t.Fatal("the other door does not hear of it")
	}
	if busy(false) || idle(false) { // with no wait, since the server's clock may stand still
		t.Error("the word has outlasted the door's")
	}
}
