package storage

import (
	"bytes"
	"testing"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestAnObjectWithADamagedIndexIsWrittenAgain(t *testing.T) {
	t.Parallel()
	for _, part := range []string{"footer", "top", "page"} {
		objects, r := newMem(9), new(record)
		n := setWith(t, newHistory(1, 40), archive.Folder{FS: objects})[0]
		must(t, n.tryArchive(r, true))
		in := n.runs()[0]
		h, err := n.catalog.Hold(in)
		must(t, err)
		name, offsets := n.archiver.ObjectName(in.Info), map[string]int64{"footer": in.Bytes - 1, "top": in.Bytes - 120, "page": h.IndexOffset()}
		h.Release()
		sound, err := disk.ReadFile(objects, name)
		must(t, err)
		must(t, objects.Corrupt(name, offsets[part], 1))
		if _, err = n.objectStates(); err != nil || n.problem() == "" {
			t.Fatalf("a survey has not found the damaged %s (%v)", part, err)
		}
		must(t, n.tidy(Trims{}, JobMergeWindows))
		must(t, n.tryArchive(r, false))
		if now, err := disk.ReadFile(objects, name); err != nil || !bytes.Equal(now, sound) || n.problem() != "" || n.runs()[0] != in {
			t.Errorf("the %s has not been repaired (%v), and the problem is %q", part, err, n.problem())
		}
		n.check()
	}
}
