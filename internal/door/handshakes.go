package door

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// TLS handshakes get one part in handshakeShare of a door's cores. Thousands arrive together when a fleet starts or another door
// fails. If they all ran at once, this door would seem silent to the clients that it has. See journal/handshake-share.md.
const handshakeShare = 4

// handshakeBurst of unused share is kept, so that a few handshakes never rest.
const handshakeBurst = 50 * time.Millisecond

// HandshakeShare keeps handshakes to their share. It has no clock or goroutine, so a simulation can run it.
type HandshakeShare struct {
	Cores int
	owed  backlog
}

// Turns returns how many handshakes run at a time.
func (s *HandshakeShare) Turns() int { return (s.Cores + handshakeShare - 1) / handshakeShare }

// Rest returns the rest after a turn that was used for so long. The time is the clock's, so a process that is short of CPU
// gives handshakes their share of what it gets. A pause of the process counts for no more than handshakeBurst.
func (s *HandshakeShare) Rest(used time.Duration, now clock.Instant) time.Duration {
	return max(s.owed.add(min(used, handshakeBurst)*handshakeShare/time.Duration(s.Cores), now)-handshakeBurst, 0)
}

// A backlog is an amount of time that runs down as the clock runs.
type backlog struct {
	left time.Duration
	at   clock.Instant
}

func (b *backlog) add(more time.Duration, now clock.Instant) time.Duration {
	b.left, b.at = max(b.left-max(now.Sub(b.at), 0), 0)+more, now
	return b.left
}

type handshakes struct {
	turns, signers chan struct{}
	clock          clock.Clock // a steady one

	mu    sync.Mutex
	share HandshakeShare
}

func newHandshakes(clk clock.Clock, cores int) *handshakes {
	h := &handshakes{clock: clock.Steady(clk), share: HandshakeShare{Cores: cores}}
	h.turns, h.signers = make(chan struct{}, h.share.Turns()), make(chan struct{}, h.share.Turns())
	return h
}

// begin calls waits if no turn is free.
func (h *handshakes) begin(waits func()) clock.Instant {
	select {
	case h.turns <- struct{}{}:
	default:
		waits()
		h.turns <- struct{}{}
	}
	return h.clock.Now()
}

func (h *handshakes) end(began clock.Instant) {
	now := h.clock.Now()
	h.mu.Lock()
	rest := h.share.Rest(now.Sub(began), now)
	h.mu.Unlock()
	if rest <= 0 {
		<-h.turns
		return
	}
	h.clock.AfterFunc(rest, func() { <-h.turns })
}

// pacedConn lies beneath a door's TLS. It holds a turn from when the client's hello is whole until the
// answer is ready to be written, so a slow client cannot keep one.
type pacedConn struct {
	net.Conn
	handshakes *handshakes
	began      clock.Instant
	hasTurn    atomic.Bool
	unread     []byte // what peek has read
	sentFirst  bool   // the first byte of the next write has gone ahead
}

// handshakeRecord is the first byte of every TLS server's answer to a hello. A door sends it ahead if the rest must wait, so
// that the client can tell it from a door that is paused, and dials no other. No client or proxy needs to know of this.
const handshakeRecord = 22

// pacedTLS returns config for use over a pacedConn.
func pacedTLS(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		conn := hello.Conn
		if _, paced := conn.(*pacedConn); !paced {
			conn = conn.(interface{ NetConn() net.Conn }).NetConn() // that of socket.Secure
		}
		return nil, conn.(*pacedConn).awaitTurn()
	}
	return config
}

// awaitTurn fails if the client has given up meanwhile, or soon will, so that a backlog costs little to clear.
func (c *pacedConn) awaitTurn() error {
	came := c.handshakes.clock.Now()
	c.began = c.handshakes.begin(func() {
		_, err := c.Conn.Write([]byte{handshakeRecord})
		c.sentFirst = err == nil
	})
	if c.began.Sub(came) > wire.LongestHandshakeWait || socket.HungUp(c.Conn) {
		<-c.handshakes.turns
		_ = c.Close() // with no alert, which begins with another byte
		return net.ErrClosed
	}
	c.hasTurn.Store(true)
	return nil
}

func (c *pacedConn) endTurn() {
	if c.hasTurn.Load() && c.hasTurn.Swap(false) {
		c.handshakes.end(c.began)
	}
}

// peek returns the client's first bytes, or none if the connection has ended.
func (c *pacedConn) peek() []byte {
	first := make([]byte, 2<<10) // a hello of TLS fits
	n, _ := c.Conn.Read(first)   // the next read fails too
	c.unread = first[:n]
	return c.unread
}

func (c *pacedConn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	if c.unread = c.unread[n:]; len(c.unread) == 0 {
		c.unread = nil
	}
	return n, nil
}

func (c *pacedConn) Write(p []byte) (int, error) {
	if c.endTurn(); !c.sentFirst || len(p) == 0 {
		return c.Conn.Write(p)
	}
	if c.sentFirst = false; p[0] != handshakeRecord {
		_ = c.Close()
	}
	n, err := c.Conn.Write(p[1:])
	return 1 + n, err
}

// WriteNow implements socket.NowWriter.
func (c *pacedConn) WriteNow(p []byte) int { return socket.WriteNow(c.Conn, p) }

// NetConn returns the connection beneath.
func (c *pacedConn) NetConn() net.Conn { return c.Conn }
