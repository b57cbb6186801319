package socket

import (
	"net"

	"github.com/driftproof/driftproof/internal/sys/prefetch"
)

// Footprint adds to two sets the memory that a small read and a small write of a connection touch, through all of its wrappers.
// A Poller that then takes the connection adds its own part, and fetches the first set before each turn.
//
// No read may be under way. It returns the fields that crypto/tls no longer has.
func Footprint(conn net.Conn, reading, writing *prefetch.Set) (missing []string) {
	for {
		reading.Add(conn)
		writing.Add(conn)
		if s, ok := conn.(*secured); ok {
			reading.Add(s.under)
			writing.Add(s.under)
			missing = append(reading.Add(s.Conn, "", "in.cipher", "in.cipher.aead", "rawInput.buf"), writing.Add(s.Conn, "", "out.cipher", "out.cipher.aead")...)
		}
		if s, ok := conn.(interface{ keepFootprint(_, _ *prefetch.Set) }); ok {
			s.keepFootprint(reading, writing)
			return missing
		}
		wrapper, ok := conn.(interface{ NetConn() net.Conn })
		if !ok {
			return missing
		}
		conn = wrapper.NetConn()
	}
}
