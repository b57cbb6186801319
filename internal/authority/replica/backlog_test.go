package replica

import (
	"net"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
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
