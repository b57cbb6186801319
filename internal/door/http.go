package door

import (
	"net"
	"sync/atomic"
)

// FramesProtocol is the name that a client may offer in its TLS handshake, to learn that it has reached a door and not a proxy for HTTP.
const FramesProtocol = "driftproof/1"

// isHTTP tells the two protocols of a door's port apart. HTTP/1 and HTTP/2 both begin with a word
// in capitals, and a frame with its version, which is a small number.
func isHTTP(first []byte) bool { return 'A' <= first[0] && first[0] <= 'Z' }

// httpConn gives back the bytes that were read to tell.
type httpConn struct {
	net.Conn
	read  []byte
	of    *conn
	keyed atomic.Bool
}

// NetConn returns the connection beneath.
func (c *httpConn) NetConn() net.Conn { return c.Conn }

func (c *httpConn) Read(p []byte) (int, error) {
	if len(c.read) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.read)
	c.read = c.read[n:]
	return n, nil
}
