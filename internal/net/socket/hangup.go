package socket

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// HungUp reports whether either end has closed the connection, even if what the other end sent before
// is still unread. It looks through wrappers that have a NetConn method, and is false if it cannot tell.
func HungUp(conn net.Conn) (closed bool) {
	switch c := conn.(type) {
	case interface{ HungUp() bool }:
		return c.HungUp()
	case interface{ NetConn() net.Conn }:
		return HungUp(c.NetConn())
	}
	return control(conn, func(fd uintptr) { closed = peerHungUp(fd) }) != nil || closed
}

// Unreachable reports whether TCP is sending again what the other end has not acknowledged, and has lately had no
// acknowledgement at all. It is false if it cannot tell.
func Unreachable(conn net.Conn) (unreachable bool) {
	_ = control(conn, func(fd uintptr) { unreachable = peerUnreachable(fd) })
	return unreachable
}

// control calls f with the socket beneath a connection's wrappers, if there is one.
func control(conn net.Conn, f func(fd uintptr)) error {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		return control(wrapper.NetConn(), f)
	}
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
