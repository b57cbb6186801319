package wal

import (
	"bytes"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// zerosFS counts the bytes that are written to blanks.
type zerosFS struct {
	disk.FS
	written int
}

type zerosFile struct {
	disk.File
	fs *zerosFS
}

func (fs *zerosFS) Open(name string) (disk.File, error)   { return fs.watch(fs.FS.Open, name) }
func (fs *zerosFS) Create(name string) (disk.File, error) { return fs.watch(fs.FS.Create, name) }

func (fs *zerosFS) watch(open func(string) (disk.File, error), name string) (disk.File, error) {
	f, err := open(name)
	if err == nil && name == blankName {
		f = zerosFile{f, fs}
	}
	return f, err
}

func (f zerosFile) WriteAt(p []byte, offset int64) (int, error) {
	f.fs.written += len(p)
	return f.File.WriteAt(p, offset)
}

func TestZerosAreWrittenOnlyAheadOfSmallWrites(t *testing.T) {
	mem, options := newDisk(1), Options{MinSegment: 1 << 20, MaxSegment: 1 << 20}
	fs := &zerosFS{FS: mem}
	l := open(t, fs, options)
	var want []Entry
	zerosFor := func(writes, size int) int {
		fs.written = 0
		for range writes {
			want = append(want, Entry{Index: uint64(len(want) + 1), Term: 1, Data: bytes.Repeat([]byte{byte(len(want))}, size)})
			check(t, l.Save(State{}, want[len(want)-1:]))
			if l.NeedsMaintenance() {
				check(t, l.Maintain())
			}
		}
		return fs.written
	}
	zerosFor(50, 2*largeWrite)
	if n := zerosFor(20, 2*largeWrite); n > 0 {
		t.Errorf("%d zeros went ahead of large writes", n)
	}
	if zerosFor(300, largeWrite/8) == 0 {
		t.Error("no zeros went ahead of small writes")
	}
	mem.Crash()
	wantLog(t, open(t, mem, options), want)
}
