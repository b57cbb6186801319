// Package socket makes small reads and writes of TCP connections cheaper, with or without TLS. Its Poller
// reads thousands of connections in rounds, and it also has a door's UDP port.
//
// The standard library tells the runtime of every system call, in case it blocks. That wakes the
// runtime's monitor thread, which then polls every 20 µs, and on a virtual machine those wake-ups
// cost more than the traffic. A socket's calls never block, so they can go unannounced. Waiting is
// still done by the runtime's poller, so deadlines and Close work as ever.
package socket

import (
	"io"
	"net"
)

// InMemory is the network of a connection from a process to itself.
const InMemory = "memory"

// IsInMemory reports whether conn is of that network.
func IsInMemory(conn io.Writer) bool {
	c, ok := conn.(net.Conn)
	return ok && c.LocalAddr() != nil && c.LocalAddr().Network() == InMemory
}

// NowWriter is a connection that can take bytes without ever blocking.
type NowWriter interface {
	// WriteNow returns how many bytes it took. It reports no error: the next Write does. It must
	// not overlap a Write, and the next write of either kind must begin with all that it did not take.
	WriteNow(p []byte) int
}

// WriteNow is for wrappers. It takes nothing if conn is no NowWriter.
func WriteNow(conn io.Writer, p []byte) int {
	if w, ok := conn.(NowWriter); ok {
		return w.WriteNow(p)
	}
	return 0
}
