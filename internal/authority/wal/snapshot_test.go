package wal

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
)

func readSnapshot(l *Log) (Snapshot, []byte, error) {
	s, r, err := l.ReadSnapshot()
	if err != nil {
		return s, nil, err
	}
	defer r.Close()
	state, err := io.ReadAll(r)
	return s, state, err
}

func sent(t testing.TB, index uint64) []byte {
	l := open(t, newDisk(1), tiny)
	var raw bytes.Buffer
	check(t, errors.Join(saveSnapshot(l, index, 1), sendSnapshot(l, &raw)))
	return raw.Bytes()
}

func TestASnapshotTravels(t *testing.T) {
	for _, size := range []int{0, 1, maxChunk, 2*maxChunk + 1} {
		state := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(state)
		want := Snapshot{40, 3, []byte("members")}
		from := open(t, newDisk(1), tiny)
		check(t, from.SaveSnapshot(want, func(w io.Writer) error { _, err := w.Write(state); return err }))
		var link bytes.Buffer
		check(t, sendSnapshot(from, &link))
		link.WriteString("next message")

		mem := newDisk(2)
		to := open(t, mem, tiny)
		check(t, saveSnapshot(to, 7, 1))
		received, err := to.ReceiveSnapshot(&link)
		check(t, err)
		if to.Snapshot().Index != 7 || link.String() != "next message" {
			t.Fatal("receiving installed the snapshot, or read too far")
		}
		check(t, errors.Join(received.Install(), saveSnapshot(to, 8, 1)))
		if names, _ := mem.List(SnapshotDir); len(names) != 1 {
			t.Errorf("files left: %v", names)
		}
		mem.Crash()
		s, got, err := readSnapshot(open(t, mem, tiny))
		if err != nil || !reflect.DeepEqual(s, want) || !bytes.Equal(got, state) {
			t.Fatalf("%d bytes: got %+v, %d bytes, %v", size, s, len(got), err)
		}
	}
}

func TestADamagedSnapshot(t *testing.T) {
	raw := sent(t, 20)
	for offset := -1; offset < len(raw); offset++ {
		mem := newDisk(1)
		l := open(t, mem, tiny)
		want := fill(t, l, 25)[20:]
		check(t, saveSnapshot(l, 20, 1))
		l.Compact(20)
		check(t, l.Save(l.State(), nil))
		if offset < 0 {
			check(t, mem.Remove(l.Snapshot().name()))
		} else {
			check(t, mem.Corrupt(l.Snapshot().name(), int64(offset), 1))
		}
		if d := new(Damage); !errors.As(sendSnapshot(l, io.Discard), &d) || len(l.Damage()) != 1 {
			t.Fatalf("byte %d: a damaged snapshot was sent", offset)
		}
		l = open(t, mem, tiny)
		if d := l.Damage(); len(d) != 1 || !d[0].Snapshot || d[0].Last != 20 || !strings.HasPrefix(d[0].File, SnapshotDir) {
			t.Fatalf("byte %d: %+v", offset, d)
		}
		if _, _, err := readSnapshot(l); err == nil {
			t.Fatalf("byte %d: a damaged snapshot was read", offset)
		}
		received, err := l.ReceiveSnapshot(bytes.NewReader(raw))
		check(t, err)
		check(t, received.Install())
		wantLog(t, l, want)
	}
}

func TestACutSnapshotIsRefused(t *testing.T) {
	raw, mem := sent(t, 20), newDisk(1)
	l := open(t, mem, tiny)
	for n := range raw {
		if _, err := l.ReceiveSnapshot(bytes.NewReader(raw[:n])); err == nil || len(mem.Files()) > 0 {
			t.Fatalf("%d bytes: %v, files %v", n, err, mem.Files())
		}
	}
}

func FuzzSnapshot(f *testing.F) {
	f.Add(sent(f, 20))
	f.Fuzz(func(t *testing.T, raw []byte) {
		l := open(t, newDisk(1), tiny)
		received, err := l.ReceiveSnapshot(bytes.NewReader(raw))
		if err != nil {
			return
		}
		var again bytes.Buffer
		check(t, errors.Join(received.Install(), sendSnapshot(l, &again)))
		if !bytes.HasPrefix(raw, again.Bytes()) {
			t.Fatal("the snapshot changed on the way")
		}
	})
}

func sendSnapshot(l *Log, to io.Writer) error {
	bytes, file, err := l.OpenSnapshotFile()
	if err != nil {
		return err
	}
	_, err = io.Copy(to, bytes)
	return errors.Join(err, file.Close())
}
