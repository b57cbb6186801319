package door

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

// rig is a gateway's door in front of two servers that the test plays. The first leads.
type rig struct {
	t       *testing.T
	door    *Door
	addr    string
	servers doortest.Servers
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// newRig returns a door whose timers of these durations never fire.
func newRig(t *testing.T, never ...time.Duration) *rig {
	return newRigOn(t, doortest.Clock{Never: never})
}

func newRigOn(t *testing.T, clk doortest.Clock) *rig {
	t.Parallel()
	clk.Never = append(clk.Never, beat, upstream.DialTimeout)
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	r := &rig{t: t, addr: l.Addr().String(), servers: doortest.Start(t)}
	r.door = Start(Config{Cluster: "test", Addr: r.addr, Seeds: r.servers.Members(), Net: doortest.Network(t, 0),
		Clock: clk, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(r.door.Close)
	r.door.Serve(l, func(net.Conn) {})
	r.lead(r.servers[0], 1)
	return r
}

// pass lets at least so many beats go by for the clients, and none for the links.
func (r *rig) pass(beats int64) { r.door.onSecond(r.door.beats.Add(beats + 1)) }

func (r *rig) lead(s *doortest.Server, term uint64) {
	r.servers.Lead(r.t, s, term, func() uint64 { return r.door.upstream.View().Term })
}

func (r *rig) until(what string, holds func() bool) {
	r.t.Helper()
	doortest.Until(r.t, what, holds)
}

func (r *rig) conns() (conns []*conn) {
	r.door.mu.Lock()
	defer r.door.mu.Unlock()
	for c := range r.door.conns {
		conns = append(conns, c)
	}
	return conns
}

// client speaks frames.
type client struct {
	net.Conn
	t      *testing.T
	frames *wire.Reader
}

func (r *rig) connect() *client {
	conn := must(net.Dial("tcp", r.addr))
	r.t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(doortest.Timeout))
	return &client{conn, r.t, wire.NewReader(conn)}
}

func (r *rig) greet() *client {
	c := r.connect()
	c.send(wire.TypeHello, nil)
	c.expect(wire.TypeWelcome)
	return c
}

func (c *client) send(t wire.Type, body []byte) { must(c.Write(wire.AppendFrame(nil, t, body))) }

// expect returns the body of the next frame, but for repeated welcomes and credit.
func (c *client) expect(want wire.Type) []byte {
	c.t.Helper()
	for {
		switch t, body, err := c.frames.Next(); {
		case t == want:
			return body
		case t != wire.TypeWelcome && t != wire.TypeCredit:
			c.t.Fatalf("got a frame of type %d, not %d: %v", t, want, err)
		}
	}
}

// sync returns once the door has handled all that was sent before, and counts the acks that came meanwhile.
func (c *client) sync() map[wire.Status]int {
	c.send(wire.TypeProbe, nil)
	statuses := map[wire.Status]int{}
	for {
		t, body, err := c.frames.Next()
		if must(t, err) == wire.TypeProbed {
			return statuses
		}
		for ; t == wire.TypeAcks && len(body) > 0; body = body[wire.AckSize:] {
			ack, _, _ := wire.ParseAck(body)
			statuses[ack.Status]++
		}
	}
}

var lastCall atomic.Uint64

func (c *client) ask(req *pb.Request) {
	c.send(wire.TypeRequest, wire.AppendMessage(wire.AppendID(nil, lastCall.Add(1)), req))
}

func (c *client) reply() *pb.Response {
	c.t.Helper()
	resp := new(pb.Response)
	return must(resp, wire.ParseMessage(c.expect(wire.TypeReply)[8:], resp))
}

func (c *client) append(seq wire.Seq, size int) {
	a := wire.Append{Secret: 1, Token: 1, Seq: seq, Count: 1}
	event := make([]byte, size)
	a.Size = wire.CodedSize([][]byte{event})
	c.send(wire.TypeAppends, wire.AppendEvent(wire.AppendTagged(nil, 0, &a), event))
}
