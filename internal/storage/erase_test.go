package storage

import (
	"errors"
	"io"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/remote"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// beginErasure trims a little, and takes the last two cuts for an erasure's. Merging is over by then.
func (v *voter) beginErasure() {
	v.settle()
	v.history.trimSome()
	_, cut := v.history.cutsThrough(v.applied.Load())
	_, index := v.history.cutsThrough(cut - 1)
	v.erasure = &pb.ErasureState{Index: index, Cut: cut, Sealed: cut}
	v.poll()
}

func (n *node) eraseOnce(lead bool) {
	index := n.voter.erasure.GetIndex()
	must(n.t, n.tidy(Trims{First: n.history.first, Erase: index, Lead: lead}))
}

func (n *node) eraseDisk() {
	n.until("the erasure ends on the disk", func() bool {
		n.eraseOnce(false)
		return n.report().GetErased() == n.voter.erasure.GetIndex()
	})
}

// dirtyRuns counts the runs from before the erasure that hold a trimmed event.
func (n *node) dirtyRuns() int { return n.countRuns(n.isDirty) }

func (n *node) isDirty(r catalog.Run) bool {
	h, err := n.catalog.Hold(r)
	must(n.t, err)
	defer h.Release()
	dirty, err := h.HoldsTrimmed(n.history.first)
	must(n.t, err)
	return dirty && r.After < n.voter.erasure.GetIndex()
}

func TestAnErasureEndsOnlyWithTheTrimsThatItIsFor(t *testing.T) {
	t.Parallel()
	h := newHistory(1, 40)
	n := newNode(t, h, newMem(1), small)
	h.grow(400)
	n.beginErasure()
	index := n.voter.erasure.GetIndex()
	for range 3 {
		must(t, n.tidy(Trims{Erase: index, First: func(wire.ShardID) wire.Seq { return 0 }})) // during a backup
		must(t, n.tidy(Trims{First: func(wire.ShardID) wire.Seq { return 1 }}))               // by a former leader
		n.until("the windows are let go", func() bool { return n.layout.Load().windows[0].After == n.sealed })
	}
	if n.report().GetErased() != 0 || n.dirtyRuns() == 0 {
		t.Fatalf("the node reports %v, with %d runs to rewrite", n.report(), n.dirtyRuns())
	}
	n.eraseDisk()
	n.shut()
	n.open()
	if n.apply(); n.dirtyRuns() > 0 || n.report().GetErased() != index {
		t.Errorf("the node reports %v, with %d runs to rewrite", n.report(), n.dirtyRuns())
	}
	n.check()
}

func TestNoPeerCopiesErasedEventsFromAnOldDisk(t *testing.T) {
	t.Parallel()
	h := newHistory(2, 40)
	old := newNode(t, h, newMem(1), small)
	v := old.voter
	h.grow(400)
	v.beginErasure()
	v.erasure = &pb.ErasureState{Index: v.erasure.Index, Cut: v.erasure.Cut, Disks: v.erasure.Index, Done: v.erasure.Index}
	wiped := v.add(newMem(2), small)
	v.until("a copy has been refused", func() bool {
		wiped.mu.Lock()
		defer wiped.mu.Unlock()
		return wiped.anyFailed() || wiped.runs().Reach(catalog.Origin) >= v.sealed
	})
	old.eraseDisk()
	if v.apply(); wiped.dirtyRuns() > 0 {
		t.Errorf("the wiped node has %d runs with erased events", wiped.dirtyRuns())
	}
	wiped.check()
}

func TestAnErasureClearsWhatFormerLeadersLeftInTheArchive(t *testing.T) {
	t.Parallel()
	h, objects, r := newHistory(3, 40), newMem(9), new(record)
	n := newNode(t, h, newMem(1), withBucket(archive.Folder{FS: objects}))
	h.grow(500)
	n.settle()
	must(t, n.tryArchive(r, true))
	before := objects.Files()
	must(t, disk.Replace(objects, before[0]+".BROKEN", func(io.Writer) error { return nil }))

	// A merge of two archived runs was uploaded, and its leader lost before the commit.
	stray, err := n.rewrite(t.Context(), n.runs()[:2], 2, nil)
	must(t, err)
	must(t, n.archiver.Upload(t.Context(), catalog.Run{Info: stray}))
	must(t, n.catalog.Remove(catalog.Run{Info: stray}))
	n.runsChanged()
	must(t, n.tryArchive(r, false))

	n.beginErasure()
	n.eraseDisk()
	e := n.voter.erasure
	n.voter.erasure = &pb.ErasureState{Index: e.Index, Cut: e.Cut, Disks: e.Index}
	n.until("the erasure ends in the archive", func() bool {
		n.eraseOnce(true)
		must(t, n.tryArchive(r, true))
		return n.report().GetArchiveErased() == e.Index
	})
	if files := objects.Files(); n.dirtyRuns() > 0 || len(files) != len(r.runs) || slices.Contains(files, n.archiver.ObjectName(stray)) {
		t.Errorf("the archive holds %v, and the ledger %v", files, r.runs)
	}
	n.check()
}

// unsyncedRemovals fails the sync that follows each removal, which leaves the folder as a process that dies between the two does.
type unsyncedRemovals struct {
	*disk.Mem
	removed atomic.Bool
}

func (u *unsyncedRemovals) Remove(name string) error {
	err := u.Mem.Remove(name)
	u.removed.Store(err == nil)
	return err
}

func (u *unsyncedRemovals) SyncDir(dir string) error {
	if u.removed.Swap(false) {
		return disk.ErrStopped
	}
	return u.Mem.SyncDir(dir)
}

func TestNoPowerCutBringsErasedObjectsBackToTheArchive(t *testing.T) {
	t.Parallel()
	h, objects, r := newHistory(3, 40), &unsyncedRemovals{Mem: newMem(9)}, new(record)
	n := newNode(t, h, newMem(1), withBucket(archive.Folder{FS: objects}))
	h.grow(500)
	n.settle()
	must(t, n.tryArchive(r, true))
	n.beginErasure()
	n.eraseDisk()
	e := n.voter.erasure
	n.voter.erasure = &pb.ErasureState{Index: e.Index, Cut: e.Cut, Disks: e.Index}
	n.until("the erasure ends in the archive", func() bool {
		n.eraseOnce(true)
		must(t, n.tryArchive(r, true))
		return n.report().GetArchiveErased() == e.Index
	})
	for range 20 {
		cut := objects.Clone()
		if cut.Crash(); !slices.Equal(cut.Files(), objects.Files()) {
			t.Fatalf("the erasure left %v, and a power cut %v", objects.Files(), cut.Files())
		}
	}
}

func TestANodeErasesASetThatItHasLeftOnlyOnAStateThatIsNewEnough(t *testing.T) {
	t.Parallel()
	h := newHistory(4, 40)
	n := newNode(t, h, newMem(1), small)
	h.grow(400)
	n.beginErasure()
	successor := n.voter.add(newMem(2), small)
	n.seal()
	runs, e := len(n.catalog.Runs()), n.voter.erasure
	leave := func(asOf uint64) (leaving bool) {
		state := n.setState()
		state.Members, state.AsOf = []*pb.SetMember{successor.member}, asOf
		n.node.UpdateLedger(&pb.LedgerUpdate{Set: uint32(n.voter.id), State: state, After: n.sealed, Through: n.sealed})
		n.mu.Lock()
		defer n.mu.Unlock()
		return n.set.erasure.left
	}
	if leave(n.applied.Load()-1) || len(n.catalog.Runs()) != runs {
		t.Fatal("it acted on a state from before one that lists it")
	}
	eventually(t, "its files are erased", func() bool { return leave(n.applied.Load()) && n.report().GetErased() == e.Index })
	if left := n.catalog.Runs(); len(left.Overlap(0, e.Index)) > 0 || n.report().GetComplete() != catalog.Origin {
		t.Errorf("it has %v, and reports %v", left, n.report())
	}
}

func TestANodeThatHasLeftASetKeepsItsRunsUntilMostMembersHaveThem(t *testing.T) {
	t.Parallel()
	h := newHistory(4, 40)
	nodes := three(t, h, small)
	left, v := nodes[0], nodes[0].voter
	h.grow(400)
	v.beginErasure()
	runs, e := left.catalog.Runs(), v.erasure
	tell := func() {
		state := v.setState()
		state.AsOf = v.applied.Load()
		left.node.UpdateLedger(&pb.LedgerUpdate{State: state, After: v.sealed, Through: v.sealed})
	}
	v.members = nodes[1:]
	for _, n := range v.members {
		n.shut()
	}
	own := nodes[1].fs
	for i, n := range v.members {
		n.fs = newMem(uint64(7 + i))
		n.open()
	}
	v.until("it waits or has ended", func() bool {
		tell()
		report, err := left.node.Report(t.Context())
		must(t, err)
		return strings.Contains(report.GetSets()[0].GetProblem(), "only copy") || left.report().GetErased() == e.Index
	})
	if !slices.Equal(left.catalog.Runs(), runs) {
		t.Fatalf("of the only copies, it has kept %v", left.catalog.Runs())
	}
	nodes[1].shut()
	nodes[1].fs = own
	nodes[1].open()
	v.until("it has ended", func() bool { tell(); return left.report().GetErased() == e.Index })
}

func TestALateBundleFromBeforeAnErasureIsNotStored(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*node){
		"at once": func(*node) {},
		"after a failed sync": func(n *node) {
			n.node.drawIncarnation()
			n.planOnce(false)
		},
		"after a restart": func(n *node) {
			n.shut()
			n.open()
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(5, 40)
			n := newNode(t, h, newMem(1), small)
			h.grow(200)
			n.beginErasure()
			n.eraseDisk()
			meanwhile(n)
			answers, up := make(chan error, 1), make(chan struct{}, 1)
			link := remote.NewLink(n.net, n.cfg.Clock, n.member, remote.LinkEvents{Up: func() { up <- struct{}{} },
				Receipt: func(wire.BundleName, wire.Receipt) { answers <- errors.New("it gave a receipt") },
				Refused: func(wire.BundleName, error) { answers <- nil }})
			defer link.Close()
			<-up
			link.Send(n.voter.id, wire.BundleName{Window: n.setState().GetSealedWindows() - 2, Door: 1}, []byte("secret"))
			must(t, <-answers)
		})
	}
}

func TestABundleThatAPeerSendsAfterAnErasureIsNotStored(t *testing.T) {
	t.Parallel()
	h := newHistory(5, 40)
	nodes := three(t, h, small)
	n, peer := nodes[0], nodes[1]
	h.grow(200)
	n.beginErasure()
	n.eraseDisk()
	// The peer has a copy in a segment that it still needs.
	name, body := wire.BundleName{Window: n.setState().GetSealedWindows() - 2, Door: 1}, []byte("secret")
	stored := make(chan error, 1)
	peer.mu.Lock() // so that it plans no drop
	peer.log.SetFloor(0)
	for _, name := range []wire.BundleName{{Window: name.Window + 9}, name, {Window: name.Window + 10}} {
		peer.log.Append(name, wire.BundleSum(body), body, func(err error) { stored <- err })
		must(t, <-stored)
	}
	peer.mu.Unlock()
	if _, err := n.fetchBundle(t.Context(), &pb.Verdict{Name: name.AppendTo(nil), Sum: wire.BundleSum(body)}, func(err error) { stored <- err }); err != nil {
		t.Fatal(err)
	}
	if err := <-stored; !errors.Is(err, bundlelog.ErrErased) {
		t.Errorf("storing it gave %v", err)
	}
}

func TestNoOtherJobBringsErasedEventsBackFromTheArchive(t *testing.T) {
	t.Parallel()
	h, r := newHistory(6, 40), new(record)
	n := newNode(t, h, newMem(1), withBucket(archive.Folder{FS: newMem(9)}))
	h.grow(500)
	n.settle()
	must(t, n.tryArchive(r, true))
	h.trimSome()
	var earlier []wire.Seq
	for id := range h.streams {
		earlier = append(earlier, h.first(wire.ShardID(id)))
	}
	last := h.lastTrim()
	h.trimAll()
	h.grow(100)
	n.beginErasure()
	n.eraseDisk()

	must(t, n.tidy(Trims{First: func(id wire.ShardID) wire.Seq { return earlier[id] }, Last: last, Lead: true}, JobReclaim))
	if dirty := n.countRuns(func(r catalog.Run) bool { return !r.Archived && n.isDirty(r) }); dirty > 0 {
		t.Errorf("%d runs on the disk have events that were trimmed before the erasure", dirty)
	}
}

func TestAnErasureRemovesADraftThatCouldNotBeDiscarded(t *testing.T) {
	t.Parallel()
	h, mem := newHistory(7, 40), newMem(1)
	n := newNode(t, h, mem, small)
	h.grow(200)
	n.beginErasure()
	const left = catalog.Dir + "/999999.tmp"
	must(t, disk.Replace(mem, left, func(io.Writer) error { return nil }))
	inUse, err := n.catalog.Draft(func(io.Writer) (catalog.Run, error) { return catalog.Run{}, nil })
	must(t, err)
	defer inUse.Discard()
	n.eraseDisk()
	drafts := slices.DeleteFunc(runFiles(mem), func(name string) bool { return path.Ext(name) != ".tmp" })
	if len(drafts) == 0 || slices.Contains(drafts, left) {
		t.Errorf("the drafts are %v, of which only %s should have gone", drafts, left)
	}
}
