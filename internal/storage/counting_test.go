package storage

import (
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// readsFS counts the bytes that are read from the files that it opens.
type readsFS struct {
	disk.FS
	read atomic.Int64
}

type readsFile struct {
	disk.File
	read *atomic.Int64
}

func (c *readsFS) Open(name string) (disk.File, error) {
	f, err := c.FS.Open(name)
	return readsFile{f, &c.read}, err
}

func (f readsFile) ReadAt(b []byte, offset int64) (int, error) {
	f.read.Add(int64(len(b)))
	return f.File.ReadAt(b, offset)
}

// during returns how much some work reads.
func (c *readsFS) during(work func()) int64 {
	before := c.read.Load()
	work()
	return c.read.Load() - before
}
