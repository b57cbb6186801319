package cli

import "golang.org/x/sys/unix"

// unread is zero if the other end of a pipe or socket has taken all that was written to it.
func unread(fd int, socket bool) (int, error) {
	if socket {
		return unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NWRITE)
	}
	var info unix.Stat_t
	err := unix.Fstat(fd, &info)
	return int(info.Size), err
}
