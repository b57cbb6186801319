package disk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"path"
	"syscall"
	"testing"
)

func TestPurgingReachesSparesThatAreReadOrWrittenOver(t *testing.T) {
	mem := &roomy{NewMem(rand.New(rand.NewPCG(1, 1))), 1 << 40}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	fs, err := Recycle(mem, "runs")
	check(errors.Join(err, fs.MkdirAll("runs"), WriteNumber(fs, SpareDir+"/other", 7)))
	secret := []byte("secret")
	for _, name := range []string{"runs/a", "runs/b", "runs/c"} {
		check(Replace(fs, name, func(w io.Writer) error { _, err := w.Write(bytes.Repeat(secret, minSpare)); return err }))
	}
	reader, err := fs.Open("runs/c")
	check(errors.Join(err, fs.Remove("runs/a"), fs.Remove("runs/b"), fs.Remove("runs/c")))
	draft, err := fs.Create("runs/d.tmp")
	check(err)

	check(PurgeSpares(fs, draft.Close))
	_, err = reader.ReadAt(make([]byte, 6), 0)
	check(errors.Join(err, reader.Close(), WriteNumber(fs, "runs/e", 8), WriteNumber(fs, "runs/f", 9)))
	mem.Crash()
	for _, name := range mem.Files() {
		if file, _ := ReadFile(mem, name); bytes.Contains(file, secret) {
			t.Errorf("%s has the secret", name)
		}
	}
	check(mem.Corrupt("runs/e", 0, 1))
	read := func(name string) uint64 {
		n, err := ReadNumber(mem, name)
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	if other, damaged, last := read(SpareDir+"/other"), read("runs/e"), read("runs/f"); other != 7 || damaged != 0 || last != 9 {
		t.Errorf("the numbers are %d, %d and %d", other, damaged, last)
	}
}

// failing fails one kind of call on temporary files.
type failing struct {
	*roomy
	call string
}

func (f *failing) Open(name string) (File, error) {
	file, err := f.roomy.Open(name)
	switch {
	case err != nil || path.Ext(name) != draftExt:
	case f.call == "open":
		return nil, syscall.EIO
	case f.call == "truncate":
		return uncuttable{file}, nil
	}
	return file, err
}

type uncuttable struct{ File }

func (uncuttable) Truncate(int64) error { return syscall.EIO }

func TestPurgingReachesASpareWhoseReuseFailed(t *testing.T) {
	for _, call := range []string{"open", "truncate"} {
		t.Run(call, func(t *testing.T) {
			mem := &failing{roomy: &roomy{NewMem(rand.New(rand.NewPCG(1, 1))), 1 << 40}}
			check := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			fs, err := Recycle(mem, "runs")
			check(errors.Join(err, fs.MkdirAll("runs")))
			secret := []byte("secret")
			check(Replace(fs, "runs/a", func(w io.Writer) error { _, err := w.Write(bytes.Repeat(secret, minSpare)); return err }))
			check(fs.Remove("runs/a"))
			mem.call = call
			draft, err := fs.Create("runs/b.tmp")
			check(PurgeSpares(fs, func() error {
				if err = draft.Close(); err != nil {
					return fs.Remove("runs/b.tmp")
				}
				return nil
			}))
			if !errors.Is(err, syscall.EIO) {
				t.Fatalf("reusing the spare gave %v", err)
			}
			mem.Crash()
			for _, name := range mem.Files() {
				if file, _ := ReadFile(mem.Mem, name); bytes.Contains(file, secret) {
					t.Errorf("%s has the secret", name)
				}
			}
		})
	}
}
