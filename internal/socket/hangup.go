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
	case syscall.Conn:
		raw, err := c.SyscallConn()
		if err == nil {
			err = raw.Control(func(fd uintptr) { closed = peerHungUp(fd) })
		}
		return closed || err != nil
	}
	return false
}

func peerHungUp(fd uintptr) bool {
	asked := []unix.PollFd{{Fd: int32(fd), Events: pollHangUp}}
	for _, err := unix.Poll(asked, 0); err == unix.EINTR; _, err = unix.Poll(asked, 0) {
		continue
	}
	return asked[0].Revents != 0
}
