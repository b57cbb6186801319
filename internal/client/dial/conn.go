package dial

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// outboxLimit is above what a client keeps in flight to the most sets that a cluster can have. Only copies for a door that has stopped
// reading can reach it, and then closing the connection is right.
const outboxLimit = 64 * wire.MaxCredit

// Conn is a connection that a door has welcomed.
type Conn struct {
	Addr string
	Out  *wire.Outbox
	// Handshake is how long it took to make.
	Handshake time.Duration

	raw     net.Conn // beneath TLS, so that closing never blocks
	in      *wire.Reader
	welcome *pb.Welcome
	holder  string // of the door's certificate, if any
	revoked *revocations
}

// Next returns the door's next frame. The door's parting error comes as a *pb.Error. Nothing is taken from a door that has been revoked.
func (c *Conn) Next() (wire.Type, []byte, error) {
	t, body, err := c.in.Next()
	if err == nil {
		err = c.revoked.check(c.holder)
	}
	if err == nil && t == wire.TypeError {
		refusal := &pb.Error{}
		if err = wire.ParseMessage(body, refusal); err == nil {
			err = refusal
		}
	}
	return t, body, err
}

// OnPartial has Next call f whenever part of a frame has come and the rest has not.
func (c *Conn) OnPartial(f func()) { c.in.Partial = f }

// Close closes the connection at once.
func (c *Conn) Close() { _ = c.raw.Close() }

// Welcome returns the latest that the Finder has been given.
func (c *Conn) Welcome() *pb.Welcome { return c.welcome }

// Unreachable reports whether the door's machine is known not to acknowledge what is sent to it.
func (c *Conn) Unreachable() bool { return socket.Unreachable(c.raw) }

// Backlogged reports whether bytes are known to be still on their way to the door's machine.
func (c *Conn) Backlogged() bool { return c.Out.Unwritten() > 0 || socket.Unacknowledged(c.raw) > 0 }

// widePadding fills at least one packet, even where frames are jumbo.
const widePadding = 9 << 10

var errNarrow = errors.New("it answers a small message but not a large one: check the network's MTU")

// shakeHands greets a door on a new connection, which it closes if that fails.
func (f *Finder) shakeHands(ctx context.Context, addr string, raw, stream net.Conn, standby bool) (*Conn, error) {
	c := &Conn{Addr: addr, Out: wire.NewOutbox(stream, outboxLimit), raw: raw, in: wire.NewReader(stream), revoked: f.config.revoked}
	f.mu.Lock()
	wide := f.doubtsMTU
	f.mu.Unlock()

	stop := context.AfterFunc(ctx, c.Close)
	var err error
	if secured, ok := stream.(socket.TLS); ok {
		err = secured.Handshake()
		c.holder = holderOf(secured.ConnectionState())
	}
	if err == nil {
		err = c.greet(f.hello(standby), wide)
	}
	if !stop() {
		if err = context.Cause(ctx); wide && c.welcome != nil {
			err = errNarrow
		}
	}
	if err == nil {
		c.revoked.learn(c.welcome.GetRevocations())
		return c, nil
	}
	c.Close()
	if !f.config.usesTLS() && (errors.Is(err, wire.ErrVersion) || errors.Is(err, wire.ErrGarbled) || errors.Is(err, io.EOF)) {
		err = fmt.Errorf("it is not a Driftproof door, or it wants TLS (%w)", err)
	}
	return nil, err
}

func (c *Conn) greet(hello *pb.Hello, wide bool) error {
	c.Out.SendMessage(wire.TypeHello, hello)
	for {
		t, body, err := c.Next()
		switch {
		case err != nil:
			return err
		case t == wire.TypeWelcome:
			first := c.welcome == nil
			c.welcome = &pb.Welcome{}
			if err := wire.ParseMessage(body, c.welcome); err != nil || !wide {
				return err
			}
			if first {
				c.Out.Send(wire.TypeProbe, func(b []byte) []byte { return append(b, make([]byte, widePadding)...) })
			}
		case t != wire.TypeProbed || c.welcome == nil:
			return fmt.Errorf("%w: the greeting was answered by a frame of type %d", wire.ErrGarbled, t)
		default:
			return nil
		}
	}
}

// Probe asks the door whether it is in touch with a leader, and whether it holds appends.
func (c *Conn) Probe() { c.Out.Send(wire.TypeProbe, wire.AppendProbe) }

// ParseReply reads the body of a frame of wire.TypeReply.
func ParseReply(body []byte) (uint64, *pb.Response, error) {
	id, body, err := wire.SplitID(body)
	if err != nil {
		return 0, nil, err
	}
	reply := &pb.Response{}
	return id, reply, wire.ParseMessage(body, reply)
}
