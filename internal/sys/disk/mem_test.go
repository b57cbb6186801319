package disk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"
)

func mustSucceed(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func fillSectors(f File, with byte, sectors int) error {
	_, err := f.WriteAt(bytes.Repeat([]byte{with}, sectors*SectorSize), 0)
	return err
}

// syncedFile returns a disk with a durable file "f" of two sectors of 'a'.
func syncedFile(t *testing.T, seed uint64) (*Mem, File) {
	m := NewMem(rand.New(rand.NewPCG(seed, 0)))
	f, err := m.Create("f")
	mustSucceed(t, err, fillSectors(f, 'a', 2), f.Sync(), m.SyncDir("."))
	return m, f
}

// sectorsOf returns the one byte that fills each sector of "f".
func sectorsOf(t *testing.T, m *Mem) (s string) {
	data, err := ReadFile(m, "f")
	mustSucceed(t, err)
	for ; len(data) > 0; data = data[SectorSize:] {
		if bytes.Count(data[:SectorSize], data[:1]) != SectorSize {
			t.Fatal("a sector was torn")
		}
		s += string(data[:1])
	}
	return s
}

func TestMemCrashKeepsAnySubsetOfSectors(t *testing.T) {
	for _, failSync := range []bool{false, true} {
		outcomes := map[string]bool{}
		for seed := range uint64(500) {
			m, f := syncedFile(t, seed)
			mustSucceed(t, fillSectors(f, 'b', 2))
			if failSync {
				if m.FailNextSync(); !errors.Is(f.Sync(), syscall.EIO) || f.Sync() != nil || sectorsOf(t, m) != "bb" {
					t.Fatal("a sync must fail once, and leave the data readable")
				}
			}
			c := m.Clone()
			c.Crash()
			if outcomes[sectorsOf(t, c)] = true; sectorsOf(t, m) != "bb" {
				t.Fatal("the clone's crash reached the original")
			}
		}
		if len(outcomes) != 4 {
			t.Errorf("outcomes: %v", outcomes)
		}
	}
}

func TestMemReplaceIsAtomic(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(300) {
		m, _ := syncedFile(t, seed)
		m.StopAfter(int(seed % 7))
		err := Replace(m, "f", func(w io.Writer) error {
			_, err := w.Write(bytes.Repeat([]byte{'b'}, 3*SectorSize))
			return err
		})
		m.Crash()
		got := sectorsOf(t, m)
		if outcomes[got] = true; got != "bbb" && (got != "aa" || err == nil) {
			t.Fatalf("seed %d: %q after %v", seed, got, err)
		}
	}
	if len(outcomes) != 2 {
		t.Errorf("outcomes: %v", outcomes)
	}
}

func TestMemFull(t *testing.T) {
	m, f := syncedFile(t, 1)
	m.SetFull(true)
	mustSucceed(t, fillSectors(f, 'b', 2))
	if err := fillSectors(f, 'c', 3); !errors.Is(err, syscall.ENOSPC) || sectorsOf(t, m) != "cc" {
		t.Errorf("%v, %q", err, sectorsOf(t, m))
	}
	if m.Restart(); !errors.Is(f.Sync(), ErrStopped) {
		t.Error("a file of the last process still works")
	}
}
