package storage

import (
	"bytes"
	"testing"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestALoneNodeMakesADamagedIndexOfSubjectsAgain(t *testing.T) {
	t.Parallel()
	h, fs := withParcels(newHistory(1, 40), 500), newMem(1)
	h.grow(400)
	n := newNode(t, h, fs, small)
	n.settle()
	r := n.runs()[0]
	// Going back from the end, this is the first byte that the run can be opened without.
	file, err := disk.ReadFile(fs, fileOf(r))
	must(t, err)
	offset := r.Bytes
	for err = run.ErrDamaged; err != nil; file[offset] ^= 1 {
		offset--
		file[offset] ^= 1
		_, err = run.Open(r.Info, bytes.NewReader(file))
	}
	must(t, fs.Corrupt(fileOf(r), offset, 1))
	n.check()
	n.repairer.Suspect(&run.Error{Run: r.Info})
	n.untilRepaired()
	n.checkSubject("busy", false)
}

func TestALoneNodeTakesADamagedIndexFromItsObject(t *testing.T) {
	t.Parallel()
	n := setWith(t, newHistory(1, 40), archive.Folder{FS: newMem(9)})[0]
	must(t, n.tryArchive(new(record), true))
	r := n.runs()[0]
	must(t, n.fs.(*disk.Mem).Corrupt(fileOf(r), 10, 1))
	n.repairer.Suspect(&run.Error{Run: r.Info})
	n.untilRepaired()
}

func (n *node) untilRepaired() {
	n.t.Helper()
	n.until("the repair has been tried", func() bool { return !n.repairer.Busy() || n.problem() != "" })
	if !n.sound() {
		n.t.Fatal(n.problem())
	}
	n.check()
}
