package disk

import (
	"errors"
	"fmt"
	"io"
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

// readDirect is ReadAt past the page cache. It opens the file again, since O_DIRECT would hold for every user of this descriptor.
func (f osFile) readDirect(p []byte, offset int64) (n int, err error) {
	var direct int
	if f.call("open", func(fd int) (err error) {
		direct, err = unix.Open(fmt.Sprint("/proc/self/fd/", fd), unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
		return err
	}) != nil {
		return 0, errors.ErrUnsupported
	}
	defer unix.Close(direct)
	for _, block := range []int{SectorSize, 4096} { // the device refuses less than its own
		switch n, err = readBlocks(direct, p, offset, block); {
		case err == nil, errors.Is(err, io.EOF):
			return n, err
		case errors.Is(err, unix.EIO):
			return n, &os.PathError{Op: "read", Path: f.Name(), Err: err}
		}
	}
	return 0, errors.ErrUnsupported
}

// readBlocks reads the whole blocks under p, into memory that begins at a page.
func readBlocks(fd int, p []byte, offset int64, block int) (int, error) {
	skip := int(offset % int64(block))
	buffer, err := unix.Mmap(-1, 0, (skip+len(p)+block-1)/block*block, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return 0, err
	}
	defer unix.Munmap(buffer) //nolint:errcheck // it fails only for memory that is not mapped
	got := 0
	for more := true; more && got < len(buffer); {
		n, err := unix.Pread(fd, buffer[got:], offset-int64(skip-got))
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			return 0, err
		}
		got, more = got+n, n > 0 && n%block == 0
	}
	if n := copy(p, buffer[min(skip, got):got]); n < len(p) {
		return n, io.EOF
	}
	return len(p), nil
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
