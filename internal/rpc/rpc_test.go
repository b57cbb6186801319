package rpc

import (
	"context"
	"io"
	"net"
	"testing"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestACalleeGivesUpOnACallerThatDoesNotAnswer(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	clk, failed := new(clock.Manual), make(chan error, 1)
	go Serve(t.Context(), clk, far, func(_ context.Context, c *Conn, _ wire.Type, _ []byte) ([]byte, error) {
		_, _, err := c.Next()
		failed <- err
		return nil, err
	})
	go func() { _, _ = io.Copy(io.Discard, near) }()
	if err := newConn(near).Send(TypeUser); err != nil {
		t.Fatal(err)
	}
	for len(failed) == 0 {
		clk.Advance(callerPatience)
	}
	if <-failed == nil {
		t.Error("the callee got a frame that was never sent")
	}
}
