package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Sync uses fdatasync, which skips the file system's journal when only the data changed.
func (f osFile) Sync() error { return f.call("fdatasync", unix.Fdatasync) }

// WriteBack leaves out what a sync adds: the file's metadata, and a flush of the device's cache.
func (f osFile) WriteBack(offset, length int64) error {
	return f.call("sync_file_range", func(fd int) error {
		err := unix.SyncFileRange(fd, offset, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		if errors.Is(err, unix.ENOSYS) { // some sandboxes
			return nil
		}
		return err
	})
}

func (f osFile) Punch(offset, length int64) error {
	return f.call("fallocate", func(fd int) error {
		return unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}

// Links asks for nothing else. Once a file's times have been read, newer kernels make its next write update them.
func (f osFile) Links() (int, error) {
	var st unix.Statx_t
	err := f.call("statx", func(fd int) error { return unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_NLINK, &st) })
	if err != nil || st.Mask&unix.STATX_NLINK == 0 { // old kernels and some sandboxes
		return f.statLinks()
	}
	return int(st.Nlink), nil
}

func (f osFile) call(name string, call func(fd int) error) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	// Unlike Fd, Control keeps a concurrent Close from handing the number to another file.
	if closed := raw.Control(func(fd uintptr) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = call(int(fd))
		}
	}); closed != nil {
		return &os.PathError{Op: name, Path: f.Name(), Err: os.ErrClosed}
	}
	if err != nil {
		return os.NewSyscallError(name+" "+f.Name(), err)
	}
	return nil
}

// freeBytes counts in fragments. Bsize is only the best size for a transfer, which on FUSE and NFS may be far more.
func freeBytes(st *unix.Statfs_t) uint64 { return st.Bavail * uint64(st.Frsize) }
