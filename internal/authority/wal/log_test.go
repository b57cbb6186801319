package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

var tiny = Options{MinSegment: 4 << 10, MaxSegment: 16 << 10}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newDisk(seed uint64) *disk.Mem { return disk.NewMem(rand.New(rand.NewPCG(seed, 0))) }

func open(t testing.TB, fs disk.FS, opts Options) *Log {
	t.Helper()
	l, err := Open(fs, opts)
	check(t, err)
	return l
}

// entry's data depends on its identity alone, as in Raft.
func entry(index, term uint64) Entry {
	r := rand.New(rand.NewPCG(index, term))
	e := Entry{Index: index, Term: term, Type: uint8(r.IntN(3))}
	for range r.IntN([]int{1, 100, 600, 3000}[r.IntN(4)]) {
		e.Data = append(e.Data, byte(r.Uint32()))
	}
	return e
}

func entries(first, last, term uint64) (list []Entry) {
	for i := first; i <= last; i++ {
		list = append(list, entry(i, term))
	}
	return list
}

// fill saves the entries 1 to n, three to a write, in a term that rises with each tenth write.
func fill(t testing.TB, l *Log, n uint64) (all []Entry) {
	for i := uint64(1); i <= n; i += 3 {
		batch := entries(i, min(i+2, n), 1+i/30)
		check(t, l.Save(State{Term: 1 + i/30, Run: 7}, batch))
		check(t, l.Maintain())
		all = append(all, batch...)
	}
	return all
}

func readAll(t testing.TB, l *Log) (all []Entry) {
	t.Helper()
	last, _ := l.Last()
	for i := l.First(); i <= last; {
		some, err := l.Entries(i, last+1, 5000)
		check(t, err)
		all, i = append(all, some...), i+uint64(len(some))
	}
	return all
}

func wantLog(t testing.TB, l *Log, want []Entry) {
	t.Helper()
	if d := l.Damage(); len(d) > 0 {
		t.Fatalf("damage: %+v", d)
	}
	if got := readAll(t, l); len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) {
		t.Fatalf("the log has %d entries from %d that differ from the %d wanted", len(got), l.First(), len(want))
	}
}

func saveSnapshot(l *Log, index, term uint64) error {
	return l.SaveSnapshot(Snapshot{index, term, []byte("members")}, func(w io.Writer) error {
		_, err := fmt.Fprint(w, "state at ", index)
		return err
	})
}

func TestSurvivesARestartOnARealDisk(t *testing.T) {
	dir := disk.Dir(t.TempDir())
	l := open(t, dir, Options{})
	want := fill(t, l, 50)
	want = append(want[:39], entry(40, 9), Entry{Index: 41, Term: 9, Data: bytes.Repeat([]byte("large."), 1<<20)})
	state := State{9, 2, 39, 8, 30, 2, 77, false, "extra"}
	check(t, l.Save(state, append(entries(51, 52, 2), want[39:]...)))
	mark := l.Mark()
	wantLog(t, l, want)
	check(t, l.Close())

	l = open(t, dir, Options{})
	defer l.Close()
	wantLog(t, l, want)
	if l.State() != state || l.Mark() != mark {
		t.Errorf("got %+v and %+v, want %+v and %+v", l.State(), l.Mark(), state, mark)
	}
	if size := l.Size(41); size != 6<<20 {
		t.Errorf("entry 41 has size %d", size)
	}
}

func TestBounds(t *testing.T) {
	l := open(t, newDisk(1), tiny)
	fill(t, l, 60)
	l.Compact(40)
	if term, err := l.Term(40); term != 2 || err != nil {
		t.Errorf("the term before the first entry is %d, %v", term, err)
	}
	_, low := l.Term(39)
	_, high := l.Term(61)
	_, before := l.Entries(40, 50, math.MaxUint64)
	_, after := l.Entries(50, 62, math.MaxUint64)
	if !errors.Is(low, ErrCompacted) || !errors.Is(before, ErrCompacted) || !errors.Is(high, ErrUnavailable) || !errors.Is(after, ErrUnavailable) {
		t.Errorf("got %v, %v, %v, %v", low, before, high, after)
	}
	if got, _ := l.Entries(41, 61, 0); len(got) == 0 {
		t.Error("a read must return at least one entry")
	}
	for _, index := range []uint64{40, 62} {
		if l.Save(State{}, entries(index, index, 3)) == nil {
			t.Errorf("entry %d was accepted", index)
		}
	}
}

// countingFS counts the writes and syncs of the files that it opens.
type countingFS struct {
	disk.FS
	creates, writes, syncs int
}

type countingFile struct {
	disk.File
	fs *countingFS
}

func (c *countingFS) Create(name string) (disk.File, error) {
	c.creates++
	return c.FS.Create(name)
}

func (c *countingFS) Open(name string) (disk.File, error) {
	f, err := c.FS.Open(name)
	return countingFile{f, c}, err
}

func (f countingFile) WriteAt(p []byte, offset int64) (int, error) {
	f.fs.writes++
	return f.File.WriteAt(p, offset)
}

func (f countingFile) Sync() error {
	f.fs.syncs++
	return f.File.Sync()
}

func TestABatchIsOneWriteAndOneSync(t *testing.T) {
	fs := &countingFS{FS: newDisk(1)}
	l := open(t, fs, Options{})
	check(t, l.Maintain())
	check(t, l.Save(State{Term: 1}, entries(1, 500, 1)))
	if fs.writes != 1 || fs.syncs != 1 {
		t.Errorf("%d writes and %d syncs", fs.writes, fs.syncs)
	}
}

func TestSegmentsAreRecycled(t *testing.T) {
	mem := newDisk(1)
	fs := &countingFS{FS: mem}
	l := open(t, fs, tiny)
	for i := uint64(1); i <= 3000; i++ {
		check(t, l.Save(State{}, entries(i, i, 1)))
		if i%50 == 0 {
			l.Compact(i - 5)
		}
		if l.NeedsMaintenance() {
			check(t, l.Maintain())
		}
	}
	if fs.creates > 20 || len(mem.Files()) > 20 || l.active.size > tiny.MaxSegment {
		t.Errorf("%d files made and %d left, for %d segments", fs.creates, len(mem.Files()), l.active.id)
	}
}

// While Maintain is behind, segments grow by writes and end too short to be used again.
func TestShortSegmentsDoNotEndRecycling(t *testing.T) {
	fs := &countingFS{FS: newDisk(1)}
	l := open(t, fs, tiny)
	var last uint64
	write := func(segments uint32, maintained bool) {
		for first, _, _ := l.following(); l.active == nil || l.active.id < first+segments; {
			last++
			check(t, l.Save(State{}, []Entry{{Index: last, Term: 1, Data: make([]byte, 3000)}}))
			l.Compact(last - 1)
			if maintained && l.NeedsMaintenance() {
				check(t, l.Maintain())
			}
		}
	}
	write(4*maxFree, false)
	write(10, true)
	fs.creates = 0
	if write(50, true); fs.creates > 0 || len(l.free) > maxFree {
		t.Errorf("50 segments took %d new files, while %d were free", fs.creates, len(l.free))
	}
}

func TestAFailedSyncIsFinal(t *testing.T) {
	for seed := range uint64(50) {
		mem := newDisk(seed)
		l := open(t, mem, Options{})
		fill(t, l, 9)
		mem.FailNextSync()
		if err := l.Save(State{}, entries(10, 14, 1)); !errors.Is(err, syscall.EIO) {
			t.Fatal(err)
		}
		if l.Save(State{}, nil) == nil || l.Err() == nil {
			t.Fatal("the log went on after a failed sync")
		}
		// The next process finds the write in the cache. What it finds must then be on the disk.
		mem.Restart()
		found := readAll(t, open(t, mem, Options{}))
		mem.Crash()
		wantLog(t, open(t, mem, Options{}), found)
	}
}

func TestAFullDiskCanBeRetried(t *testing.T) {
	mem := newDisk(1)
	l := open(t, mem, tiny)
	want := fill(t, l, 9)
	mem.SetFull(true)
	more := entries(10, 90, 1)
	if err := l.Save(State{}, more); !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	wantLog(t, l, want)
	check(t, l.Save(State{}, more[:1])) // fits in prepared space
	mem.SetFull(false)
	check(t, l.Save(State{}, more[1:]))
	mem.Crash()
	wantLog(t, open(t, mem, tiny), append(want, more...))
}

func TestAWriteThatDoesNotFitStillRecordsACompaction(t *testing.T) {
	mem := newDisk(1)
	l := open(t, mem, tiny)
	want := fill(t, l, 300)
	check(t, errors.Join(l.Maintain(), saveSnapshot(l, 290, want[289].Term)))
	mem.SetFull(true)
	for _, through := range []uint64{0, 290} {
		l.Compact(through)
		if err := l.Save(State{Term: 10}, entries(301, 400, 10)); !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
	}
	before := len(mem.Files())
	if check(t, l.ReleaseSpace()); len(mem.Files()) > before/2 {
		t.Errorf("of %d files, these are left: %v", before, mem.Files())
	}
	mem.Crash()
	wantLog(t, open(t, mem, tiny), want[290:])
}

func TestTheLogLeavesASegmentThatCannotGrowForOneThatIsPrepared(t *testing.T) {
	mem := newDisk(1)
	l := open(t, mem, Options{MinSegment: 16 << 10, MaxSegment: 16 << 10})
	want := entries(1, 3, 1)
	check(t, l.Save(State{Term: 1}, want[:1]))
	for _, _, next := l.following(); next == nil; _, _, next = l.following() {
		l.used = l.active.size // so that the next one is due
		check(t, l.Maintain())
	}
	check(t, l.active.file.Truncate(sectorOffset(l.tail+2))) // as a failed write leaves it
	mem.SetFull(true)
	want[1].Data = make([]byte, 3*disk.SectorSize)
	check(t, l.Save(State{Term: 1}, want[1:2]))
	mem.Crash()
	wantLog(t, open(t, mem, tiny), want[:2])
}

func TestALogThatIsShortOfSpaceKeepsRoomForAWriteWithNoEntries(t *testing.T) {
	mem := newDisk(1)
	l := open(t, mem, Options{MinSegment: 16 << 10, MaxSegment: 16 << 10})
	want := entries(1, 2, 1)
	check(t, errors.Join(l.ReleaseSpace(), l.Save(State{Term: 1}, want)))
	mem.SetFull(true)
	check(t, l.Save(State{Term: 2}, nil))
	mem.Crash()
	wantLog(t, open(t, mem, tiny), want)
}

func TestALogThatIsShortOfSpaceDoesNotMoveToASegmentWithNoRoom(t *testing.T) {
	mem := newDisk(1)
	l := open(t, mem, Options{MinSegment: 16 << 10, MaxSegment: 16 << 10})
	check(t, errors.Join(l.ReleaseSpace(), l.Save(State{Term: 1}, entries(1, 2, 1))))
	mem.SetFull(true)
	if err := l.Save(State{Term: 1}, entries(3, 90, 1)); !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	check(t, l.Save(State{Term: 2}, nil))
}

func TestTheLogGoesOnInDroppedSegmentsWhenTheDiskIsFull(t *testing.T) {
	mem := newDisk(1)
	l := open(t, mem, tiny)
	fill(t, l, 300)
	check(t, saveSnapshot(l, 300, 10))
	l.Compact(300)
	check(t, errors.Join(l.Save(State{Term: 10}, nil), l.Maintain()))
	mem.SetFull(true)
	first, more := l.active.id, entries(301, 400, 10)
	for i := range more {
		check(t, errors.Join(l.Save(State{Term: 10}, more[i:i+1]), l.Maintain()))
	}
	if l.active.id < first+5 {
		t.Errorf("it went only from segment %d to %d", first, l.active.id)
	}
	mem.Crash()
	wantLog(t, open(t, mem, tiny), more)
}

func TestReadersRunBesideWriters(t *testing.T) {
	l := open(t, newDisk(1), tiny)
	var wg sync.WaitGroup
	done := make(chan struct{})
	until := func(f func()) {
		wg.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					f()
				}
			}
		})
	}
	until(func() {
		last, _ := l.Last()
		got, err := l.Entries(l.First(), last+1, math.MaxUint64)
		if err != nil && !errors.Is(err, ErrCompacted) {
			t.Error(err)
		}
		for _, e := range got {
			if !reflect.DeepEqual(e, entry(e.Index, e.Term)) {
				t.Errorf("entry %d is wrong", e.Index)
			}
		}
	})
	until(func() {
		last, _ := l.Last()
		l.Compact(max(last, 20) - 20)
		if err := l.Maintain(); err != nil {
			t.Error(err)
		}
	})
	for i := uint64(2); i <= 2000; i++ {
		check(t, l.Save(State{}, entries(i-1, i, i)))
	}
	close(done)
	wg.Wait()
	if d := l.Damage(); d != nil {
		t.Errorf("damage: %+v", d)
	}
}

func TestALaterVersionIsRefused(t *testing.T) {
	mem := newDisk(1)
	fill(t, open(t, mem, tiny), 3)
	sector := make([]byte, sectorSize)
	trailer{1, 1, 0, 2, 10, formatVersion + 1, 0}.put(sector, 0)
	overwrite(t, mem, segmentName(1), 0, sector)
	if _, err := Open(mem, tiny); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatal(err)
	}
}

func overwrite(t testing.TB, fs disk.FS, name string, offset int64, data []byte) {
	f, err := fs.Open(name)
	check(t, err)
	_, err = f.WriteAt(data, offset)
	check(t, errors.Join(err, f.Sync(), f.Close()))
}

func benchmarkEntries(count, size int) []Entry {
	batch := make([]Entry, count)
	for i := range batch {
		batch[i] = Entry{Term: 1, Data: bytes.Repeat([]byte{byte(i + 1)}, size)}
	}
	return batch
}

func saveNext(b *testing.B, l *Log, batch []Entry) {
	last, _ := l.Last()
	for i := range batch {
		batch[i].Index = last + 1 + uint64(i)
	}
	check(b, l.Save(State{Term: 1}, batch))
}

func BenchmarkSave(b *testing.B) {
	for _, size := range []int{300, 32 << 10, 256 << 10} {
		b.Run(fmt.Sprint("4x", size), func(b *testing.B) {
			l := open(b, disk.Dir(b.TempDir()), Options{})
			defer l.Close()
			batch := benchmarkEntries(4, size)
			b.SetBytes(int64(4 * size))
			b.ReportAllocs()
			for b.Loop() {
				saveNext(b, l, batch)
				if l.NeedsMaintenance() {
					b.StopTimer()
					l.Compact(math.MaxUint64)
					check(b, l.Maintain())
					b.StartTimer()
				}
			}
		})
	}
}

func BenchmarkOpen(b *testing.B) {
	const size = 1500 << 20
	dir := disk.Dir(b.TempDir())
	l := open(b, dir, Options{})
	batch := benchmarkEntries(256, 4<<10)
	for range size >> 20 {
		saveNext(b, l, batch)
	}
	check(b, l.Close())
	b.SetBytes(size)
	for b.Loop() {
		check(b, open(b, dir, Options{}).Close())
	}
}

func TestReleaseSpaceKeepsEnoughToGoOn(t *testing.T) {
	mem := newDisk(1)
	l := open(t, mem, tiny)
	fill(t, l, 300)
	check(t, saveSnapshot(l, 300, 10))
	l.Compact(300)
	check(t, errors.Join(l.Save(State{Term: 10}, nil), l.ReleaseSpace()))
	if names, _ := mem.List(logDir); len(names) != len(l.segments)+freeWhenFull || len(l.segments) > 2 {
		t.Errorf("the log keeps %v", names)
	}
	mem.SetFull(true)
	var more []Entry
	for last := l.active.id + freeWhenFull; l.active.id < last; {
		more = append(more, entry(301+uint64(len(more)), 10))
		check(t, l.Save(State{Term: 10}, more[len(more)-1:]))
		_ = l.Maintain() // it fails once it has to make a new file
	}
	mem.Crash()
	wantLog(t, open(t, mem, tiny), more)
}

func TestKeptSegmentsAreGivenBackOnlyIfThatIsEnough(t *testing.T) {
	mem := newDisk(1)
	l := open(t, mem, tiny)
	fill(t, l, 300)
	check(t, saveSnapshot(l, 300, 10))
	l.Compact(300)
	check(t, errors.Join(l.Save(State{Term: 10}, nil), l.ReleaseSpace()))
	for _, step := range []struct {
		lacking int64
		kept    int
	}{{freeWhenFull*tiny.MaxSegment + 1, freeWhenFull}, {0, freeWhenFull}, {1, freeWhenFull - 1}, {tiny.MaxSegment, 0}} {
		check(t, l.GiveBack(step.lacking))
		if names, _ := mem.List(logDir); len(names) != len(l.segments)+step.kept {
			t.Errorf("with %d bytes lacking, the log keeps %v", step.lacking, names)
		}
	}
	more := []Entry{entry(301, 10)}
	check(t, errors.Join(l.Save(State{Term: 10}, more), l.Maintain()))
	mem.Crash()
	wantLog(t, open(t, mem, tiny), more)
}
