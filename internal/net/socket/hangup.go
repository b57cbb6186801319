package socket

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// HungUp reports whether either end has closed the connection, even if what the other end sent before
// is still unread. It looks through wrappers that have a NetConn method, and is false if it cannot tell.
func HungUp(conn net.Conn) (closed bool) {
	inner := innermost(conn)
	if c, ok := inner.(interface{ HungUp() bool }); ok {
		return c.HungUp()
	}
	return control(inner, func(fd uintptr) { closed = peerHungUp(fd) }) != nil || closed
}

// Unreachable reports whether TCP is sending again what the other end has not acknowledged, and has lately had no
// acknowledgement at all. It is false if it cannot tell.
func Unreachable(conn net.Conn) (unreachable bool) {
	_ = control(innermost(conn), func(fd uintptr) { unreachable = peerUnreachable(fd) })
	return unreachable
}

// innermost stops early at a connection that can tell for itself whether it has hung up.
func innermost(conn net.Conn) net.Conn {
	switch c := conn.(type) {
	case interface{ HungUp() bool }:
	case interface{ NetConn() net.Conn }:
		return innermost(c.NetConn())
	}
	return conn
}

// control calls f with the connection's socket, if it has one.
func control(conn net.Conn, f func(fd uintptr)) error {
	c, ok := conn.(syscall.Conn)
	if !ok {
		return nil
	}
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(f)
}

func peerHungUp(fd uintptr) bool {
	asked := []unix.PollFd{{Fd: int32(fd), Events: pollHangUp}}
	for _, err := unix.Poll(asked, 0); err == unix.EINTR; _, err = unix.Poll(asked, 0) {
		continue
	}
	return asked[0].Revents != 0
}
