package disk

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

type syncsNoted struct {
	FS
	names *[]string
}

func (s syncsNoted) Open(name string) (File, error) {
	f, err := s.FS.Open(name)
	return syncNoted{f, func() { *s.names = append(*s.names, name) }}, err
}

type syncNoted struct {
	File
	note func()
}

func (f syncNoted) Sync() error {
	f.note()
	return f.File.Sync()
}

func TestSyncTreePassesOverOnlyTheEmptyFilesThatStandForTheirNames(t *testing.T) {
	mem := NewMem(rand.New(rand.NewPCG(1, 1)))
	for name, data := range map[string]string{"empty": "", "evicted": "", "index": "x"} {
		f, err := mem.Create(name)
		if err == nil && data != "" {
			_, err = f.WriteAt([]byte(data), 0)
		}
		if err != nil || f.Close() != nil {
			t.Fatal(err)
		}
	}
	var synced []string
	err := SyncTree(syncsNoted{mem, &synced}, func(name string) bool { return name != "empty" })
	mem.Crash()
	left, failed := mem.List(".")
	if err = errors.Join(err, failed); err != nil || !slices.Equal(synced, []string{"empty", "index"}) || len(left) != 3 {
		t.Errorf("it has synced %v, and a power cut has left %v: %v", synced, left, err)
	}
}
