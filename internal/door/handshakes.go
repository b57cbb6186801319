package door

import (
	"crypto/tls"
	"net"
	"runtime"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/socket"
)

// newHandshakeTurns returns a semaphore that keeps TLS handshakes to half of the cores. Thousands arrive
// together when another door fails. If they all ran at once, this door would seem silent to the clients
// that it has, and they would leave for the next.
func newHandshakeTurns() chan struct{} { return make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)) }

// pacedConn lies beneath a door's TLS. It holds a turn from when the client's hello is whole until the
// answer is ready to be written, so a slow client cannot keep one.
type pacedConn struct {
	net.Conn
	turns   chan struct{}
	hasTurn atomic.Bool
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
	c.turns <- struct{}{}
	c.hasTurn.Store(true)
	if socket.HungUp(c.Conn) {
		c.endTurn()
		return net.ErrClosed
	}
	return nil
}

func (c *pacedConn) endTurn() {
	if c.hasTurn.Load() && c.hasTurn.Swap(false) {
		<-c.turns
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
