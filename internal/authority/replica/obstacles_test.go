package replica

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func (r *rig) presentObstacles() wire.Obstacles { return r.obstacles(r.places(controller.Placement{})) }

func TestNoSessionEndsWhileADoorKeepsConnectionsWaiting(t *testing.T) {
	r := startAlone(t)
	near, far := net.Pipe()
	defer near.Close()
	go r.serveLink(far, 0)
	go func() { _, _ = io.Copy(io.Discard, near) }()
	out := wire.NewOutbox(near, 1<<20)
	out.SendMessage(wire.TypeLinkHello, &pb.LinkHello{GatewayAddr: "busy"})
	var stats state.Stats
	probeFor := func(d time.Duration) {
		var until time.Duration
		r.until("service time has passed", func() bool {
			out.Send(wire.TypeProbe, wire.LinkProbe{SentAt: 7, KeepsWaiting: true}.AppendTo)
			must(r.view(func(m *state.Machine) error {
				stats = m.Stats()
				return nil
			}))
			if until == 0 && r.presentObstacles().KeptWaiting {
				until = stats.ServiceTime + d
			}
			return until != 0 && stats.ServiceTime > until
		})
	}
	probeFor(beat)
	r.call(&pb.Request{Body: &pb.Request_OpenSession{OpenSession: &pb.OpenSessionRequest{Secret: 1, LeaseMs: 1000}}})
	if probeFor(1500 * time.Millisecond); stats.Sessions != 1 {
		t.Errorf("%+v", stats)
	}
}

func TestFullDisksAreAnObstacle(t *testing.T) {
	r := startAlone(t)
	r.low.Store(true)
	r.until("set 0 counts as stopped", func() bool { return slices.Equal(r.presentObstacles().StoppedSets, []byte{0}) })
	r.low.Store(false)
	r.until("it no longer does", func() bool { return r.presentObstacles().StoppedSets == nil })
}

func TestAnEarlierVersionHasNoObstacles(t *testing.T) {
	old := startOld(t)
	old.low.Store(true)
	old.until("the disk is full", func() bool { return old.space.isFull() && old.controller.LatestHealth() != nil })
	if o := old.presentObstacles(); o.StoppedSets != nil {
		t.Errorf("an earlier release would be sent %+v", o)
	}
}
