package socket

import "net"

// Wrap returns conn, since macOS has no raw system calls.
func Wrap(conn net.Conn) net.Conn { return conn }
