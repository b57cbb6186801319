package wal

import (
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// checkAndRepair checks that exactly the reported entries are unreadable and that all terms are known, and repairs.
func checkAndRepair(t *testing.T, l *Log, want []Entry) {
	t.Helper()
	reported := map[uint64]bool{}
	for _, d := range l.Damage() {
		for i := d.First; i <= d.Last; i++ {
			reported[i] = true
		}
	}
	for _, e := range want {
		if term, err := l.Term(e.Index); term != e.Term {
			t.Fatalf("entry %d has term %d, %v", e.Index, term, err)
		}
		got, err := l.Entries(e.Index, e.Index+1, 0)
		if d := new(Damage); errors.As(err, &d) != reported[e.Index] || err == nil && !reflect.DeepEqual(got[0], e) {
			t.Fatalf("entry %d, reported %v: %v", e.Index, reported[e.Index], err)
		}
	}
	check(t, l.Repair(entries(1, uint64(len(want)), 99))) // of another history
	check(t, l.Repair(want))
	wantLog(t, l, want)
}

// One flipped byte anywhere, the last write included, never shortens the log or changes the state.
func TestEverySectorDamaged(t *testing.T) {
	original := newDisk(1)
	l := open(t, original, tiny)
	want := fill(t, l, 70)
	state, free := l.State(), sectorOffset(l.tail)
	for _, name := range original.Files() {
		data, err := disk.ReadFile(original, name)
		check(t, err)
		for offset := int64(0); offset < int64(len(data)); offset += sectorSize {
			mem := original.Clone()
			check(t, mem.Corrupt(name, offset+rand.Int64N(sectorSize), 1))
			damaged := open(t, mem, tiny)
			// The sector after the last write could have been the start of one more.
			state.Lost = name == segmentName(l.active.id) && offset == free
			if damaged.State() != state {
				t.Fatalf("%s at %d: %+v", name, offset, damaged.State())
			}
			for _, d := range damaged.Damage() {
				if d.File != name || d.Offset != offset {
					t.Fatalf("%s at %d: reported as %+v", name, offset, d)
				}
			}
			checkAndRepair(t, damaged, want)
			mem.Crash()
			wantLog(t, open(t, mem, tiny), want)
		}
	}
}

func TestAMissingSegment(t *testing.T) {
	original := newDisk(1)
	l := open(t, original, tiny)
	want := fill(t, l, 100)
	for id := uint32(1); id <= l.active.id; id++ {
		mem := original.Clone()
		check(t, mem.Remove(segmentName(id)))
		damaged := open(t, mem, tiny)
		if id == l.active.id {
			wantLostForGood(t, mem, damaged)
			continue
		}
		if d := damaged.Damage(); len(d) != 1 || d[0].File != segmentName(id) || damaged.State().Lost {
			t.Fatalf("segment %d: %+v", id, d)
		}
		checkAndRepair(t, damaged, want)
	}
}

func wantLostForGood(t *testing.T, mem *disk.Mem, l *Log) {
	t.Helper()
	check(t, l.Maintain())
	mem.Crash()
	if l = open(t, mem, tiny); !l.State().Lost {
		t.Fatal("the loss is not reported")
	}
	check(t, l.Save(State{}, nil))
	mem.Crash()
	if open(t, mem, tiny).State().Lost {
		t.Fatal("the loss is still reported after it was dealt with")
	}
}

func TestTheLastWrite(t *testing.T) {
	setUp := func() (mem *disk.Mem, want []Entry, start, end int64, mark Mark) {
		mem = newDisk(1)
		l := open(t, mem, Options{})
		want, start = fill(t, l, 9), sectorOffset(l.tail)
		want = append(want, Entry{Index: 10, Term: 4, Data: []byte(strings.Repeat("x", 2000))})
		check(t, l.Save(State{Term: 4, Vote: 2, Run: 7}, want[9:]))
		return mem, want, start, sectorOffset(l.tail), l.Mark()
	}
	t.Run("with a hole is torn", func(t *testing.T) {
		mem, want, start, _, _ := setUp()
		overwrite(t, mem, segmentName(1), start+sectorSize, zeroSector[:])
		wantLog(t, open(t, mem, Options{}), want[:9])
	})
	t.Run("with a hole is damaged if the witness saw it synced", func(t *testing.T) {
		mem, want, start, _, mark := setUp()
		overwrite(t, mem, segmentName(1), start, zeroSector[:])
		l := open(t, mem, Options{Witness: mark})
		if d := l.Damage(); len(d) != 1 || d[0] != (Damage{segmentName(1), start, 10, 10, false}) || l.State().Vote != 2 {
			t.Fatalf("%+v, %+v", d, l.State())
		}
		checkAndRepair(t, l, want)
	})
	t.Run("with a hole is damaged if a torn write follows", func(t *testing.T) {
		mem, want, start, end, _ := setUp()
		check(t, open(t, mem, Options{}).Save(State{Term: 5}, nil))
		overwrite(t, mem, segmentName(1), start+sectorSize, zeroSector[:])
		overwrite(t, mem, segmentName(1), end, zeroSector[:])
		checkAndRepair(t, open(t, mem, Options{}), want)
	})
	t.Run("garbled whole is lost", func(t *testing.T) {
		mem, _, start, end, _ := setUp()
		check(t, mem.Corrupt(segmentName(1), start, int(end-start)))
		wantLostForGood(t, mem, open(t, mem, Options{}))
	})
}

// A lost write had replaced a suffix. The entries that it replaced must not come back.
func TestALostOverwrite(t *testing.T) {
	mem := newDisk(1)
	l := open(t, mem, Options{})
	want := append(fill(t, l, 9)[:5], entries(6, 10, 2)...)
	start := sectorOffset(l.tail)
	check(t, l.Save(State{}, want[5:9]))
	end := sectorOffset(l.tail)
	check(t, l.Save(State{}, want[9:]))
	overwrite(t, mem, segmentName(1), start, make([]byte, end-start))
	l = open(t, mem, Options{})
	if d := l.Damage(); len(d) != 1 || d[0] != (Damage{segmentName(1), start, 6, 9, false}) {
		t.Fatalf("%+v", d)
	}
	checkAndRepair(t, l, want)
}

// A disk forgets a write, takes another with its number and place, and then mixes the two.
func TestTwoWritesWithOneNumber(t *testing.T) {
	var disks [2]*disk.Mem
	for i := range disks {
		disks[i] = newDisk(1)
		e := Entry{Index: 1, Term: uint64(i + 1), Data: []byte(strings.Repeat(string(rune('a'+i)), 2000))}
		check(t, open(t, disks[i], Options{}).Save(State{}, []Entry{e}))
	}
	forgotten, err := disk.ReadFile(disks[0], segmentName(1))
	check(t, err)
	overwrite(t, disks[1], segmentName(1), sectorSize, forgotten[sectorSize:2*sectorSize])
	wantLog(t, open(t, disks[1], Options{}), nil)
}

func TestDamageWhileRunning(t *testing.T) {
	mem := newDisk(1)
	l := open(t, mem, Options{})
	want := fill(t, l, 30)
	check(t, mem.Corrupt(segmentName(1), 4096, 4096))
	got, err := l.Entries(1, 31, math.MaxUint64)
	if d := l.Damage(); err != nil || len(d) != 1 || d[0].First != uint64(len(got)+1) || d[0].Offset != 4096 {
		t.Fatalf("%d entries, %v, %+v", len(got), err, d)
	}
	for i := range uint64(30) {
		_, _ = l.Entries(i+1, i+2, 0)
	}
	checkAndRepair(t, l, want)
}

// unreadableFS has files whose third sector cannot be read.
type unreadableFS struct{ disk.FS }

type unreadableFile struct{ disk.File }

func (u unreadableFS) Open(name string) (disk.File, error) {
	f, err := u.FS.Open(name)
	return unreadableFile{f}, err
}

func (f unreadableFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset <= 2*sectorSize && offset+int64(len(p)) > 2*sectorSize {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func TestAnUnreadableSector(t *testing.T) {
	mem := newDisk(1)
	want := []Entry{{Index: 1, Term: 1, Data: make([]byte, 2000)}, entry(2, 1)}
	check(t, open(t, mem, Options{}).Save(State{}, want))
	l := open(t, unreadableFS{mem}, Options{})
	if d := l.Damage(); len(d) != 1 || d[0] != (Damage{segmentName(1), 2 * sectorSize, 1, 1, false}) {
		t.Fatalf("%+v", d)
	}
	checkAndRepair(t, l, want)
}

// FuzzSegment changes bytes of a real segment, with or without correcting the checksums. With bad
// checksums no entry may read back wrong; with good ones nothing may panic.
func FuzzSegment(f *testing.F) {
	original := newDisk(1)
	want := fill(f, open(f, original, Options{MinSegment: 32 << 10}), 20)
	f.Add(uint16(0), []byte{1, 2, 3}, true)
	f.Add(uint16(500), []byte{0xff, 0xff, 0xff, 0xff}, true)
	f.Add(uint16(700), make([]byte, 2000), false)
	f.Fuzz(func(t *testing.T, offset uint16, patch []byte, reseal bool) {
		mem := original.Clone()
		data, err := disk.ReadFile(mem, segmentName(1))
		check(t, err)
		copy(data[int(offset)%len(data):], patch)
		for i := uint32(0); reseal && sectorOffset(i) < int64(len(data)); i++ {
			if sector := data[sectorOffset(i):]; trailerOf(sector).number != 0 {
				trailerOf(sector).put(sector, i)
			}
		}
		overwrite(t, mem, segmentName(1), 0, data)
		l, err := Open(mem, Options{})
		if err != nil {
			if !reseal {
				t.Fatal(err)
			}
			return
		}
		for _, e := range want {
			if got, err := l.Entries(e.Index, 21, 1000); err == nil && !reseal && !reflect.DeepEqual(got[0], e) {
				t.Fatalf("entry %d is wrong", e.Index)
			}
		}
	})
}

func FuzzSummary(f *testing.F) {
	f.Add(summary{State{Term: 3, Extra: "x"}, startingAfter(5, 1).with(6, 3), 9, true}.append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		s, err := parseSummary(b)
		if err != nil {
			return
		}
		s.terms.of(s.terms.base)
		if again, err := parseSummary(s.append(nil)); err != nil || !reflect.DeepEqual(again, s) {
			t.Fatalf("%+v became %+v, %v", s, again, err)
		}
	})
}
