package storage

import (
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// badSector fails to read one byte of a file, until another file takes its name.
type badSector struct {
	disk.FS
	name     string
	offset   int64
	replaced atomic.Bool
}

type fileWithBadSector struct {
	disk.File
	offset int64
}

func (b *badSector) Open(name string) (disk.File, error) {
	file, err := b.FS.Open(name)
	if err == nil && name == b.name && !b.replaced.Load() {
		file = fileWithBadSector{file, b.offset}
	}
	return file, err
}

func (b *badSector) Rename(from, to string) error {
	b.replaced.CompareAndSwap(false, to == b.name)
	return b.FS.Rename(from, to)
}

func (f fileWithBadSector) ReadAt(b []byte, offset int64) (int, error) {
	if offset <= f.offset && f.offset < offset+int64(len(b)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, offset)
}

func TestARunWithAnUnreadableSectorOnEachNodeIsRepaired(t *testing.T) {
	t.Parallel()
	h := newHistory(3, 400)
	h.grow(2000)
	nodes := three(t, h, small)
	nodes[0].settle()
	r := slices.MaxFunc(nodes[0].runs(), func(a, b catalog.Run) int { return int(a.Bytes - b.Bytes) })
	for _, n := range nodes {
		n.shut()
	}
	for i, offset := range []int64{r.Bytes - 1, r.Bytes - 1, 0} {
		nodes[i].fs = &badSector{FS: nodes[i].fs, name: fileOf(r), offset: offset}
		nodes[i].open()
	}
	nodes[0].apply()
	for _, n := range nodes {
		n.repairer.Suspect(&run.Error{Run: r.Info})
	}
	for _, n := range nodes {
		n.until("the run is repaired", n.sound)
		n.check()
	}
}

func TestALastingFailureToReadARunDoesNotStopARecovery(t *testing.T) {
	t.Parallel()
	n, _, _ := setAfterLostTrims(t, 100, 6, true, newMem(1))
	r := n.catalog.Runs()[0]
	n.shut()
	n.fs = &badSector{FS: n.fs, name: fileOf(r), offset: r.Bytes - 1}
	n.open()
	if n.recover() == nil {
		t.Fatal("one failed read counted as damage")
	}
	eventually(t, "the folder has entered the epoch", func() bool {
		time.Sleep(200 * time.Millisecond)
		return n.recover() == nil
	})
}
