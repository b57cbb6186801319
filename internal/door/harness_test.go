package door

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	patience = time.Minute
	keyID    = 7
)

// rig is a gateway's door in front of two servers that the test plays. The first leads.
type rig struct {
	t       *testing.T
	door    *Door
	addr    string
	servers [2]*fakeServer
}

// fakeServer answers probes and queries by itself, and leaves bundles to the test.
type fakeServer struct {
	member  *pb.Member
	network *transport.Network
	linked  chan struct{} // closed once out is set
	out     *wire.Outbox
	bundles chan wire.Entry
	// clogged keeps the server from reading the connection for bundles.
	clogged sync.Mutex
	deaf    atomic.Bool // it drops queries
	dropped sync.Map    // by their ids, whether the door still wants them
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	network := func(id uint64) *transport.Network {
		n := transport.New(transport.Config{Cluster: "test", Self: id})
		t.Cleanup(n.Close)
		return n
	}
	r := &rig{t: t}
	for i := range r.servers {
		l, n := must(net.Listen("tcp", "127.0.0.1:0")), network(uint64(i+1))
		s := &fakeServer{member: &pb.Member{Id: uint64(i + 1), PeerAddr: l.Addr().String()}, network: n,
			linked: make(chan struct{}), bundles: make(chan wire.Entry, 4096)}
		n.Handle(transport.Link, s.serveLink)
		n.Handle(transport.Query, s.serveQueries)
		n.Handle(transport.Renewal, s.serveRenewals)
		n.Serve(l)
		r.servers[i] = s
	}
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	r.addr = l.Addr().String()
	r.door = Start(Config{Cluster: "test", Addr: r.addr, Seeds: r.members(), Net: network(0), Clock: steadyClock{}, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(r.door.Close)
	r.door.Serve(l, func(net.Conn) {})
	r.lead(r.servers[0], 1)
	return r
}

// steadyClock gives a door no beats, so that only the test makes its time pass.
type steadyClock struct{ clock.System }

func (c steadyClock) AfterFunc(d time.Duration, f func()) clock.Timer {
	if d == beat || d == dialTimeout {
		d = time.Hour
	}
	return c.System.AfterFunc(d, f)
}

// pass lets at least so many beats go by for the clients, and one for the links.
func (r *rig) pass(beats int64) {
	d := r.door
	d.beats.Store((d.beats.Load()+beats+beatsPerSecond)/beatsPerSecond*beatsPerSecond - 1)
	d.upstream.mu.Lock()
	for _, l := range d.upstream.links {
		l.silent.Store(0)
		l.renewalsSilent.Store(0)
	}
	d.upstream.mu.Unlock()
	d.onBeat()
}

func (r *rig) members() []*pb.Member { return []*pb.Member{r.servers[0].member, r.servers[1].member} }

func (r *rig) lead(s *fakeServer, term uint64) {
	<-s.linked
	s.out.SendMessage(wire.TypeTopology, &pb.Topology{Term: term, Leading: true, Serving: true, PassSecret: []byte(s.member.PeerAddr), Members: r.members()})
	r.until("the door follows", func() bool {
		r.door.upstream.mu.Lock()
		defer r.door.upstream.mu.Unlock()
		return r.door.upstream.term == term
	})
}

func (r *rig) until(what string, holds func() bool) {
	r.t.Helper()
	for end := time.Now().Add(patience); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(end) {
			r.t.Fatalf("waited in vain until %s", what)
		}
	}
}

func (r *rig) conns() (conns []*conn) {
	r.door.mu.Lock()
	defer r.door.mu.Unlock()
	for c := range r.door.conns {
		conns = append(conns, c)
	}
	return conns
}

func (s *fakeServer) serveLink(conn net.Conn, _ uint64) {
	s.out = wire.NewOutbox(conn, maxLinkSend)
	close(s.linked)
	s.takeBundles(conn, s.out, &s.clogged)
}

func (s *fakeServer) serveRenewals(conn net.Conn, _ uint64) {
	s.takeBundles(conn, wire.NewOutbox(conn, maxLinkSend), new(sync.Mutex))
}

func (s *fakeServer) takeBundles(conn net.Conn, out *wire.Outbox, clogged *sync.Mutex) {
	for frames := wire.NewReader(conn); ; {
		t, body, err := frames.Next()
		clogged.Lock()
		clogged.Unlock() //nolint:staticcheck // it only waits
		switch {
		case err != nil:
			return
		case t == wire.TypeProbe:
			out.Send(wire.TypeProbed, func(b []byte) []byte { return b })
		case t == wire.TypeBundle:
			_, entry, _ := wire.SplitID(body)
			s.bundles <- must(wire.ParseEntry(bytes.Clone(entry)))
		}
	}
}

func appendsIn(e wire.Entry) int {
	var b wire.Bundle
	err := b.Parse(e.Body)
	return must(len(b.Appends), err)
}

// store answers a bundle of appends.
func (s *fakeServer) store(e wire.Entry) {
	s.out.SendBytes(wire.TypeResults, e.Number, bytes.Repeat([]byte{byte(wire.Stored)}, appendsIn(e)))
}

// serveQueries knows every key, answers a read with a full page, and any other query with its key's id.
func (s *fakeServer) serveQueries(conn net.Conn, _ uint64) {
	frames, out := wire.NewReader(conn), wire.NewOutbox(conn, maxLinkSend)
	page := &pb.ReadResponse{Events: []*pb.Event{{Data: make([]byte, 1<<20)}}}
	for {
		_, body, err := frames.Next()
		if err != nil {
			return
		}
		if s.deaf.Load() {
			s.dropped.Store(binary.LittleEndian.Uint64(body), !wire.IsWithdrawal(body[8:]))
			continue
		}
		id, body, _ := wire.SplitID(body)
		if wire.IsWithdrawal(body) {
			continue
		}
		var req pb.Request
		_ = wire.ParseMessage(body, &req)
		resp := &pb.Response{Body: &pb.Response_Key{Key: &pb.Key{Id: req.GetKeyId()}}}
		switch {
		case req.GetAuthenticate() != nil:
			resp.Body = &pb.Response_Key{Key: &pb.Key{Id: keyID, Role: pb.Role_ROLE_ADMIN}}
		case req.GetRead() != nil:
			resp.Body = &pb.Response_Read{Read: page}
			out.WaitBelow(4 << 20)
		}
		out.SendCall(wire.TypeReply, id, resp)
	}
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
	_ = conn.SetDeadline(time.Now().Add(patience))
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
