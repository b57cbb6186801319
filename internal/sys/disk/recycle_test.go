package disk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

type roomy struct {
	*Mem
	free uint64
}

func (r *roomy) Free() (uint64, error) { return r.free, nil }

// stubborn removes nothing.
type stubborn struct{ *roomy }

func (stubborn) Remove(string) error { return io.ErrUnexpectedEOF }

func TestAFailedRemoveForgetsNoReader(t *testing.T) {
	mem := &roomy{NewMem(rand.New(rand.NewPCG(1, 1))), 0}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	fs, err := Recycle(stubborn{mem}, "runs")
	check(err)
	check(fs.MkdirAll("runs"))
	write := func(name string, data []byte) {
		check(Replace(fs, name, func(w io.Writer) error { _, err := w.Write(data); return err }))
	}
	old := bytes.Repeat([]byte("old"), minSpare)
	write("runs/a", old)
	reader, err := fs.Open("runs/a")
	check(err)
	if fs.Remove("runs/a") == nil {
		t.Fatal("a file was kept with no room for it")
	}
	mem.free = roomForSpares
	check(fs.Remove("runs/a"))
	write("runs/b", []byte("new"))
	if got, _ := io.ReadAll(io.NewSectionReader(reader, 0, int64(len(old)))); !bytes.Equal(got, old) {
		t.Fatal("a removed file changed under its reader")
	}
}

func TestRecyclerReusesOnlyWhatNobodyReads(t *testing.T) {
	mem := &roomy{NewMem(rand.New(rand.NewPCG(1, 1))), roomForSpares}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	fs, err := Recycle(mem, "runs")
	check(err)
	check(fs.MkdirAll("runs"))
	check(fs.SyncDir("."))
	write := func(name string, data []byte) {
		check(Replace(fs, name, func(w io.Writer) error { _, err := w.Write(data); return err }))
	}
	wantSpares := func(want int) {
		t.Helper()
		if names, _ := mem.List(SpareDir); len(names) != want {
			t.Fatalf("the spares are %q, and there should be %d", names, want)
		}
	}
	old, short := bytes.Repeat([]byte("old"), minSpare), []byte("short")

	write("runs/a", old)
	reader, err := fs.Open("runs/a")
	check(err)
	check(fs.Remove("runs/a"))
	write("runs/b", bytes.Repeat([]byte("new"), minSpare))
	wantSpares(1)
	if got, _ := io.ReadAll(io.NewSectionReader(reader, 0, int64(len(old)))); !bytes.Equal(got, old) {
		t.Fatal("a removed file changed under its reader")
	}

	check(reader.Close())
	write("runs/c", short)
	wantSpares(0)
	check(fs.Remove("runs/b"))
	wantSpares(1)
	mem.free--
	_, err = fs.Free()
	check(err)
	wantSpares(0)

	mem.Crash()
	mem.Restart()
	if got, err := ReadFile(mem, "runs/c"); err != nil || !bytes.Equal(got, short) {
		t.Fatalf("after a crash the reused file has %d bytes, not %d: %v", len(got), len(short), err)
	}
	if _, err := mem.Open("runs/a"); err == nil {
		t.Fatal("a recycled file came back under its old name")
	}
}

// stepping notes the most that one call has cut from a file.
type stepping struct {
	*roomy
	most int64
}

func (s *stepping) Open(name string) (File, error) {
	f, err := s.roomy.Open(name)
	return steppingFile{f, s}, err
}

func (s *stepping) Remove(name string) error {
	data, _ := ReadFile(s.roomy, name)
	s.most = max(s.most, int64(len(data)))
	return s.roomy.Remove(name)
}

type steppingFile struct {
	File
	fs *stepping
}

func (f steppingFile) Truncate(size int64) error {
	old, _ := f.Size()
	f.fs.most = max(f.fs.most, old-size)
	return f.File.Truncate(size)
}

func TestAFileThatIsNotKeptIsFreedInStepsAfterItsLastReader(t *testing.T) {
	mem := &stepping{roomy: &roomy{NewMem(rand.New(rand.NewPCG(1, 1))), roomForSpares}}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	fs, err := Recycle(mem, "runs")
	check(err)
	check(fs.MkdirAll("runs"))
	fs.pools["runs"].bytes = maxSpareBytes
	old := bytes.Repeat([]byte("old"), freeStep)
	check(Replace(fs, "runs/a", func(w io.Writer) error { _, err := w.Write(old); return err }))
	reader, err := fs.Open("runs/a")
	check(err)
	check(fs.Remove("runs/a"))
	if got, _ := io.ReadAll(io.NewSectionReader(reader, 0, int64(len(old)))); !bytes.Equal(got, old) {
		t.Fatal("a removed file changed under its reader")
	}
	check(reader.Close())
	if left, _ := mem.List(SpareDir); len(left) > 0 || mem.most != freeStep {
		t.Fatalf("%q are left, and %d bytes were freed at once", left, mem.most)
	}
}

func TestAFileServersHiddenFoldersAreLeftAlone(t *testing.T) {
	dir := Dir(t.TempDir())
	if err := errors.Join(dir.MkdirAll(SpareDir+"/.snapshot/hourly"), dir.MkdirAll(SpareDir+"/mine/old")); err != nil {
		t.Fatal(err)
	}
	_, err := Recycle(dir)
	if names, _ := dir.List(SpareDir); err != nil || !slices.Equal(names, []string{"mine"}) {
		t.Errorf("the start gave %v, and the folder lists %v", err, names)
	}
}

// worn is a disk on which a file can be written only when it is new.
type worn struct {
	*roomy
	failsAtSync bool
}

type wornFile struct {
	File
	failsAtSync, dirty bool
}

func (w worn) Open(name string) (File, error) {
	f, err := w.roomy.Open(name)
	return &wornFile{File: f, failsAtSync: w.failsAtSync}, err
}

func (f *wornFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.dirty = f.failsAtSync; f.dirty {
		return f.File.WriteAt(p, offset)
	}
	return len(p) - 1, io.ErrShortWrite
}

// Sync reports a failure only once, as Linux does.
func (f *wornFile) Sync() error {
	if f.dirty {
		f.dirty = false
		return io.ErrShortWrite
	}
	return f.File.Sync()
}

func TestASpareThatFailedAWriteIsNotUsedAgain(t *testing.T) {
	for _, failsAtSync := range []bool{false, true} {
		fs, err := Recycle(worn{&roomy{NewMem(rand.New(rand.NewPCG(1, 1))), roomForSpares}, failsAtSync}, "runs")
		if err != nil {
			t.Fatal(err)
		}
		draft := func(name string) error {
			f, err := fs.Create(name)
			if err != nil {
				return err
			}
			_, err = f.WriteAt(make([]byte, 2*minSpare), 0)
			return errors.Join(err, f.Sync(), f.Close(), fs.Remove(name))
		}
		if err := errors.Join(fs.MkdirAll("runs"), draft("runs/a")); err != nil || draft("runs/b") == nil {
			t.Fatalf("no write to a spare has failed: %v", err)
		}
		if err := draft("runs/c"); err != nil {
			t.Errorf("the sync fails: %v, and the next draft gave %v", failsAtSync, err)
		}
	}
}
