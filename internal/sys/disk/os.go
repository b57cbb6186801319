package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Dir is the operating system's file tree below a folder.
type Dir string

func (d Dir) path(name string) string { return filepath.Join(string(d), filepath.FromSlash(name)) }

func (d Dir) open(name string, flag int) (File, error) {
	f, err := os.OpenFile(d.path(name), flag, 0o600)
	if err != nil {
		return nil, quotaIsFull(err)
	}
	return osFile{f, new(cacheBypass)}, nil
}

// quotaIsFull makes an exhausted quota match ENOSPC: it too ends when space is freed.
func quotaIsFull(err error) error {
	if errors.Is(err, unix.EDQUOT) {
		return fmt.Errorf("%w (%w)", err, unix.ENOSPC)
	}
	return err
}

// Create implements FS. It does not truncate an old file, which may have another hard link.
func (d Dir) Create(name string) (File, error) {
	for {
		f, err := d.open(name, os.O_RDWR|os.O_CREATE|os.O_EXCL)
		if !errors.Is(err, fs.ErrExist) {
			return f, err
		}
		if err := unix.Unlink(d.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, &fs.PathError{Op: "replace", Path: d.path(name), Err: err}
		}
	}
}

// Open implements FS.
func (d Dir) Open(name string) (File, error) { return d.open(name, os.O_RDWR) }

// WriteOnce is a Dir whose files are only read once they have been made, and so may be read-only.
type WriteOnce struct{ Dir }

// Open opens an existing file for reading.
func (d WriteOnce) Open(name string) (File, error) { return d.open(name, os.O_RDONLY) }

// Remove implements FS.
func (d Dir) Remove(name string) error { return os.Remove(d.path(name)) }

// Rename implements FS.
func (d Dir) Rename(from, to string) error { return os.Rename(d.path(from), d.path(to)) }

// MkdirAll implements FS. The root and the folders above it are made too.
func (d Dir) MkdirAll(dir string) error {
	return makeFolders(d.path(dir), func(parent string) error { return Dir(parent).SyncDir(".") })
}

// makeFolders syncs the parent of each folder that it makes. Syncing a folder does not save its own name.
func makeFolders(path string, sync func(parent string) error) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return os.MkdirAll(path, 0o700) // says what is in the way, if anything
	}
	if err := makeFolders(parent, sync); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return sync(parent)
}

// List implements FS.
func (d Dir) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(d.path(dir))
	// Some file servers show a folder such as .snapshot inside every folder.
	entries = slices.DeleteFunc(entries, func(e os.DirEntry) bool { return e.IsDir() && strings.HasPrefix(e.Name(), ".") })
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names, err
}

// SyncDir implements FS.
func (d Dir) SyncDir(dir string) error {
	f, err := os.Open(d.path(dir))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Free implements FS.
func (d Dir) Free() (uint64, error) {
	var st unix.Statfs_t
	err := unix.Statfs(string(d), &st)
	return usableBytes(&st), err
}

// usableBytes counts each of a file system's last inodes as 1 MiB at most, so that a node's reserve of bytes keeps some of them too.
func usableBytes(st *unix.Statfs_t) uint64 {
	const fewInodes = 256
	if st.Ffree < min(fewInodes, st.Files/2) {
		return min(freeBytes(st), st.Ffree<<20)
	}
	return freeBytes(st)
}

type osFile struct {
	*os.File
	bypass *cacheBypass
}

func (f osFile) ReadAt(p []byte, offset int64) (int, error) {
	return f.bypass.read(f.File.ReadAt, f.readDirect, p, offset)
}

func (f osFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	return n, quotaIsFull(err)
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) statLinks() (int, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return int(info.Sys().(*syscall.Stat_t).Nlink), nil
}
