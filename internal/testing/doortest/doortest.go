// Package doortest plays the servers behind a door, for the tests of the door's packages.
package doortest

import (
	"bytes"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const maxSend = 256 << 20

// KeyID is the id of the key that every secret belongs to.
const KeyID = 7

// Timeout is how long a test waits for anything.
const Timeout = time.Minute

// Servers are a cluster that a test plays.
type Servers [2]*Server

// Network returns a node's network, which closes with the test.
func Network(t *testing.T, id uint64) *transport.Network {
	n := transport.New(transport.Config{Cluster: "test", Self: id})
	t.Cleanup(n.Close)
	return n
}

// Start has the servers listen on loopback. None leads yet.
func Start(t *testing.T) (servers Servers) {
	for i := range servers {
		l, n := must(net.Listen("tcp", "127.0.0.1:0")), Network(t, uint64(i+1))
		s := &Server{Member: &pb.Member{Id: uint64(i + 1), PeerAddr: l.Addr().String()}, Network: n,
			Linked: make(chan struct{}), Bundles: make(chan wire.Entry, 4096)}
		n.Handle(transport.Link, s.serveLink)
		n.Handle(transport.Query, s.serveQueries)
		n.Handle(transport.Renewal, s.serveRenewals)
		n.Serve(l)
		servers[i] = s
	}
	return servers
}

// Members lists the servers.
func (ss Servers) Members() []*pb.Member { return []*pb.Member{ss[0].Member, ss[1].Member} }

// Lead has a server say that it leads, and waits until followed returns its term.
func (ss Servers) Lead(t *testing.T, s *Server, term uint64, followed func() uint64) {
	<-s.Linked
	s.Out.SendMessage(wire.TypeTopology, &pb.Topology{Term: term, Leading: true, Serving: true, PassSecret: []byte(s.Member.PeerAddr), Members: ss.Members()})
	Until(t, "the door follows", func() bool { return followed() == term })
}

// Until waits for a condition.
func Until(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(Timeout); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// Server answers probes and queries by itself, and leaves bundles to the test.
type Server struct {
	Member  *pb.Member
	link    atomic.Pointer[net.Conn]
	latest  atomic.Pointer[wire.Outbox]
	Network *transport.Network
	Linked  chan struct{} // closed once Out is set
	Out     *wire.Outbox
	Bundles chan wire.Entry
	// Clogged keeps the server from reading the connection for bundles.
	Clogged sync.Mutex
	Deaf    atomic.Bool // it drops queries
	Dropped sync.Map    // by their ids, whether the door still wants them
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Clock holds back some timers, so that only the test makes that time pass.
type Clock struct {
	clock.System
	// Never are the durations whose timers do not fire.
	Never []time.Duration
	// Slowdown, unless it is 0, divides its readings. Its timers keep their speed.
	Slowdown clock.Instant
}

// Now implements clock.Clock.
func (c Clock) Now() clock.Instant { return c.System.Now() / max(c.Slowdown, 1) }

// AfterFunc implements clock.Clock.
func (c Clock) AfterFunc(d time.Duration, f func()) clock.Timer {
	if slices.Contains(c.Never, d) {
		d = time.Hour
	}
	return c.System.AfterFunc(d, f)
}

func (s *Server) serveLink(conn net.Conn, _ uint64) {
	s.Out = wire.NewOutbox(conn, maxSend)
	s.link.Store(&conn)
	close(s.Linked)
	s.takeBundles(conn, s.Out, &s.Clogged)
}

func (s *Server) serveRenewals(conn net.Conn, _ uint64) {
	s.takeBundles(conn, wire.NewOutbox(conn, maxSend), new(sync.Mutex))
}

func (s *Server) takeBundles(conn net.Conn, out *wire.Outbox, clogged *sync.Mutex) {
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
			s.Bundles <- must(wire.ParseEntry(bytes.Clone(entry)))
		}
	}
}

// AppendsIn counts the appends of a bundle.
func AppendsIn(e wire.Entry) int {
	var b wire.Bundle
	err := b.Parse(e.Body)
	return must(len(b.Appends), err)
}

// Store answers a bundle of appends.
func (s *Server) Store(e wire.Entry) {
	s.Out.SendBytes(wire.TypeResults, e.Number, bytes.Repeat([]byte{byte(wire.Stored)}, AppendsIn(e)))
}

// serveQueries knows every key, answers a read with a full page, and any other query with its key's id.
func (s *Server) serveQueries(conn net.Conn, _ uint64) {
	frames, out := wire.NewReader(conn), wire.NewOutbox(conn, maxSend)
	page := &pb.ReadResponse{Events: []*pb.Event{{Data: make([]byte, 1<<20)}}}
	for {
		kind, body, err := frames.Next()
		if err != nil {
			return
		}
		if s.Deaf.Load() {
			if kind != wire.TypeProbe {
				s.Dropped.Store(binary.LittleEndian.Uint64(body), !wire.IsWithdrawal(body[8:]))
			}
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
			resp.Body = &pb.Response_Key{Key: &pb.Key{Id: KeyID, Role: pb.Role_ROLE_ADMIN}}
		case req.GetScreen() != nil:
			resp.Body = &pb.Response_Screened{Screened: screen(req.GetScreen())}
		case req.GetRead() != nil:
			resp.Body = &pb.Response_Read{Read: page}
			out.WaitBelow(4 << 20)
		}
		out.SendCall(wire.TypeReply, id, resp)
	}
}

// FirstKept is the first number of every stream that is not trimmed.
const FirstKept = 100

func screen(heads []byte) []byte {
	var b wire.Bundle
	err := b.Parse(heads)
	statuses := must(make([]byte, len(b.Appends)), err)
	for i, a := range b.Appends {
		if a.Seq < FirstKept {
			statuses[i] = byte(wire.Repeated)
		}
	}
	return statuses
}

// Renewal returns a renewal of a session.
func Renewal(session, number uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Session: &pb.Session{Secret: session, Opened: 1}, Number: number}}}
}

// NextRenewals returns the next entry that has any, and skips all others.
func (s *Server) NextRenewals() (wire.Entry, []*pb.Request) {
	for {
		e, commands := <-s.Bundles, new(pb.Commands)
		if e.Kind == wire.KindRenewals && must(commands, wire.ParseMessage(e.Body, commands)).GetRequests()[0].GetRenew() != nil {
			return e, commands.GetRequests()
		}
	}
}

// Confirm answers an entry of commands.
func (s *Server) Confirm(e wire.Entry, requests []*pb.Request) {
	responses := new(pb.Responses)
	for range requests {
		responses.Responses = append(responses.Responses, &pb.Response{})
	}
	s.Out.SendCall(wire.TypeResults, e.Number, responses)
}

// Restart breaks the door's link to the server, which greets every later link with the topology.
func (s *Server) Restart(t *pb.Topology) {
	<-s.Linked
	s.Network.Handle(transport.Link, func(conn net.Conn, _ uint64) {
		s.link.Store(&conn)
		out := wire.NewOutbox(conn, maxSend)
		s.latest.Store(out)
		out.SendMessage(wire.TypeTopology, t)
		s.takeBundles(conn, out, &s.Clogged)
	})
	_ = (*s.link.Load()).Close()
}

// Latest is Out for the link that came after a Restart.
func (s *Server) Latest() *wire.Outbox { return s.latest.Load() }
