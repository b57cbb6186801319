package door

import (
	"net"
	"testing"
)

// StartFull returns the address of a door that has no room for another client.
func StartFull(t *testing.T, serveHTTP func(*Door) func(net.Conn)) string {
	r := newRig(t)
	r.door.mu.Lock()
	r.door.maxConns, r.door.serveHTTP = 4, serveHTTP(r.door)
	r.door.mu.Unlock()
	for range 4 {
		r.greet()
	}
	return r.addr
}
