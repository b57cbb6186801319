package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

const pollHangUp = unix.POLLHUP

// Wrap returns conn, since macOS has no raw system calls.
func Wrap(conn net.Conn) net.Conn { return conn }

// Unacknowledged returns 0, which means that it cannot tell.
func Unacknowledged(net.Conn) int { return 0 }
