package door

import (
	"crypto/tls"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// handshakes keeps TLS handshakes to half of the cores. Thousands arrive together when another door fails. If they
// all ran at once, this door would seem silent to the clients that it has, and they would leave for the next.
type handshakes struct {
	turns chan struct{}
	voter Voter
	clock clock.Clock // a steady one
}

// While the door's server is overloaded, a turn rests for this many times as long as it was used. Handshakes then get a
// sixteenth of the cores, and cannot starve the apply of the renewals whose lateness brings them.
const restPerTurn, longestRest = 7, 50 * time.Millisecond

func newHandshakes(cfg Config) *handshakes {
	return &handshakes{turns: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)), voter: cfg.Voter, clock: clock.Steady(cfg.Clock)}
}

func (h *handshakes) begin() clock.Instant {
	h.turns <- struct{}{}
	return h.clock.Now()
}

func (h *handshakes) end(began clock.Instant) {
	if h.voter == nil || !h.voter.Overloaded() {
		<-h.turns
		return
	}
	h.clock.AfterFunc(min(restPerTurn*h.clock.Now().Sub(began), longestRest), func() { <-h.turns })
}

// pacedConn lies beneath a door's TLS. It holds a turn from when the client's hello is whole until the
// answer is ready to be written, so a slow client cannot keep one.
type pacedConn struct {
	net.Conn
	handshakes *handshakes
	began      clock.Instant
	hasTurn    atomic.Bool
}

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

// awaitTurn fails if the client has given up meanwhile, so that a backlog costs little to clear.
func (c *pacedConn) awaitTurn() error {
	c.began = c.handshakes.begin()
	c.hasTurn.Store(true)
	if socket.HungUp(c.Conn) {
		c.hasTurn.Store(false)
		<-c.handshakes.turns
		return net.ErrClosed
	}
	return nil
}

func (c *pacedConn) endTurn() {
	if c.hasTurn.Load() && c.hasTurn.Swap(false) {
		c.handshakes.end(c.began)
	}
}

func (c *pacedConn) Write(p []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(p)
}

// WriteNow implements socket.NowWriter.
func (c *pacedConn) WriteNow(p []byte) int { return socket.WriteNow(c.Conn, p) }

// NetConn returns the connection beneath.
func (c *pacedConn) NetConn() net.Conn { return c.Conn }
