package catalog

import (
	"errors"
	"fmt"
	"io"
	"path"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// MaxOpen bounds the runs that stay open between uses, and so the memory of their indexes' tops.
const MaxOpen = 768

// Handle is an open run. It stays readable after the run has been replaced.
type Handle struct {
	*run.Reader
	// File reads the whole run, or the index of an archived one. That is the local file, unless the index is InObject.
	File *io.SectionReader

	file io.Closer
	refs atomic.Int32
}

// Release gives up one hold on the handle.
func (h *Handle) Release() {
	if h.refs.Add(-1) == 0 {
		_ = h.file.Close() // it was only read
	}
}

// Hold opens a run. The caller releases it. Every failure is a *run.Error.
func (c *Catalog) Hold(r Run) (*Handle, error) { return c.HoldWith(r, c.object(r.Info)) }

// HoldWith is Hold for a caller that has its own way to the run's object. It is used only during the call, and only if the node has no
// index of the run. If it is nil, that gives ErrNoIndex.
func (c *Catalog) HoldWith(r Run, object io.ReaderAt) (*Handle, error) {
	h, epoch := c.open.get(r)
	if h != nil {
		return h, nil
	}
	h, err := c.openFile(r, path.Join(Dir, r.File()), nil)
	if object != nil && errors.Is(err, ErrNoIndex) {
		h, err = c.openObject(r, object)
	}
	if err == nil && c.Has(r) {
		c.open.put(r, h, epoch)
	}
	return h, err
}

// OpenUnchecked opens the file of a run that may be too damaged to hold.
func (c *Catalog) OpenUnchecked(r Run) (_ *io.SectionReader, release func(), _ error) {
	return c.openIn(Dir, r)
}

// OpenAbandoned does the same in AbandonedDir. What the disk fails to read comes as zeros.
func (c *Catalog) OpenAbandoned(r Run) (_ *io.SectionReader, release func(), _ error) {
	file, release, err := c.openIn(AbandonedDir, r)
	if err != nil {
		return nil, nil, err
	}
	return disk.ZerosForUnread(file), release, nil
}

func (c *Catalog) openIn(dir string, r Run) (_ *io.SectionReader, release func(), _ error) {
	f, err := c.fs.Open(path.Join(dir, r.File()))
	if err != nil {
		return nil, nil, err
	}
	release = func() { _ = f.Close() } // it was only read
	size, err := f.Size()
	if err != nil {
		release()
		return nil, nil, err
	}
	return io.NewSectionReader(f, 0, min(size, r.Bytes)), release, nil
}

// LacksSubject is run.LacksSubject. It keeps nothing open. The object is read only if the node has no index of the run.
func (c *Catalog) LacksSubject(r Run, subject string, trims bool, object io.ReaderAt) (_ run.Header, lacks bool, _ error) {
	file, release, err := c.OpenUnchecked(r)
	if err != nil {
		return run.Header{}, false, err
	}
	defer release()
	if file.Size() == 0 && object != nil {
		return run.LacksSubject(r.Info, object, subject, trims)
	}
	return run.LacksSubject(r.Info, offsetReader{file, r.Bytes - file.Size(), nil}, subject, trims)
}

func (c *Catalog) openFile(r Run, name string, pace func(int)) (_ *Handle, err error) {
	f, err := c.fs.Open(name)
	if err != nil {
		return nil, &run.Error{Run: r.Info, Err: err}
	}
	defer func() {
		if err != nil {
			_ = f.Close()
		}
	}()
	size, err := f.Size()
	if err == nil && (size > r.Bytes || size < r.Bytes && !r.Archived) {
		err = fmt.Errorf("%w: its file has %d bytes", run.ErrDamaged, size)
	} else if err == nil && size == 0 && r.Events > 0 {
		err = ErrNoIndex
	}
	if err != nil {
		return nil, &run.Error{Run: r.Info, Err: err}
	}
	h := &Handle{File: io.NewSectionReader(offsetReader{f, 0, pace}, 0, size), file: f}
	h.refs.Store(1)
	if h.Reader, err = run.Open(r.Info, offsetReader{f, r.Bytes - size, pace}); err != nil {
		return nil, err
	}
	return h, nil
}

// offsetReader reads a file that holds a run's bytes from start on.
type offsetReader struct {
	file  io.ReaderAt
	start int64
	pace  func(int)
}

func (w offsetReader) ReadAt(b []byte, offset int64) (int, error) {
	if offset < w.start {
		return 0, io.EOF
	}
	if w.pace != nil {
		w.pace(len(b))
	}
	return w.file.ReadAt(b, offset-w.start)
}

// handles are the runs used last.
type handles struct {
	mu  sync.Mutex
	lru *simplelru.LRU[Run, *Handle]
	// epoch counts the files replaced. One that was opened before a replacement is not kept, or a
	// damaged file could outlive its repair.
	epoch uint64
	// changing is the run whose name is passing to another file.
	changing Run
	closed   bool
	// objects is what ReadObjectsWith was last given.
	objects atomic.Pointer[func(run.Info) io.ReaderAt]
	// lost has a key for each run that NoteLost was given.
	lost sync.Map
}

func newHandles() handles {
	lru, _ := simplelru.NewLRU(MaxOpen, func(_ Run, h *Handle) { h.Release() }) // fails only for a size below 1
	return handles{lru: lru}
}

func (s *handles) get(r Run) (_ *Handle, epoch uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h, ok := s.lru.Get(r)
	if ok {
		h.refs.Add(1)
	}
	return h, s.epoch
}

func (s *handles) put(r Run, h *Handle, epoch uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed && epoch == s.epoch && r != s.changing && !s.lru.Contains(r) {
		h.refs.Add(1)
		s.lru.Add(r, h)
	}
}

func (s *handles) forget(r Run) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.epoch++
	s.lru.Remove(r)
}

// change calls rename, which gives a run's name to a new file. Whoever holds the run after that gets the new one.
// It has one caller at a time.
func (s *handles) change(r Run, rename func() error) error {
	s.setChanging(r)
	defer s.setChanging(Run{})
	return rename()
}

func (s *handles) setChanging(r Run) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.epoch++
	s.changing = r
	s.lru.Remove(r)
}

func (s *handles) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	s.lru.Purge()
}
