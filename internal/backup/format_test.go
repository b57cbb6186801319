package backup

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// The checksum is put right after each mutation, so that the state and the runs behind it are reached.
func FuzzBackup(f *testing.F) {
	kept, err := os.ReadFile("../testing/operations/testdata/v1.backup")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(kept[:len(kept)-sha256.Size])
	f.Fuzz(func(t *testing.T, data []byte) {
		sum := sha256.Sum256(data)
		data = append(bytes.Clone(data), sum[:]...)
		_, err := Open(t.Context(), bytes.NewReader(data))
		if bytes.Equal(data, kept) && err != nil {
			t.Fatal(err)
		}
		if _, err := Check(bytes.NewReader(data[:len(data)-1])); err == nil {
			t.Fatal("a backup that lacks its last byte passed")
		}
	})
}

// One set's run stalls halfway, and then fails, while the other set's goes out whole.
func TestTheRunsOfTwoSetsShareAStream(t *testing.T) {
	var file bytes.Buffer
	w, err := NewWriter(&file, Manifest{})
	must(t, err)
	want := [2][]byte{make([]byte, 3*pieceSize+1), make([]byte, 2*pieceSize)}
	write := func(set wire.SetID, halfway func() error) error {
		_, _ = rand.Read(want[set])
		return w.Run(set, func(dst io.Writer) (run.Info, error) {
			_, first := dst.Write(want[set][:pieceSize+1])
			stalled := halfway()
			_, rest := dst.Write(want[set][pieceSize+1:])
			return run.Info{Extent: run.Extent{After: 1, Through: 2}, Bytes: int64(len(want[set]))}, errors.Join(first, stalled, rest)
		})
	}
	must(t, write(1, func() error {
		if write(0, func() error { return io.ErrClosedPipe }) == nil {
			t.Error("a run that failed was taken")
		}
		return write(0, func() error { return nil })
	}))
	must(t, w.Finish())

	s, err := newScanner(bytes.NewReader(file.Bytes()))
	must(t, err)
	c := contents{src: bytes.NewReader(file.Bytes())}
	if must(t, s.scan(c.add)); len(c.runs) != len(want) {
		t.Fatalf("found the runs %v", c.runs)
	}
	for _, r := range c.runs {
		if got, err := io.ReadAll(io.NewSectionReader(r.file, 0, r.Bytes)); err != nil || !bytes.Equal(got, want[r.set]) {
			t.Errorf("the run of set %d came back changed: %v", r.set, err)
		}
	}
}
