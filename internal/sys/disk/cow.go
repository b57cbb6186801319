package disk

import (
	"errors"
	"fmt"
	"io"
	"path"
	"sync"
	"sync/atomic"
)

// Shared reports whether a file has another hard link, or may have. Its blocks are then not ours to reuse.
func Shared(f File) bool {
	links, err := f.Links()
	return err != nil || links > 1
}

// CopyOnWrite returns an FS that never changes a file that has another hard link, such as `cp -al`
// makes. Before a write or a truncation, it puts a copy in that file's place. Other handles of the
// file keep the old content. A crash may leave a file whose name ends in .tmp.
func CopyOnWrite(fs FS) FS { return &cowFS{FS: fs, names: map[*cowFile]string{}} }

type cowFS struct {
	FS
	copies atomic.Uint64

	// naming is held for writing while a copy takes a file's place, and for reading by all else that uses names.
	naming sync.RWMutex
	mu     sync.Mutex
	names  map[*cowFile]string // of the open files that still have one
}

func (c *cowFS) Create(name string) (File, error) {
	c.naming.RLock()
	defer c.naming.RUnlock()
	f, err := c.FS.Create(name)
	if err != nil {
		return nil, err
	}
	c.moved(name, "")
	return c.track(name, f), nil
}

func (c *cowFS) Open(name string) (File, error) {
	c.naming.RLock()
	defer c.naming.RUnlock()
	f, err := c.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return c.track(name, f), nil
}

func (c *cowFS) Remove(name string) error {
	c.naming.RLock()
	defer c.naming.RUnlock()
	err := c.FS.Remove(name)
	if err == nil {
		c.moved(name, "")
	}
	return err
}

func (c *cowFS) Rename(from, to string) error {
	c.naming.RLock()
	defer c.naming.RUnlock()
	err := c.FS.Rename(from, to)
	if err == nil {
		c.moved(from, to)
	}
	return err
}

func (c *cowFS) track(name string, file File) File {
	f := &cowFile{fs: c, dir: path.Dir(name), file: file}
	c.setName(f, name)
	return f
}

// nameOf returns "" for a file that was removed or replaced.
func (c *cowFS) nameOf(f *cowFile) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.names[f]
}

func (c *cowFS) setName(f *cowFile, name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.names[f] = name; name == "" {
		delete(c.names, f)
	}
}

// moved records a rename, or with no new name a removal.
func (c *cowFS) moved(from, to string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for f, name := range c.names {
		switch {
		case name == from && to != "":
			c.names[f] = to
		case name == from, name == to:
			delete(c.names, f)
		}
	}
}

// replace gives f's name to the file tmp, and returns that name. If f has none, tmp loses its own.
func (c *cowFS) replace(f *cowFile, tmp string) (string, error) {
	c.naming.Lock()
	defer c.naming.Unlock()
	name := c.nameOf(f)
	if name == "" {
		return "", c.FS.Remove(tmp)
	}
	if err := c.FS.Rename(tmp, name); err != nil {
		return "", err
	}
	c.moved(name, "")
	c.setName(f, name)
	return name, nil
}

type cowFile struct {
	fs  *cowFS
	dir string // where a copy is made

	changing sync.Mutex // held over a write or a truncation; readers do not wait for a copy
	private  bool       // it is a copy that has no name, so nobody can link it
	failed   error      // the copy's name may not be durable

	mu   sync.RWMutex // changing file takes both locks
	file File
}

func (f *cowFile) WriteAt(p []byte, offset int64) (int, error) {
	f.changing.Lock()
	defer f.changing.Unlock()
	if err := f.unshare(); err != nil {
		return 0, err
	}
	return f.file.WriteAt(p, offset)
}

func (f *cowFile) Truncate(size int64) error {
	f.changing.Lock()
	defer f.changing.Unlock()
	if err := f.unshare(); err != nil {
		return err
	}
	return f.file.Truncate(size)
}

// Punch refuses a file that has another name, since a copy would only take more space.
func (f *cowFile) Punch(offset, length int64) error {
	f.changing.Lock()
	defer f.changing.Unlock()
	if Shared(f.file) || f.fs.nameOf(f) == "" {
		return fmt.Errorf("the file may have another hard link: %w", errors.ErrUnsupported)
	}
	return f.file.Punch(offset, length)
}

// unshare switches to a copy if the file has a name other than ours. If there is no room for the copy, nothing has changed.
func (f *cowFile) unshare() error {
	if f.failed != nil || f.private {
		return f.failed
	}
	links, err := f.file.Links()
	if err != nil || links == 0 || links == 1 && f.fs.nameOf(f) != "" {
		return err
	}
	tmp := path.Join(f.dir, fmt.Sprintf("copy-%d.tmp", f.fs.copies.Add(1)))
	own, err := f.fs.FS.Create(tmp)
	if err != nil {
		return fmt.Errorf("copying a file that has another hard link: %w", err)
	}
	var name string
	if err = copyFile(own, f.file); err == nil {
		name, err = f.fs.replace(f, tmp)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("copying a file that has another hard link: %w", err), own.Close(), f.fs.FS.Remove(tmp))
	}
	f.mu.Lock()
	shared := f.file
	f.file = own
	f.mu.Unlock()
	_ = shared.Close() // all that it held is synced in the copy
	if f.private = name == ""; f.private {
		return nil
	}
	if err := f.fs.SyncDir(path.Dir(name)); err != nil {
		f.failed = fmt.Errorf("replacing %s, which has another hard link: %v", name, err) //nolint:errorlint // must not pass for a full disk, which is retried
	}
	return f.failed
}

func copyFile(to, from File) error {
	size, err := from.Size()
	if err != nil {
		return err
	}
	if _, err := io.CopyBuffer(&Writer{File: to}, io.NewSectionReader(from, 0, size), make([]byte, writeBackEvery)); err != nil {
		return err
	}
	return to.Sync()
}

func (f *cowFile) ReadAt(p []byte, offset int64) (int, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.file.ReadAt(p, offset)
}

func (f *cowFile) Size() (int64, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.file.Size()
}

func (f *cowFile) Links() (int, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.file.Links()
}

func (f *cowFile) Sync() error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.file.Sync()
}

func (f *cowFile) WriteBack(offset, length int64) error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.file.WriteBack(offset, length)
}

func (f *cowFile) Close() error {
	f.changing.Lock()
	defer f.changing.Unlock()
	f.fs.setName(f, "")
	return f.file.Close()
}
