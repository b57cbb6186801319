package replica

import (
	"net"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestADoorWhoseProbesWaitBehindItsEntriesStillHearsFromTheServer(t *testing.T) {
	r := startAlone(t)
	near, far := net.Pipe()
	defer near.Close()
	go r.serveRenewals(far, 0)
	go func() {
		// No leader has term 0, so these get no results.
		frame := wire.AppendFrame(nil, wire.TypeBundle, append(wire.AppendID(nil, 0), wire.CommandsEntry(wire.KindRenewals, 1)...))
		for {
			if _, err := near.Write(frame); err != nil {
				return
			}
		}
	}()
	frames := wire.NewReader(near)
	for range 2 {
		if kind, _, err := frames.Next(); kind != wire.TypeProbed {
			t.Fatalf("got a frame of type %d: %v", kind, err)
		}
	}
}

func TestAGatewayKeepsItsLinkWhileOneLargeBundleArrives(t *testing.T) {
	r := startAlone(t)
	near, far := net.Pipe()
	defer near.Close()
	go r.serveLink(far, 0)
	go func() {
		hello := wire.AppendFrame(nil, wire.TypeLinkHello, wire.AppendMessage(nil, &pb.LinkHello{GatewayAddr: "gateway"}))
		_, err := near.Write(hello)
		for rest := wire.AppendFrame(nil, wire.TypeBundle, make([]byte, 1<<20)); err == nil; rest = rest[1:] {
			time.Sleep(time.Millisecond)
			_, err = near.Write(rest[:1])
		}
	}()
	frames := wire.NewReader(near)
	for end := r.beats.Load() + silentBeats + 2; r.beats.Load() < end; {
		for kind := wire.Type(0); kind != wire.TypeProbed; {
			var err error
			if kind, _, err = frames.Next(); err != nil {
				t.Fatalf("the server took the link for silent: %v", err)
			}
		}
	}
}
