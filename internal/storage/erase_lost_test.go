package storage

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestALostErasureDoesNotStandInForANewOne(t *testing.T) {
	t.Parallel()
	for _, lower := range []uint64{0, 1} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprintf("lower by %d, restart=%v", lower, restart), func(t *testing.T) {
				lost, kept := forked(100)
				n := newNode(t, lost, newMem(1), small)
				fork := lost.last()
				lost.grow(300)
				n.beginErasure()
				n.eraseDisk()
				index := n.voter.erasure.GetIndex() - lower
				n.goBack(kept, fork)
				if n.voter.erasure = nil; restart {
					n.shut()
					n.open()
				}
				kept.grow(400)
				n.settle()
				for _, name := range n.setAside() {
					must(t, n.fs.Remove(catalog.AbandonedDir+"/"+name))
				}
				kept.trimAll()
				n.voter.erasure = &pb.ErasureState{Index: index, Cut: n.sealed, Sealed: n.sealed}
				n.apply()
				if n.eraseDisk(); n.dirtyRuns() > 0 {
					t.Errorf("the erasure has ended, and %d runs have trimmed events", n.dirtyRuns())
				}
			})
		}
	}
}

func TestAnErasureTakesTheBundlesOfALostHistory(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		lost, kept := forked(100)
		fork, mem := lost.last(), newMem(1)
		n := newNode(t, lost, mem, small)
		n.seal()
		n.frozen = true
		for lost.last() < fork+2 {
			lost.grow(1)
		}
		n.apply()
		secret, stored := []byte("an event that the next history stores again"), make(chan error, 1)
		n.log.Append(wire.BundleName{Window: 1000, Door: 1, Count: 1}, wire.BundleSum(secret), secret, func(err error) { stored <- err })
		must(t, <-stored)
		if n.goBack(kept, fork); restart {
			n.shut()
			n.open()
		}
		n.sent, n.frozen = 0, false
		n.poll()
		kept.grow(200)
		n.beginErasure()
		for _, name := range n.setAside() {
			must(t, mem.Remove(catalog.AbandonedDir+"/"+name))
		}
		n.eraseDisk()
		for _, name := range mem.Files() {
			if file, _ := disk.ReadFile(mem, name); bytes.Contains(file, secret) {
				t.Errorf("restart=%v: %s still has the lost bundle", restart, name)
			}
		}
		n.check()
	}
}

func TestANodeThatHasLeftASetErasesALostHistoryToo(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		h, mem := newHistory(4, 40), newMem(1)
		n := newNode(t, h, mem, small)
		successor := n.voter.add(newMem(2), small)
		h.grow(400)
		n.seal()
		secret, stored := []byte("an event that the next history stores again"), make(chan error, 1)
		n.log.Append(wire.BundleName{Window: 1000, Door: 1, Count: 1}, wire.BundleSum(secret), secret, func(err error) { stored <- err })
		if must(t, <-stored); restart {
			n.shut()
			n.open()
		}
		// The new history lists the node only in another set. It is shorter, and so its erasure has a low index.
		runs := n.catalog.Runs()
		asOf, e := runs[len(runs)-1].After, &pb.ErasureState{Index: runs[0].Through, BeganMs: 7, Cut: runs[0].Through, Sealed: runs[0].Through}
		n.node.drawIncarnation()
		tell := func() {
			n.node.shown.Store(&shownAt{n.node.incarnation.Load(), asOf})
			n.node.UpdateLedger(&pb.LedgerUpdate{After: e.Cut, Through: e.Cut,
				State: &pb.SetState{Members: []*pb.SetMember{successor.member}, Sealed: e.Cut, SealedWindows: 2, Erasure: e, AsOf: asOf}})
		}
		eventually(t, "it has ended or waits", func() bool {
			tell()
			return n.report().GetErased() == e.Index || strings.Contains(n.problem(), catalog.AbandonedDir)
		})
		if aside := n.setAside(); len(aside) != 1 || n.report().GetErased() == e.Index {
			t.Fatalf("restart=%v: it has set aside %v of %v, and reports %v", restart, aside, n.catalog.Runs(), n.report())
		}
		must(t, mem.Remove(catalog.AbandonedDir+"/"+n.setAside()[0]))
		eventually(t, "it has ended", func() bool { tell(); return n.report().GetErased() == e.Index })
		for _, name := range mem.Files() {
			if file, _ := disk.ReadFile(mem, name); bytes.Contains(file, secret) || strings.HasPrefix(name, catalog.Dir+"/") {
				t.Errorf("restart=%v: %s still has events of the lost history", restart, name)
			}
		}
	}
}

func TestAnErasureKeepsUnsealedBundlesFromBeforeARestart(t *testing.T) {
	t.Parallel()
	h := newHistory(1, 40)
	n := newNode(t, h, newMem(1), small)
	h.grow(400)
	n.beginErasure()
	n.frozen = true
	h.grow(15)
	n.apply()
	n.shut()
	n.open()
	n.apply()
	n.eraseDisk()
	n.shut()
	n.open()
	n.apply()
	n.check()
}

// withArchivedRuns returns a lone node that has archived all that is due.
func withArchivedRuns(t *testing.T) (*node, *disk.Mem, *record) {
	h, objects, r := newHistory(3, 40), newMem(9), new(record)
	n := newNode(t, h, newMem(1), withBucket(archive.Folder{FS: objects}))
	h.grow(500)
	n.settle()
	must(t, n.tryArchive(r, true))
	return n, objects, r
}

// eraseDiskFirst takes an erasure to its step in the archive.
func (n *node) eraseDiskFirst() {
	n.beginErasure()
	n.eraseDisk()
	e := n.voter.erasure
	n.voter.erasure = &pb.ErasureState{Index: e.Index, Cut: e.Cut, Disks: e.Index}
}

func (n *node) eraseArchive(r *record) {
	n.until("the erasure ends in the archive", func() bool {
		n.eraseOnce(true)
		must(n.t, n.tryArchive(r, true))
		return n.report().GetArchiveErased() == n.voter.erasure.GetIndex()
	})
}

func TestAnErasureWaitsForALostHistorysLaterObject(t *testing.T) {
	t.Parallel()
	n, objects, r := withArchivedRuns(t)
	n.eraseDiskFirst()
	index := n.voter.erasure.GetIndex()
	lost := n.archiver.ObjectName(run.Info{Extent: run.Extent{After: index + 500, AfterDigest: 1, Through: index + 600, Digest: 2, Level: 1}, Events: 5, Bytes: 900})
	must(t, disk.Replace(objects, lost, func(io.Writer) error { return nil }))
	n.until("the erasure has listed the archive", func() bool {
		_ = n.tidy(Trims{First: n.history.first, Erase: index, Lead: true}) // the node reports it
		must(t, n.tryArchive(r, true))
		return n.report().GetArchiveErased() == index || strings.Contains(n.problem(), lost)
	})
	if n.report().GetArchiveErased() == index || !slices.Contains(objects.Files(), lost) {
		t.Fatalf("the archive holds %v, and the node reports %v", objects.Files(), n.report())
	}
	must(t, objects.Remove(lost))
	n.eraseArchive(r)
}

func TestARewriteOfAnObjectIsUploadedAtAnyAge(t *testing.T) {
	t.Parallel()
	n, _, r := withArchivedRuns(t)
	n.shut()
	n.options.KeepLocal = 7 * 24 * time.Hour
	n.open()
	n.eraseDiskFirst()
	n.poll()
	n.eraseOnce(true)
	rewritten := n.countRuns(isDue)
	must(t, n.tryArchive(r, true))
	if left := n.countRuns(isDue); rewritten == 0 || left > 0 {
		t.Errorf("of %d rewritten runs, %d wait for their upload", rewritten, left)
	}
}

func TestAnObjectThatArrivesAfterAnErasureIsDeleted(t *testing.T) {
	t.Parallel()
	n, objects, r := withArchivedRuns(t)
	before := objects.Clone()
	n.eraseDiskFirst()
	n.eraseArchive(r)
	e, clean := n.voter.erasure, objects.Files()
	n.voter.erasure = &pb.ErasureState{Index: e.Index, Cut: e.Cut, Disks: e.Index, Done: e.Index}
	n.poll()
	must(t, n.tryArchive(r, true))
	for _, name := range before.Files() {
		must(t, disk.Replace(objects, name, func(w io.Writer) error {
			file, err := disk.ReadFile(before, name)
			if err == nil {
				_, err = w.Write(file)
			}
			return err
		}))
	}
	if len(objects.Files()) == len(clean) {
		t.Fatal("the erasure has replaced no object")
	}
	for range 2 { // the second round is after the grace
		n.mu.Lock()
		n.serviceMilli += time.Minute.Milliseconds()
		n.mu.Unlock()
		_, err := n.archiver.Round(t.Context(), true)
		must(t, err)
	}
	if !slices.Equal(objects.Files(), clean) {
		t.Errorf("the erasure left %v, and the archive now holds %v", clean, objects.Files())
	}
}

func TestANodeThatMissedAnErasureUploadsNoOldRun(t *testing.T) {
	t.Parallel()
	h, objects := newHistory(3, 40), newMem(9)
	nodes := three(t, h, withBucket(archive.Folder{FS: objects}))
	removed, v := nodes[0], nodes[0].voter
	h.grow(500)
	v.settle()
	old := removed.runs()[0]
	v.members = nodes[1:]
	v.beginErasure()
	e := v.erasure
	v.erasure = &pb.ErasureState{Index: e.Index, Cut: e.Cut, Disks: e.Index, Done: e.Index}
	v.poll()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	if err := removed.archiver.Put(ctx, old); err == nil || slices.Contains(objects.Files(), removed.archiver.ObjectName(old.Info)) {
		t.Errorf("the upload gave %v, and the archive holds %v", err, objects.Files())
	}
}

func TestAnObjectThatAPlainTrimReplacesAfterAnErasureIsNotLate(t *testing.T) {
	t.Parallel()
	n, objects, r := withArchivedRuns(t)
	n.eraseDiskFirst()
	n.eraseArchive(r)
	e := n.voter.erasure
	n.voter.erasure = &pb.ErasureState{Index: e.Index, Cut: e.Cut, Disks: e.Index, Done: e.Index}
	n.options.KeepLocal = time.Hour
	restart := func() {
		n.shut()
		n.open()
		n.apply()
	}
	restart()
	n.history.trimAll()
	n.apply()
	n.reclaim(true)
	must(t, n.tryArchive(r, true))
	restart()
	must(t, n.tryArchive(r, true))
	if needless, late := n.archiver.Needless(); len(needless) == 0 || len(late) > 0 {
		t.Fatalf("of the needless objects %v, these count as late: %v", needless, late)
	}
	n.mu.Lock()
	n.serviceMilli += time.Minute.Milliseconds()
	n.mu.Unlock()
	change, err := n.archiver.Round(t.Context(), true)
	if left := len(r.runs) - len(change.GetRemove()); err != nil || left != len(objects.Files()) || slices.ContainsFunc(objects.Files(), objectHasEvents) {
		t.Errorf("after the grace the ledger names %d runs, and the archive holds %v (%v)", left, objects.Files(), err)
	}
}
