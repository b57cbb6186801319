package disk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func put(t *testing.T, fs FS, name string, data []byte) {
	t.Helper()
	ok(t, Replace(fs, name, func(w io.Writer) error { _, err := w.Write(data); return err }))
}

func wantFile(t *testing.T, fs FS, name string, want []byte) {
	t.Helper()
	if got := must(ReadFile(fs, name)); !bytes.Equal(got, want) {
		t.Errorf("%s has %d bytes, %.20q, and not %d, %.20q", name, len(got), got, len(want), want)
	}
}

// roomyDir has room for spares, whatever the real disk has.
type roomyDir struct{ Dir }

func (roomyDir) Free() (uint64, error) { return roomForSpares, nil }

func link(t *testing.T, d Dir, from, to string) { ok(t, os.Link(d.path(from), d.path(to))) }

func TestRecyclerLeavesLinkedFilesAlone(t *testing.T) {
	old := bytes.Repeat([]byte("old"), minSpare)
	for _, linked := range []string{"runs/a", "spare/1"} {
		t.Run(linked, func(t *testing.T) {
			d := Dir(t.TempDir())
			fs := must(Recycle(roomyDir{d}, "runs"))
			ok(t, fs.MkdirAll("runs"))
			put(t, fs, "runs/a", old)
			if linked == "runs/a" {
				link(t, d, linked, "other")
			}
			ok(t, fs.Remove("runs/a"))
			if linked == "spare/1" {
				link(t, d, linked, "other")
			}
			put(t, fs, "runs/b", []byte("new"))
			wantFile(t, d, "other", old)
			wantFile(t, d, "runs/b", []byte("new"))
			if spares := must(d.List(SpareDir)); len(spares) > 0 {
				t.Errorf("left behind: %v", spares)
			}
		})
	}
}

func TestALinkedFileIsNotReusedUnderAnotherServersReader(t *testing.T) {
	old, root := bytes.Repeat([]byte("old"), minSpare), t.TempDir()
	var servers [2]FS
	for i, name := range []string{"a", "b"} {
		servers[i] = must(Recycle(roomyDir{Dir(filepath.Join(root, name))}, "runs"))
		ok(t, servers[i].MkdirAll("runs"))
	}
	put(t, servers[0], "runs/1", old)
	link(t, Dir(root), "a/runs/1", "b/runs/1")
	reader := must(servers[0].Open("runs/1"))
	defer reader.Close()
	ok(t, errors.Join(servers[0].Remove("runs/1"), servers[1].Remove("runs/1")))
	put(t, servers[1], "runs/2", []byte("new"))
	if got, _ := io.ReadAll(io.NewSectionReader(reader, 0, int64(len(old)))); !bytes.Equal(got, old) {
		t.Error("the file changed under its reader")
	}
}

func TestNoChangeReachesAnotherLink(t *testing.T) {
	write := func(f File) error { _, err := f.WriteAt([]byte("new"), 0); return err }
	for name, c := range map[string]struct {
		change     func(FS, File) error
		name, want string
	}{
		"write":    {func(_ FS, f File) error { return write(f) }, "a", "new bytes"},
		"truncate": {func(_ FS, f File) error { return f.Truncate(3) }, "a", "old"},
		"create":   {func(fs FS, _ File) error { return must(fs.Create("a")).Close() }, "a", ""},
		"renamed":  {func(fs FS, f File) error { return errors.Join(fs.Rename("a", "b"), write(f)) }, "b", "new bytes"},
		"replaced": {func(fs FS, f File) error { return errors.Join(must(fs.Create("a")).Close(), write(f)) }, "a", ""},
		"two handles": {func(fs FS, f File) error {
			second := must(fs.Open("a"))
			return errors.Join(write(f), second.Truncate(0), second.Close())
		}, "a", "new bytes"},
	} {
		t.Run(name, func(t *testing.T) {
			d := Dir(t.TempDir())
			fs := CopyOnWrite(d)
			put(t, fs, "a", []byte("old bytes"))
			f := must(fs.Open("a"))
			link(t, d, "a", "other")
			ok(t, errors.Join(c.change(fs, f), f.Close()))
			wantFile(t, d, "other", []byte("old bytes"))
			wantFile(t, d, c.name, []byte(c.want))
			if names := must(d.List(".")); len(names) != 2 {
				t.Errorf("the folder holds %v", names)
			}
		})
	}
}

// linkedMem claims that every file that was already there has a second link.
type linkedMem struct{ *Mem }

type linkedFile struct{ File }

func (linkedFile) Links() (int, error) { return 2, nil }

func (m linkedMem) Open(name string) (File, error) {
	f, err := m.Mem.Open(name)
	return linkedFile{f}, err
}

func TestAPowerCutDuringTheCopyLosesNothing(t *testing.T) {
	for seed := range uint64(200) {
		mem := NewMem(rand.New(rand.NewPCG(seed, 0)))
		put(t, mem, "a", []byte("old bytes"))
		f := must(CopyOnWrite(linkedMem{mem}).Open("a"))
		mem.StopAfter(int(seed % 10))
		_, err := f.WriteAt([]byte("new"), 0)
		synced := err == nil && f.Sync() == nil
		mem.Crash()
		if got := string(must(ReadFile(mem, "a"))); got != "new bytes" && (synced || got != "old bytes") {
			t.Fatalf("seed %d: the file holds %q; synced: %v", seed, got, synced)
		}
	}
}

func TestNoRoomForTheCopyIsAFullDisk(t *testing.T) {
	mem := NewMem(rand.New(rand.NewPCG(1, 0)))
	put(t, mem, "a", []byte("old bytes"))
	f := must(CopyOnWrite(linkedMem{mem}).Open("a"))
	mem.SetFull(true)
	if _, err := f.WriteAt([]byte("new"), 0); !errors.Is(err, syscall.ENOSPC) || len(mem.Files()) != 1 {
		t.Fatalf("got %v, and the files %v", err, mem.Files())
	}
	wantFile(t, mem, "a", []byte("old bytes"))
	mem.SetFull(false)
	must(f.WriteAt([]byte("new"), 0))
	wantFile(t, mem, "a", []byte("new bytes"))
}

// BenchmarkSyncedWrite shows what counting the links adds to a write of the log.
func BenchmarkSyncedWrite(b *testing.B) {
	f := must(Dir(b.TempDir()).Create("a"))
	defer f.Close()
	b.Run("links", func(b *testing.B) {
		for b.Loop() {
			must(f.Links())
		}
	})
	b.Run("write and sync", func(b *testing.B) {
		block := make([]byte, 4096)
		for b.Loop() {
			must(f.WriteAt(block, 0))
			must(0, f.Sync())
		}
	})
}
