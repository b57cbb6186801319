package rpc

import (
	"context"
	"net"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// lateClose is a connection whose closing has yet to take effect.
type lateClose struct{ net.Conn }

func (lateClose) Close() error { return nil }

// A caller tries again on a new connection only if it has heard nothing on the old one.
func TestACalleeThatHasEndedBeginsNoCall(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	defer far.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	go func() { _ = newConn(near).Send(typeDone) }()
	Serve(ctx, clock.System{}, lateClose{far}, func(context.Context, *Conn, wire.Type, []byte) ([]byte, error) {
		t.Error("it began a call")
		return nil, nil
	})
}
