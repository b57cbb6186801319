package wal

import (
	"errors"
	"path"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

// smallDisk has room for only so many bytes of the log.
type smallDisk struct {
	disk.FS
	room int64
}

type smallFile struct {
	disk.File
	of smallDisk
}

func (d smallDisk) Create(name string) (disk.File, error) { return d.wrap(name, d.FS.Create) }
func (d smallDisk) Open(name string) (disk.File, error)   { return d.wrap(name, d.FS.Open) }

func (d smallDisk) wrap(name string, open func(string) (disk.File, error)) (disk.File, error) {
	file, err := open(name)
	if err == nil && path.Dir(name) == logDir {
		file = smallFile{file, d}
	}
	return file, err
}

func (f smallFile) WriteAt(b []byte, offset int64) (int, error) {
	room := f.of.room
	names, _ := f.of.List(logDir)
	for _, name := range names {
		if file, err := f.of.FS.Open(path.Join(logDir, name)); err == nil {
			size, _ := file.Size()
			room, _ = room-size, file.Close()
		}
	}
	size, _ := f.Size()
	if fits := max(size+room-offset, 0); fits < int64(len(b)) {
		n, _ := f.File.WriteAt(b[:fits], offset)
		return n, syscall.ENOSPC
	}
	return f.File.WriteAt(b, offset)
}

func TestALogWhoseOnlySegmentFillsTheDiskGoesOnOnceThatIsCompacted(t *testing.T) {
	mem, opts := newDisk(1), Options{MinSegment: 64 << 10, MaxSegment: 64 << 10}
	l := open(t, smallDisk{mem, 32 << 10}, opts)
	check(t, l.ReleaseSpace())
	want := entries(1, 200, 1)
	for i := range want {
		err := l.Save(State{Term: 1}, want[i:i+1])
		if errors.Is(err, syscall.ENOSPC) {
			check(t, saveSnapshot(l, uint64(i), 1))
			l.Compact(uint64(i))
		}
		for tries := 0; errors.Is(err, syscall.ENOSPC) && tries < 3; tries++ {
			check(t, l.ReleaseSpace())
			err = l.Save(State{Term: 1}, want[i:i+1])
		}
		check(t, err)
	}
	first := l.First()
	mem.Crash()
	wantLog(t, open(t, mem, opts), want[first-1:])
}

// noInodes makes no more files once it is told so.
type noInodes struct {
	disk.FS
	taken bool
}

func (d *noInodes) Create(name string) (disk.File, error) {
	if d.taken {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name)
}

func TestTheLogGoesOnInItsLastSegmentWhileItCanMakeNoOther(t *testing.T) {
	mem := newDisk(1)
	fs, want := &noInodes{FS: mem}, entries(1, 300, 1)
	l := open(t, fs, tiny)
	for i := range want {
		fs.taken = i > 0 && i < 200
		check(t, l.Save(State{Term: 1}, want[i:i+1]))
		if i%100 == 99 {
			mem.Crash()
			l = open(t, fs, tiny)
			wantLog(t, l, want[:i+1])
		}
	}
}

// forgetfulFile takes every write, and keeps none.
type forgetfulFile struct{ disk.File }

func (forgetfulFile) WriteAt(b []byte, _ int64) (int, error) { return len(b), nil }

func TestKnownBugTheLogStopsAfterAGibibyteWithNoInodes(t *testing.T) {
	fs := &noInodes{FS: newDisk(1)}
	l := open(t, fs, tiny)
	check(t, l.Save(State{Term: 1}, nil))
	fs.taken, l.active.file = true, forgetfulFile{l.active.file}
	e, err := Entry{Term: 1, Data: make([]byte, 1<<20)}, error(nil)
	for err == nil && e.Index < 1100 {
		e.Index++
		err = l.Save(State{Term: 1}, []Entry{e})
	}
	if e.Index < 900 {
		t.Fatalf("it stopped after %d MiB: %v", e.Index, err)
	}
	knownbug.Expect(t, errors.Is(err, syscall.ENOSPC), "the log stops for lack of an inode")
}
