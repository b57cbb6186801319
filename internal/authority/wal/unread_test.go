package wal

import (
	"errors"
	"path"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// failingFS fails to read the sectors in [from, to) of one file.
type failingFS struct {
	disk.FS
	name     string
	from, to uint32
}

type failingFile struct {
	disk.File
	fs   *failingFS
	name string
}

func (f *failingFS) Open(name string) (disk.File, error) {
	file, err := f.FS.Open(name)
	return failingFile{file, f, name}, err
}

func (f failingFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.name == f.fs.name && offset < sectorOffset(f.fs.to) && offset+int64(len(p)) > sectorOffset(f.fs.from) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

// eachFailure fails each sector of a log in turn, and then each file from each sector on.
func eachFailure(t *testing.T, original *disk.Mem, test func(*disk.Mem, *failingFS)) {
	for _, name := range original.Files() {
		data, err := disk.ReadFile(original, name)
		check(t, err)
		for from := uint32(0); path.Dir(name) == logDir && sectorOffset(from) < int64(len(data)); from++ {
			for _, to := range []uint32{from + 1, maxSectors} {
				mem := original.Clone()
				if test(mem, &failingFS{mem, name, from, to}); t.Failed() {
					t.Fatalf("sectors %d to %d of %s were unreadable", from, to, name)
				}
			}
		}
	}
}

func TestAFailedReadAtAStartCostsALoneLogNothing(t *testing.T) {
	original := newDisk(1)
	l := open(t, original, tiny)
	want := append(fill(t, l, 12), Entry{Index: 13, Term: 99, Data: make([]byte, 2000)})
	check(t, errors.Join(l.Save(State{}, want[12:]), l.WriteReceipt()))
	eachFailure(t, original, func(mem *disk.Mem, failing *failingFS) {
		if l, err := Open(failing, tiny); err == nil {
			wantLog(t, l, want)
		} else if !errors.Is(err, errUnreadable) {
			t.Error(err)
		}
		l := open(t, mem, tiny)
		if wantLog(t, l, want); l.State().Lost {
			t.Error("the log says that it has lost writes")
		}
	})
}

func TestAStartWritesOverNoSectorThatItFailedToRead(t *testing.T) {
	mem := newDisk(1)
	want := []Entry{{Index: 1, Term: 1, Data: make([]byte, 2000)}}
	check(t, open(t, mem, tiny).Save(State{}, want))
	open(t, &failingFS{mem, segmentName(1), 2, 3}, tiny)
	wantLog(t, open(t, mem, tiny), want)
}

func TestWritesThatWereUnreadableDoNotOutrankLaterOnes(t *testing.T) {
	mem := newDisk(1)
	fill(t, open(t, mem, Options{}), 30)
	l := open(t, &failingFS{mem, segmentName(1), 8, 500}, Options{})
	check(t, l.Save(State{Term: 77, Vote: 2}, nil))
	if s := open(t, mem, Options{}).State(); s.Term != 77 || s.Vote != 2 {
		t.Errorf("the vote is forgotten: %+v", s)
	}
}

func TestAnEntryIsReadAgainAfterAFailedRead(t *testing.T) {
	original := newDisk(1)
	want := fill(t, open(t, original, tiny), 12)
	cures := 0
	eachFailure(t, original, func(_ *disk.Mem, failure *failingFS) {
		fs := &failingFS{FS: failure.FS}
		l := open(t, fs, tiny)
		*fs = *failure
		for _, e := range want {
			_, _ = l.Read(e.Index, nil)
		}
		if l.Reread() {
			t.Error("an entry that cannot be read counts as sound")
		}
		if fs.name = ""; l.Reread() {
			cures++
		}
		wantLog(t, l, want)
	})
	if cures == 0 {
		t.Error("no read failed")
	}
}
