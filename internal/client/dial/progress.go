package dial

import (
	"net"

	"github.com/driftproof/driftproof/internal/net/socket"
)

// watchedConn lies beneath the TLS of a first connection. A door whose handshakes must wait sends the first byte of its answer ahead.
type watchedConn struct {
	net.Conn
	note func(Progress)
	read int // bytes, up to the first read that makes it two or more
}

func (c *watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.read > 1 {
		return n, err
	}
	switch c.read += n; {
	case c.read > 1:
		c.note(Answered)
	case n == 1:
		c.note(Queued)
	case c.read == 1 && err != nil:
		err = ErrCrowded
	}
	return n, err
}

// WriteNow implements socket.NowWriter.
func (c *watchedConn) WriteNow(p []byte) int { return socket.WriteNow(c.Conn, p) }

// NetConn returns the connection beneath.
func (c *watchedConn) NetConn() net.Conn { return c.Conn }
