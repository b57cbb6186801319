package wire

import (
	"io"
	"syscall"
)

// NowWriter is a connection that can take bytes without ever blocking. Plain sockets need not implement it.
type NowWriter interface {
	// WriteNow returns how many bytes it took. It reports no error: the next Write does.
	WriteNow(p []byte) int
}

// writerNow returns conn's way of writing without blocking, or nil if it has none, as under TLS.
// Calls must not overlap.
func writerNow(conn io.Writer) func([]byte) int {
	if w, ok := conn.(NowWriter); ok {
		return w.WriteNow
	}
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil
	}
	var data []byte
	var written int
	attempt := func(fd uintptr) bool {
		written, _ = syscall.Write(int(fd), data)
		return true
	}
	return func(p []byte) int {
		data, written = p, 0
		_ = raw.Write(attempt)
		data = nil
		return max(written, 0)
	}
}
