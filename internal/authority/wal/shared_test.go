package wal

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestAFreeSegmentWithAnotherLinkIsNotUsedAgain(t *testing.T) {
	dir, elsewhere := t.TempDir(), t.TempDir()
	l := open(t, disk.Dir(dir), tiny)
	defer l.Close()
	fill(t, l, 90)
	check(t, saveSnapshot(l, 90, 3))
	l.Compact(90)
	check(t, l.Save(State{Term: 4}, nil))
	check(t, l.Maintain())
	before := map[string]string{}
	for _, free := range l.free {
		linked := filepath.Join(elsewhere, filepath.Base(free.name))
		check(t, os.Link(filepath.Join(dir, free.name), linked))
		data, err := os.ReadFile(linked)
		check(t, err)
		before[linked] = string(data)
	}
	if len(before) == 0 {
		t.Fatal("no segment is free")
	}
	want := entries(91, 180, 4)
	for i := range want {
		check(t, l.Save(State{Term: 4}, want[i:i+1]))
		check(t, l.Maintain())
	}
	wantLog(t, l, want)
	for name, old := range before {
		if data, err := os.ReadFile(name); err != nil || string(data) != old {
			t.Errorf("%s has changed (%v)", name, err)
		}
	}
}
