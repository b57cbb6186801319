package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Sync uses fdatasync, which skips the file system's journal when only the data changed.
func (f osFile) Sync() error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	// Unlike Fd, Control keeps a concurrent Close from handing the number to another file.
	if closed := raw.Control(func(fd uintptr) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = unix.Fdatasync(int(fd))
		}
	}); closed != nil {
		return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: os.ErrClosed}
	}
	return os.NewSyscallError("fdatasync "+f.Name(), err)
}

// freeBytes counts in fragments. Bsize is only the best size for a transfer, which on FUSE and NFS may be far more.
func freeBytes(st *unix.Statfs_t) uint64 { return st.Bavail * uint64(st.Frsize) }
