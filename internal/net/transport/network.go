// Package transport connects the nodes of one cluster. It says who is at the other end of a
// connection and which service it wants, and leaves the bytes after that to the service.
//
// Connections have no deadlines, which would bypass the clock package. To time one out, close it.
package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/fault"
	"github.com/driftproof/driftproof/internal/version"
)

// Service is what a connection is for. Each has connections of its own, so none queues behind another.
type Service uint8

// The services of a server. A gateway may use only Link, Query, Renewal, Bundles and Payloads.
const (
	Raft Service = 1 + iota
	RaftBulk
	_ // 3 and 4 are retired
	_
	Link
	Query
	// identify ends after the handshake, which says which process is at an address.
	identify
	Renewal
	// Bundles carries a door's bundles to a storage node, and receipts back. Ledger carries the sets' ledgers to a
	// storage node,
	// Storage carries all other calls to one, and Blob copies bytes.
	Bundles
	Ledger
	Storage
	Blob
	// Payloads carries the payloads of a page of the feed from a storage node to a door.
	Payloads
	// barring tells a storage node which certificates are barred.
	barring
)

func (s Service) openToGateways() bool {
	return s == Link || s == Query || s == Renewal || s == Bundles || s == Payloads
}

const (
	handshakeTimeout = 5 * time.Second
	// Past this many unfinished handshakes, further connections wait in the kernel's queue.
	maxHandshakes = 1024
	acceptPause   = 50 * time.Millisecond
	// Refusals repeat as fast as the other end redials, so at most one is logged in this time.
	logRefusalEvery = 5 * time.Second
)

// Config describes the node that a Network belongs to.
type Config struct {
	Cluster string
	// Self is the server's id, or 0 for a gateway.
	Self uint64
	// SelfAddr is the server's own peer address. If it is set, dialling Self gives an in-memory connection.
	SelfAddr string
	TLS      *security.Node
	Clock    clock.Clock
	Faults   *fault.Injector
	Logger   *slog.Logger
	// Zone is where the node is, or empty.
	Zone string
	// Sockets is TCP by default.
	Sockets socket.Network
	// Versions is by default that of this program, in a cluster of version.First.
	Versions *version.Tracker
}

// Network is one node's end of all its connections to other nodes. It is safe for concurrent use.
type Network struct {
	config Config
	ctx    context.Context // ends at Close
	cancel context.CancelFunc
	// process is random, and tells this node from another that claims the same id.
	process   uint64
	clones    clones
	bars      bars
	distances distances

	mu       sync.Mutex
	handlers map[Service]func(net.Conn, uint64)
	open     map[io.Closer]answerer // what each dialled connection leads to; nil after Close
	latest   map[uint64]uint64      // by member, the process that answered the last dial
	quiet    bool                   // a refusal was logged a moment ago
}

// New returns a Network that can dial at once, and accepts connections once Serve is called.
func New(c Config) *Network {
	if c.Clock == nil {
		c.Clock = clock.System{}
	}
	if c.Sockets == nil {
		c.Sockets = socket.TCP{}
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.Versions == nil {
		c.Versions = version.NewTracker(version.This(), version.First, nil)
	}
	n := &Network{config: c, process: rand.Uint64(), handlers: map[Service]func(net.Conn, uint64){}, open: map[io.Closer]answerer{},
		latest: map[uint64]uint64{}}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.Handle(identify, func(conn net.Conn, _ uint64) { _ = conn.Close() })
	if c.TLS != nil {
		c.TLS.OnDroppedCA(n.closeUntrusted)
		c.TLS.OnRenewal(n.reconnect)
	}
	return n
}

// Versions returns what the node knows of the cluster's version. Each handshake passes that on.
func (n *Network) Versions() *version.Tracker { return n.config.Versions }

// Zone returns where this node is, or "".
func (n *Network) Zone() string { return n.config.Zone }

// Identify asks a server or a storage node which program it runs now.
func (n *Network) Identify(ctx context.Context, m *pb.Member) (version.Program, error) {
	if m.GetId() == n.config.Self {
		return n.Versions().Program, nil
	}
	conn, err := n.dialAddr(ctx, m, identify)
	if err != nil {
		return version.Program{}, err
	}
	_ = conn.Close()
	a, _ := n.clones.answerer(m.GetId())
	return a.program, nil
}

// Handle sets the function that takes a service's connections. It runs in its own goroutine and
// owns conn. from is the id of the server that dialled, or 0 for a gateway.
func (n *Network) Handle(svc Service, handler func(conn net.Conn, from uint64)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.handlers[svc] = handler
}

func (n *Network) handler(svc Service) (func(net.Conn, uint64), error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if h := n.handlers[svc]; h != nil {
		return h, nil
	}
	return nil, fmt.Errorf("server %d does not offer service %d", n.config.Self, svc)
}

// Serve accepts connections in the background until l or the Network is closed. It returns at once.
func (n *Network) Serve(l net.Listener) {
	if n.remember(l) {
		go n.acceptAll(l)
	}
}

func (n *Network) acceptAll(l net.Listener) {
	handshakes := make(chan struct{}, maxHandshakes)
	for {
		handshakes <- struct{}{}
		raw, err := l.Accept()
		if errors.Is(err, net.ErrClosed) || (err != nil && n.ctx.Err() != nil) {
			return
		} else if err != nil { // such as a lack of file descriptors, which may pass
			<-handshakes
			n.logRefusal(l.Addr(), err)
			_ = clock.Sleep(n.ctx, n.config.Clock, acceptPause)
			continue
		}
		go func() {
			raw := n.config.Faults.Conn(socket.Wrap(raw), fault.Anyone)
			var h hello
			conn, err := n.establish(n.ctx, raw, func() (conn net.Conn, err error) {
				conn, h, err = n.answer(raw)
				return conn, err
			})
			<-handshakes
			if err == nil {
				handle, _ := n.handler(h.service) // answer has checked that there is one
				handle(conn, h.from.Server)
			} else if !errors.Is(err, io.EOF) && n.ctx.Err() == nil { // port probes just hang up
				n.logRefusal(raw.RemoteAddr(), err)
			}
		}()
	}
}

// Dial connects to a service of a server, and fails if any other answers at its peer address. The
// context bounds only the dialling.
func (n *Network) Dial(ctx context.Context, to *pb.Member, svc Service) (net.Conn, error) {
	if to.GetId() == n.config.Self && n.config.SelfAddr != "" {
		return n.dialSelf(svc)
	}
	return n.dialAddr(ctx, to, svc)
}

// retransmitFor is how long a connection for Raft may go unacknowledged. It carries messages one way, so its sender may
// hear the other end on another while this one is blocked. TCP would then take up to minutes to notice the repair.
// A bulk connection has no such limit, which would also end one whose reader is busy with another stripe.
const retransmitFor = 4 * time.Second

func (n *Network) dialAddr(ctx context.Context, to *pb.Member, svc Service) (net.Conn, error) {
	addr := to.GetPeerAddr()
	ctx, cancel := clock.WithTimeout(ctx, n.config.Clock, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(n.ctx, cancel)()
	raw, err := n.config.Faults.Dial(ctx, n.config.Sockets, addr, fault.Servers)
	if err != nil {
		return nil, err
	}
	if svc == Raft {
		socket.LimitRetransmission(raw, retransmitFor)
	}
	raw = socket.Wrap(raw)
	conn, err := n.establish(ctx, raw, func() (net.Conn, error) { return n.greet(raw, to, svc) })
	if err != nil {
		n.noteRefusal(err)
		return nil, fmt.Errorf("connecting to %s: %w", addr, err)
	}
	n.closeEarlier(conn.(tracked).Conn, to.GetId())
	return conn, nil
}

// closeEarlier notes where a new connection leads, and closes those to a process that no longer answers for the member.
// One that lost power closed none of them, so each would cost its next user a timeout.
func (n *Network) closeEarlier(conn net.Conn, id uint64) {
	now, _ := n.clones.answerer(id)
	n.mu.Lock()
	defer n.mu.Unlock()
	if _, open := n.open[conn]; open {
		n.open[conn] = now
	}
	if n.latest[id] == now.process {
		return
	}
	n.latest[id] = now.process
	for c, far := range n.open {
		if far.member.GetId() == id && far.member.GetPeerAddr() == now.member.GetPeerAddr() && far.process != now.process {
			go c.Close() // closing TLS may block for a while
		}
	}
}

func (n *Network) dialSelf(svc Service) (net.Conn, error) {
	handle, err := n.handler(svc)
	if err != nil {
		return nil, err
	}
	near, far := newPipe()
	conn, err := n.track(near)
	if err == nil {
		go handle(far, n.config.Self)
	}
	return conn, err
}

// establish runs one side of the handshake on raw, which it closes if that fails or takes too long.
func (n *Network) establish(ctx context.Context, raw net.Conn, handshake func() (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := clock.WithTimeout(ctx, n.config.Clock, handshakeTimeout)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	done := make(chan result)
	go func() {
		conn, err := handshake()
		select {
		case done <- result{conn, err}:
		case <-ctx.Done():
			if err == nil {
				_ = n.release(conn)
			}
		}
	}()
	select {
	case r := <-done:
		if r.err != nil {
			return nil, r.err
		}
		return n.track(r.conn)
	case <-ctx.Done():
		_ = raw.Close()
		return nil, fmt.Errorf("no handshake: %w", context.Cause(ctx))
	}
}

func (n *Network) logRefusal(remote net.Addr, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.quiet {
		return
	}
	n.quiet = true
	n.config.Logger.Warn("refused a connection to the peer port", "addr", remote.String(), "err", err)
	n.config.Clock.AfterFunc(logRefusalEvery, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.quiet = false
	})
}

// Close closes the listeners and every connection. It does not wait for handlers to return.
func (n *Network) Close() {
	n.cancel()
	n.mu.Lock()
	open := n.open
	n.open = nil
	n.mu.Unlock()
	var closing sync.WaitGroup
	for c := range open {
		closing.Go(func() { _ = c.Close() }) // closing TLS may block for a while
	}
	closing.Wait()
}

// remember has Close close c. If that is too late, it closes c itself and returns false.
func (n *Network) remember(c io.Closer) bool {
	n.mu.Lock()
	alive := n.open != nil
	if alive {
		n.open[c] = answerer{}
	}
	n.mu.Unlock()
	if !alive {
		_ = c.Close()
	}
	return alive
}

func (n *Network) release(c io.Closer) error {
	n.mu.Lock()
	delete(n.open, c)
	n.mu.Unlock()
	n.bars.forget(c)
	return c.Close()
}

func (n *Network) track(conn net.Conn) (net.Conn, error) {
	if !n.remember(conn) {
		return nil, net.ErrClosed
	}
	return tracked{conn, n}, nil
}

type tracked struct {
	net.Conn
	network *Network
}

func (c tracked) Close() error { return c.network.release(c.Conn) }

// WriteNow implements socket.NowWriter.
func (c tracked) WriteNow(p []byte) int { return socket.WriteNow(c.Conn, p) }

// NetConn returns the connection beneath.
func (c tracked) NetConn() net.Conn { return c.Conn }
