package cli

import "golang.org/x/sys/unix"

// unread is zero if the other end of a pipe or socket has taken all that was written to it.
func unread(fd int, socket bool) (int, error) {
	request := uint(unix.TIOCINQ)
	if socket {
		request = unix.SIOCOUTQ
	}
	n, err := unix.IoctlGetUint32(fd, request)
	return int(n), err
}
