package disk

import (
	"io"
	"io/fs"
	"maps"
	"slices"
	"syscall"
)

type sector = [SectorSize]byte

// inode is a file of a Mem: what a process reads, and how the disk differs from that.
type inode struct {
	data       []byte
	syncedSize int
	// Both map a sector's number to what the disk holds. Sectors from syncedSize on hold zeros
	// and are left out of dirty.
	dirty   map[int]sector // written since the last sync
	dropped map[int]sector // given up by a failed sync
}

func (f *inode) clone() *inode {
	return &inode{slices.Clone(f.data), f.syncedSize, maps.Clone(f.dirty), maps.Clone(f.dropped)}
}

// touch is called before the bytes in [from, to) change.
func (f *inode) touch(from, to int) {
	for i := from / SectorSize; i*SectorSize < min(to, f.syncedSize); i++ {
		if _, ok := f.dirty[i]; ok {
			continue
		}
		old, ok := f.dropped[i]
		if !ok && i*SectorSize < len(f.data) {
			copy(old[:], f.data[i*SectorSize:])
		}
		if f.dirty == nil {
			f.dirty = map[int]sector{}
		}
		f.dirty[i] = old
		delete(f.dropped, i)
	}
}

func (f *inode) resize(size int) {
	f.data = append(f.data, make([]byte, max(0, size-len(f.data)))...)[:size]
}

// syncPart ends the wait of every unsynced sector: it reaches the disk or is dropped.
func (f *inode) syncPart(keep func() bool) {
	if f.dropped == nil {
		f.dropped = map[int]sector{}
	}
	for _, i := range slices.Sorted(maps.Keys(f.dirty)) {
		if !keep() {
			f.dropped[i] = f.dirty[i]
		}
	}
	for i := (f.syncedSize + SectorSize - 1) / SectorSize; i*SectorSize < len(f.data); i++ {
		if !keep() {
			f.dropped[i] = sector{}
		}
	}
	clear(f.dirty)
}

func (f *inode) crash(keep func() bool) {
	f.syncPart(keep)
	if !keep() {
		f.resize(f.syncedSize)
	}
	for i, old := range f.dropped {
		if i*SectorSize < len(f.data) {
			copy(f.data[i*SectorSize:], old[:])
		}
	}
	f.syncedSize, f.dropped = len(f.data), nil
}

type memFile struct {
	disk    *Mem
	inode   *inode
	process int
	closed  bool
}

// use runs op under the disk's lock, if the handle still works.
func (h *memFile) use(changes bool, op func(*inode) error) error {
	h.disk.mu.Lock()
	defer h.disk.mu.Unlock()
	switch {
	case h.process != h.disk.process:
		return ErrStopped
	case h.closed:
		return fs.ErrClosed
	case changes:
		if err := h.disk.spend(); err != nil {
			return err
		}
	}
	return op(h.inode)
}

func (h *memFile) ReadAt(p []byte, offset int64) (n int, err error) {
	err = h.use(false, func(f *inode) error {
		if offset < 0 {
			return fs.ErrInvalid
		}
		if n = copy(p, f.data[min(int(offset), len(f.data)):]); n < len(p) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (h *memFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = h.use(true, func(f *inode) (err error) {
		from, to := int(offset), int(offset)+len(p)
		if h.disk.full && to > len(f.data) {
			to, err = len(f.data), errFull
		}
		if from < to {
			f.touch(from, to)
			f.resize(max(to, len(f.data)))
			n = copy(f.data[from:to], p)
		}
		return err
	})
	return n, err
}

// WriteBack changes nothing that a crash could tell.
func (*memFile) WriteBack(_, _ int64) error { return nil }

func (h *memFile) Truncate(size int64) error {
	return h.use(true, func(f *inode) error {
		f.touch(int(size), len(f.data))
		f.resize(int(size))
		return nil
	})
}

func (h *memFile) Punch(offset, length int64) error {
	return h.use(true, func(f *inode) error {
		if from, to := int(offset), min(int(offset+length), len(f.data)); from < to {
			f.touch(from, to)
			clear(f.data[from:to])
		}
		return nil
	})
}

func (h *memFile) Sync() error {
	return h.use(true, func(f *inode) (err error) {
		if h.disk.failSync {
			f.syncPart(h.disk.coin())
			h.disk.failSync, err = false, &fs.PathError{Op: "sync", Path: "memory", Err: syscall.EIO}
		}
		clear(f.dirty)
		f.syncedSize = len(f.data)
		return err
	})
}

func (h *memFile) Size() (size int64, err error) {
	err = h.use(false, func(f *inode) error {
		size = int64(len(f.data))
		return nil
	})
	return size, err
}

// Links is at most 1, since a Mem has no hard links.
func (h *memFile) Links() (links int, err error) {
	err = h.use(false, func(f *inode) error {
		for _, named := range h.disk.names {
			if named == f {
				links = 1
			}
		}
		return nil
	})
	return links, err
}

func (h *memFile) Close() error {
	return h.use(false, func(*inode) error {
		h.closed = true
		return nil
	})
}
