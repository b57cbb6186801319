package rpc

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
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
		clk.Advance(callerTimeout)
	}
	if <-failed == nil {
		t.Error("the callee got a frame that was never sent")
	}
}

// slowToClose is a connection on which a write can overtake Close.
type slowToClose struct {
	net.Conn
	written int
}

func (c *slowToClose) Close() error { return nil }

func (c *slowToClose) Write(b []byte) (int, error) {
	c.written += len(b)
	return 0, net.ErrClosed
}

func TestACalleeThatStopsDoesNotAnswer(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	go func() { _ = newConn(near).Send(TypeUser) }()
	ctx, stop := context.WithCancel(t.Context())
	conn := &slowToClose{Conn: far}
	Serve(ctx, new(clock.Manual), conn, func(ctx context.Context, _ *Conn, _ wire.Type, _ []byte) ([]byte, error) {
		stop()
		return nil, ctx.Err()
	})
	if conn.written > 0 {
		t.Error("the caller was told that its call failed, and so asks no other node")
	}
}

func TestALongIdleConnectionIsNotUsedAgain(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	clk := new(clock.Manual)
	c := Client{Clock: clk}
	for _, idle := range []time.Duration{idleFor / 2, idleFor} {
		c.keep(address{}, newConn(near))
		clk.Advance(idle)
		if _, reused := c.take(address{}); reused != (idle < idleFor) {
			t.Errorf("after %v, reused is %v", idle, reused)
		}
	}
}

func TestACallThatIsHungUpOnTakesOnlyOneIdleConnection(t *testing.T) {
	network := transport.New(transport.Config{Cluster: "test", Self: 1, SelfAddr: "self"})
	defer network.Close()
	c, to := &Client{Net: network, Clock: clock.System{}}, &pb.Member{Id: 2, PeerAddr: "no address"}
	for range 3 {
		near, far := net.Pipe()
		_ = far.Close()
		c.keep(address{to.Id, to.PeerAddr}, newConn(near))
	}
	err := c.Do(t.Context(), to, Call{Type: TypeUser})
	if left := len(c.idle[address{to.Id, to.PeerAddr}]); !errors.Is(err, ErrUnreachable) || left != 2 {
		t.Errorf("the call gave %v, and left %d of 3 idle connections", err, left)
	}
}
