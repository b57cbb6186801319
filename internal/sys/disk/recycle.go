package disk

import (
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/sys/priority"
)

const (
	// SpareDir holds the files that a Recycler keeps. Nothing in it has any meaning.
	SpareDir = "spare"

	// Only files of these sizes are worth keeping, and only so many of them from each folder.
	minSpare, maxSpare = 1 << 20, 512 << 20
	maxSpareBytes      = 1 << 30
	// With less room than this on the disk, spares are given up.
	roomForSpares = 4 << 30
	// Blocks are freed this many bytes at a time. A disk that is told of freed blocks does nothing else meanwhile.
	freeStep = 2 << 20
)

// Recycler is an FS that writes new files over the blocks of removed ones, in the folders given.
// Freeing blocks and taking fresh ones makes the disk stall the log's syncs for 10 ms at a time,
// and overwriting does not. A file that has another hard link is only ever unlinked.
//
// It is for files that are written once from their start, under a temporary name, and closed before they are
// renamed. A created file has its true size on the disk only after Close.
type Recycler struct {
	FS

	mu     sync.Mutex
	pools  map[string]*pool // by folder
	opened map[string]*usage
	// stale are the names of former spares that may still hold old bytes. Such a file never becomes a spare again.
	stale map[string]bool
	count int
}

type pool struct {
	ready []spare // oldest first
	bytes int64   // including those that are still open
}

type spare struct {
	name string
	size int64
}

// usage counts the open handles of a file. When the last is closed, a removed one becomes a spare or is freed.
type usage struct {
	name    string
	handles int
	removed bool
	keptIn  *pool // or nil
	size    int64
}

// Recycle returns a Recycler for these folders of fs. It removes the spares of an earlier run.
func Recycle(fs FS, dirs ...string) (*Recycler, error) {
	r := &Recycler{FS: fs, pools: map[string]*pool{}, opened: map[string]*usage{}, stale: map[string]bool{}}
	for _, dir := range dirs {
		r.pools[dir] = new(pool)
	}
	if err := fs.MkdirAll(SpareDir); err != nil {
		return nil, err
	}
	return r, RemoveAll(fs, SpareDir, isNumber)
}

// Create implements FS.
func (r *Recycler) Create(name string) (File, error) {
	p := r.pools[path.Dir(name)]
	if p == nil {
		return r.FS.Create(name)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(p.ready) == 0 {
		return r.track(name, r.fresh)
	}
	s := p.ready[0]
	p.ready, p.bytes = slices.Delete(p.ready, 0, 1), p.bytes-s.size
	if err := r.rename(s.name, name); err != nil {
		return r.track(name, r.fresh)
	}
	r.stale[name] = true
	return r.track(name, r.reuse)
}

// fresh makes a new file. It needs r.mu.
func (r *Recycler) fresh(name string) (File, error) {
	f, err := r.FS.Create(name)
	if err == nil {
		delete(r.stale, name)
	}
	return f, err
}

// reuse opens a spare to be written over. One that has gained a link gives way to a new file.
func (r *Recycler) reuse(name string) (File, error) {
	f, err := r.FS.Open(name)
	if err != nil {
		return nil, err
	}
	if !Shared(f) {
		return &reused{File: f, cleaned: func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			delete(r.stale, name)
		}}, nil
	}
	if err := f.Close(); err != nil {
		return nil, err
	}
	return r.fresh(name)
}

// Open implements FS.
func (r *Recycler) Open(name string) (File, error) {
	if r.pools[path.Dir(name)] == nil {
		return r.FS.Open(name)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.track(name, r.FS.Open)
}

func (r *Recycler) track(name string, open func(string) (File, error)) (File, error) {
	f, err := open(name)
	if err != nil {
		return nil, err
	}
	u := r.opened[name]
	if u == nil {
		u = &usage{name: name}
		r.opened[name] = u
	}
	u.handles++
	t := &tracked{File: f}
	t.release = sync.OnceFunc(func() {
		if r.release(u) {
			r.free(u.name, t.remover)
		}
	})
	return t, nil
}

// release reports whether the file is now to be freed.
func (r *Recycler) release(u *usage) (free bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if u.handles--; u.handles > 0 {
		return false
	}
	if r.opened[u.name] == u {
		delete(r.opened, u.name)
	}
	if p := u.keptIn; p != nil {
		p.ready = append(p.ready, spare{u.name, u.size})
	}
	return u.removed && u.keptIn == nil
}

// free removes a file that was set aside. If that fails, the next start does it. A reader that was the last to close it takes no rests.
func (r *Recycler) free(name string, rest bool) {
	if f, err := r.FS.Open(name); err == nil {
		discard(f, priority.NewPacer(func() bool { return !rest }))
	}
	_ = r.FS.Remove(name)
}

// Discard closes a file that is about to be removed. It first frees its blocks in steps, unless they have another name.
func Discard(f File) { discard(f, priority.NewPacer(func() bool { return true })) }

func discard(f File, p *priority.Pacer) {
	if !Shared(f) {
		_ = shrink(f, 0, p)
	}
	_ = f.Close() // nothing in it is needed
}

// shrink cuts a file down to a size, in steps.
func shrink(f File, size int64, p *priority.Pacer) error {
	at, err := f.Size()
	for err == nil && at > size {
		at = max(at-freeStep, size)
		p.UseDisk(func() { err = f.Truncate(at) })
	}
	return err
}

// Rename implements FS.
func (r *Recycler) Rename(from, to string) error {
	if r.pools[path.Dir(from)] == nil && r.pools[path.Dir(to)] == nil {
		return r.FS.Rename(from, to)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.rename(from, to)
}

func (r *Recycler) rename(from, to string) error {
	if err := r.FS.Rename(from, to); err != nil {
		return err
	}
	delete(r.opened, to)
	if u := r.opened[from]; u != nil {
		delete(r.opened, from)
		u.name, r.opened[to] = to, u
	}
	return nil
}

// Remove implements FS.
func (r *Recycler) Remove(name string) error {
	if p := r.pools[path.Dir(name)]; p != nil {
		if moved, err := r.setAside(name, p); moved {
			return err
		}
	}
	// Open handles stay counted, since this may fail. At worst they delay the reuse of a later file of that name.
	return r.FS.Remove(name)
}

// setAside moves a file to the spares' folder, unless it is small or room is short. A shared one
// keeps a name there while it is read, or the server that has the other link would take it for its own.
func (r *Recycler) setAside(name string, p *pool) (moved bool, _ error) {
	f, err := r.Open(name)
	if err != nil {
		return false, nil
	}
	defer f.Close()
	f.(*tracked).remover = true
	size, err := f.Size()
	shared := Shared(f)
	if free, _ := r.Free(); err != nil || size < minSpare || free < roomForSpares && !shared {
		return false, nil
	}
	r.mu.Lock()
	r.count++
	u := r.opened[name]
	moved = u != nil && !r.stale[name] && r.rename(name, path.Join(SpareDir, fmt.Sprint(r.count))) == nil
	r.mu.Unlock()
	if !moved {
		return false, nil
	}
	// The old name must be gone for good before other bytes can appear under it.
	if err := r.SyncDir(path.Dir(name)); err != nil {
		return true, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	u.removed, u.size = true, size
	if !shared && size <= maxSpare && p.bytes+size <= maxSpareBytes {
		u.keptIn, p.bytes = p, p.bytes+size
	}
	return true, nil
}

// Free implements FS. It gives up the spares when room is short.
func (r *Recycler) Free() (uint64, error) {
	if free, err := r.FS.Free(); err != nil || free >= roomForSpares {
		return free, err
	}
	var drop []spare
	r.mu.Lock()
	for _, p := range r.pools {
		for _, s := range p.ready {
			drop, p.bytes = append(drop, s), p.bytes-s.size
		}
		p.ready = nil
	}
	r.mu.Unlock()
	for _, s := range drop {
		_ = r.FS.Remove(s.name) // or else the next start does
	}
	return r.FS.Free()
}

type tracked struct {
	File
	release func()
	// remover says that this is the handle of the call that removes the file.
	remover bool
}

func (f *tracked) Close() error {
	defer f.release()
	return f.File.Close()
}

// reused is a spare being written over. It hides the old bytes beyond what has been written.
type reused struct {
	File
	cleaned func() // called once the old bytes are gone for good
	// failed says that a write or a sync has failed. Old bytes may then be left, in a block that can never be written.
	failed atomic.Bool

	mu   sync.Mutex
	size int64
}

func (f *reused) Size() (int64, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.size, nil
}

func (f *reused) ReadAt(p []byte, offset int64) (int, error) {
	size, _ := f.Size()
	return io.NewSectionReader(f.File, 0, size).ReadAt(p, offset)
}

func (f *reused) WriteAt(p []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if offset > f.size { // a hole must read as zeros
		if err := f.File.Truncate(f.size); err != nil {
			return 0, err
		}
	}
	n, err := f.File.WriteAt(p, offset)
	f.size = max(f.size, offset+int64(n))
	return n, f.note(err)
}

func (f *reused) Sync() error { return f.note(f.File.Sync()) }

func (f *reused) note(err error) error {
	if err != nil {
		f.failed.Store(true)
	}
	return err
}

func (f *reused) Truncate(size int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := errors.Join(f.File.Truncate(min(size, f.size)), f.File.Truncate(size)); err != nil {
		return err
	}
	f.size = size
	return nil
}

func (f *reused) Close() error {
	size, _ := f.Size()
	err := errors.Join(shrink(f.File, size, priority.NewPacer(nil)), f.Sync(), f.File.Close())
	if err == nil && !f.failed.Load() {
		f.cleaned()
	}
	return err
}
