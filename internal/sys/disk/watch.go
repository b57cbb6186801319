package disk

import (
	"slices"
	"sync/atomic"
)

// Watch is a file system that can tell whether it hangs. It counts its owner's looks and reads no clock,
// so a call costs it two additions, and a pause of the process counts for one look.
type Watch struct {
	fs FS
	// recent counts the calls that have begun since the last look, and not ended.
	recent  atomic.Pointer[openCalls]
	earlier []*openCalls // oldest first
}

type openCalls struct {
	count atomic.Int64
	looks int
}

// NewWatch watches the calls that go through it.
func NewWatch(fs FS) *Watch {
	w := &Watch{fs: fs}
	w.recent.Store(new(openCalls))
	return w
}

// Look returns how many looks the oldest open call has outlasted, this one included. Only one goroutine may call it.
func (w *Watch) Look() (looks int) {
	// A call may yet be counted in the latest, so that stays for one more look even if it is empty.
	w.earlier = append(slices.DeleteFunc(w.earlier, func(c *openCalls) bool { return c.count.Load() == 0 }), w.recent.Swap(new(openCalls)))
	for _, c := range w.earlier {
		if c.looks++; c.count.Load() > 0 {
			looks = max(looks, c.looks)
		}
	}
	return looks
}

func (w *Watch) begin() *openCalls {
	c := w.recent.Load()
	c.count.Add(1)
	return c
}

func (c *openCalls) end() { c.count.Add(-1) }

func (w *Watch) file(f File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{f, w}, nil
}

// Create implements FS.
func (w *Watch) Create(name string) (File, error) {
	defer w.begin().end()
	return w.file(w.fs.Create(name))
}

// Open implements FS.
func (w *Watch) Open(name string) (File, error) {
	defer w.begin().end()
	return w.file(w.fs.Open(name))
}

// Remove implements FS.
func (w *Watch) Remove(name string) error {
	defer w.begin().end()
	return w.fs.Remove(name)
}

// Rename implements FS.
func (w *Watch) Rename(from, to string) error {
	defer w.begin().end()
	return w.fs.Rename(from, to)
}

// MkdirAll implements FS.
func (w *Watch) MkdirAll(dir string) error {
	defer w.begin().end()
	return w.fs.MkdirAll(dir)
}

// List implements FS.
func (w *Watch) List(dir string) ([]string, error) {
	defer w.begin().end()
	return w.fs.List(dir)
}

// SyncDir implements FS.
func (w *Watch) SyncDir(dir string) error {
	defer w.begin().end()
	return w.fs.SyncDir(dir)
}

// Free implements FS.
func (w *Watch) Free() (uint64, error) {
	defer w.begin().end()
	return w.fs.Free()
}

type watchedFile struct {
	File
	w *Watch
}

func (f watchedFile) ReadAt(b []byte, offset int64) (int, error) {
	defer f.w.begin().end()
	return f.File.ReadAt(b, offset)
}

func (f watchedFile) WriteAt(b []byte, offset int64) (int, error) {
	defer f.w.begin().end()
	return f.File.WriteAt(b, offset)
}

func (f watchedFile) Size() (int64, error) {
	defer f.w.begin().end()
	return f.File.Size()
}

func (f watchedFile) Truncate(size int64) error {
	defer f.w.begin().end()
	return f.File.Truncate(size)
}

func (f watchedFile) Punch(offset, length int64) error {
	defer f.w.begin().end()
	return f.File.Punch(offset, length)
}

func (f watchedFile) Sync() error {
	defer f.w.begin().end()
	return f.File.Sync()
}

func (f watchedFile) WriteBack(offset, length int64) error {
	defer f.w.begin().end()
	return f.File.WriteBack(offset, length)
}
