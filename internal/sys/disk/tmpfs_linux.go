package disk

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// InMemory returns the folder, and whether it is on tmpfs. If so, its small writes are quicker. They wait for no device, so
// the runtime is not told of them, which would wake its monitor thread. See journal/lone-append.md.
func InMemory(d Dir) (FS, bool) {
	if fs := new(unix.Statfs_t); unix.Statfs(string(d), fs) != nil || fs.Type != unix.TMPFS_MAGIC {
		return d, false
	}
	return tmpfs{d}, true
}

type tmpfs struct{ Dir }

func (t tmpfs) Open(name string) (File, error)   { return onTmpfs(t.Dir.Open(name)) }
func (t tmpfs) Create(name string) (File, error) { return onTmpfs(t.Dir.Create(name)) }

func onTmpfs(f File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return tmpfsFile{f.(osFile)}, nil
}

// tmpfsFile leaves all that fails to the usual calls, which try again and describe the error.
type tmpfsFile struct{ osFile }

func (f tmpfsFile) try(call func(fd uintptr) bool) (done bool) {
	if raw, err := f.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { done = call(fd) })
	}
	return done
}

func (f tmpfsFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.try(func(fd uintptr) bool {
		n, _, errno := unix.RawSyscall6(unix.SYS_PWRITE64, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), uintptr(offset), 0, 0)
		return errno == 0 && int(n) == len(p)
	}) {
		return len(p), nil
	}
	return f.osFile.WriteAt(p, offset)
}

func (f tmpfsFile) Links() (int, error) {
	var st unix.Statx_t
	var noPath byte
	if f.try(func(fd uintptr) bool {
		_, _, errno := unix.RawSyscall6(unix.SYS_STATX, fd, uintptr(unsafe.Pointer(&noPath)), unix.AT_EMPTY_PATH, unix.STATX_NLINK, uintptr(unsafe.Pointer(&st)), 0)
		return errno == 0 && st.Mask&unix.STATX_NLINK != 0
	}) {
		return int(st.Nlink), nil
	}
	return f.osFile.Links()
}
