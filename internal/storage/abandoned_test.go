package storage

import (
	"math"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestAnErasureWaitsWhileALostHistoryMayHoldLastCopies(t *testing.T) {
	t.Parallel()
	lost, kept := forked(100)
	fork := lost.last()
	n := newNode(t, lost, newMem(1), small)
	lost.grow(300)
	n.settle()
	n.shut()
	n.goBack(kept, fork)
	n.open()
	kept.grow(400)
	n.beginErasure()
	aside, index := n.setAside(), n.voter.erasure.GetIndex()
	n.until("the erasure has come to its last step", func() bool {
		_ = n.tidy(Trims{First: kept.first, Erase: index}, JobErase) // the node reports it
		return n.report().GetErased() == index || strings.Contains(n.problem(), catalog.AbandonedDir)
	})
	if n.report().GetErased() == index || len(aside) == 0 || !slices.Equal(n.setAside(), aside) {
		t.Fatalf("of the runs %v, the erasure has left %v, and the node reports %v", aside, n.setAside(), n.report())
	}
	for _, name := range aside {
		must(t, n.fs.Remove(path.Join(catalog.AbandonedDir, name)))
	}
	n.eraseDisk()
}

func TestAnErasureDeletesARunThatWasFoundWrong(t *testing.T) {
	t.Parallel()
	v, _ := withWrongRun(t, func(fs disk.FS) disk.FS { return fs })
	v.until("the run is set aside", func() bool {
		return slices.ContainsFunc(v.nodes, func(n *node) bool { return len(n.setAside()) > 0 })
	})
	for _, n := range v.nodes {
		if must(t, n.catalog.Sweep(v.history.last())); len(n.setAside()) > 0 {
			t.Errorf("the sweep has left %v", n.setAside())
		}
	}
}

func TestAnErasureFromBeforeTheHistoriesPartedLeavesTheLostOneAlone(t *testing.T) {
	t.Parallel()
	lost, kept := forked(100)
	fork := lost.last()
	n := newNode(t, lost, newMem(1), small)
	lost.grow(300)
	n.beginErasure()
	n.eraseDisk()
	n.shut()
	n.goBack(kept, fork)
	n.voter.erasure = &pb.ErasureState{Index: fork, Cut: fork, Sealed: fork}
	n.open()
	n.seal()
	n.until("the lost runs are set aside", func() bool { return len(n.catalog.Runs().From(fork)) == 0 })
	aside := n.setAside()
	if n.eraseDisk(); len(aside) == 0 || !slices.Equal(n.setAside(), aside) {
		t.Errorf("of the runs %v, the erasure has left %v", aside, n.setAside())
	}
}

func TestAnErasureDeletesARunThatACrashAndADamagedReplacementHadSetAside(t *testing.T) {
	t.Parallel()
	h := newHistory(3, 40)
	h.grow(300)
	n := three(t, h, small)[0]
	mem := n.fs.(*disk.Mem)
	n.seal()
	before, old := mem.Clone(), n.runs()[0]
	n.settle()
	merged := n.runs()[0]
	n.shut()
	bringBack(t, before, mem, old)
	must(t, mem.Corrupt(fileOf(merged), merged.Bytes-1, 1))
	if n.open(); len(n.setAside()) != 1 {
		t.Fatalf("it has set aside %v", n.setAside())
	}
	n.repairer.Suspect(&run.Error{Run: merged.Info})
	n.until("the run is repaired", n.sound)
	n.beginErasure()
	index := n.voter.erasure.GetIndex()
	n.until("the erasure has come to its last step", func() bool {
		_ = n.tidy(Trims{First: h.first, Erase: index}, JobErase) // the node reports it
		return n.report().GetErased() == index || strings.Contains(n.problem(), catalog.AbandonedDir)
	})
	if n.check(); len(n.setAside()) > 0 {
		t.Errorf("the erasure has left %v: %s", n.setAside(), n.problem())
	}
}

func TestAnErasureWaitsForAbandonedBundles(t *testing.T) {
	t.Parallel()
	h := newHistory(3, 40)
	n := newNode(t, h, newMem(1), small)
	h.grow(20)
	n.apply()
	file, err := n.log.Export(catalog.AbandonedDir, n.log.Names(bundlelog.Windows{End: math.MaxUint64}))
	must(t, err)
	h.grow(400)
	n.beginErasure()
	index := n.voter.erasure.GetIndex()
	n.until("the erasure has come to its last step", func() bool {
		_ = n.tidy(Trims{First: h.first, Erase: index}, JobErase) // the node reports it
		return n.report().GetErased() == index || strings.Contains(n.problem(), catalog.AbandonedDir)
	})
	if n.report().GetErased() == index || len(n.setAside()) != 1 {
		t.Fatalf("the erasure has left %v, and the node reports %v", n.setAside(), n.report())
	}
	must(t, n.fs.Remove(file))
	n.eraseDisk()
}

func TestANewNodeSharesItsRunsThoughItRestartsBeforeItsFirstRoundAndIsCut(t *testing.T) {
	t.Parallel()
	h := newHistory(2, 100)
	h.grow(200)
	v := newVoter(t, h)
	v.id = 1
	old := v.add(newMem(1), small)
	old.settle()
	erased := v.sealed
	v.erasure = &pb.ErasureState{Index: erased, Cut: erased, Sealed: erased, Disks: erased, Done: erased}
	old.set.erasure.ended.Store(erased)
	fresh := v.add(newMem(2), small)
	v.until("the new node has the runs", fresh.sound)
	fresh.shut()
	v.goBack(h, v.sealed)
	fresh.open()
	v.seal()
	for _, r := range fresh.runs() {
		if !fresh.set.erasure.mayShare(erased, r) {
			t.Errorf("it keeps %s to itself", r.Name())
		}
	}
}

func TestAnErasureDeletesAnIndexThatWasSetAside(t *testing.T) {
	t.Parallel()
	n, _, _ := withArchivedRuns(t)
	index := n.runs()[0]
	held, err := disk.ReadFile(n.fs, path.Join(catalog.Dir, index.File()))
	must(t, err)
	index.Digest++ // as that of a lost history
	must(t, n.fs.MkdirAll(catalog.AbandonedDir))
	must(t, disk.WriteFile(n.fs, path.Join(catalog.AbandonedDir, index.File()), held))
	n.beginErasure()
	if n.eraseDisk(); !index.Archived || len(n.setAside()) > 0 {
		t.Errorf("of %v, the erasure has left %v", index, n.setAside())
	}
}
