package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/store/archive"
	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	commonEntries    = 230
	oldTerm, newTerm = 2, 3
)

// common returns the entries that a history which is given up shares with the one that replaces it.
func common(entries int) *history {
	h := newHistory(1, 12)
	h.grow(entries)
	return h
}

// fork is a history that lost its end, and the one that went on in its place.
type fork struct {
	old, current *history
	end          uint64 // the last index that they share
}

func newFork() fork {
	f := fork{old: common(commonEntries), current: common(commonEntries), end: catalog.Origin + commonEntries}
	f.old.grow(200)
	f.current.rand = rand.New(rand.NewPCG(2, 2))
	f.current.grow(400)
	return f
}

func stateAt(index uint64) StateAt {
	h := common(int(index - catalog.Origin))
	return func(id wire.ShardID) (wire.Token, wire.Seq) { return h.streams[id].token, h.streams[id].next() }
}

// lastCommonCut is where a snapshot of both histories can be.
func lastCommonCut(t *testing.T) uint64 {
	n := newNode(t, common(commonEntries), newMem(0), small)
	n.settle()
	return n.snapshot
}

// restart opens the store again with the history that its log now has.
func (n *node) restart(h *history, snapshot uint64, log LogEnd) error {
	must(n.t, n.Close())
	n.history, n.snapshot = h, snapshot
	n.open()
	return n.Reconcile(log, stateAt(snapshot))
}

func (n *node) extents() (all []string) {
	for _, r := range n.catalog.Runs() {
		all = append(all, fmt.Sprint(r.Extent))
	}
	return all
}

func (n *node) mustStraddle(index uint64) {
	n.t.Helper()
	if r, _ := n.catalog.Runs().Next(index); r.After >= index || r.Through <= catalog.Origin+commonEntries {
		n.t.Fatalf("no run holds both entry %d and lost ones: %v", index, n.extents())
	}
}

func TestRunsPastTheEndOfTheLogAreAbandoned(t *testing.T) {
	cut := lastCommonCut(t)
	for _, archived := range []bool{false, true} {
		for _, snapshot := range []uint64{catalog.Origin, cut} {
			f, fs := newFork(), newMem(1)
			n := newNode(t, f.old, fs, withBucket(archive.Folder{FS: newMem(9)}))
			n.settle()
			if n.mustStraddle(cut); archived {
				must(t, n.tryArchive(new(record), true))
			}
			must(t, n.restart(f.current, snapshot, LogEnd{f.end, f.end, oldTerm}))
			n.settle()
			n.check()
			if names, _ := fs.List(catalog.AbandonedDir); len(names) == 0 {
				t.Error("the lost events were not kept for the operator")
			}
		}
	}
}

func TestCrashWhileAbandoningRuns(t *testing.T) {
	cut := lastCommonCut(t)
	for step, err := 0, disk.ErrStopped; errors.Is(err, disk.ErrStopped); step++ {
		f, fs := newFork(), newMem(uint64(step))
		n := newNode(t, f.old, fs, small)
		n.settle()
		must(t, n.Close())
		n.history, n.snapshot = f.current, cut
		n.open()
		fs.StopAfter(step)
		log := LogEnd{f.end, f.end, oldTerm}
		err = n.Reconcile(log, stateAt(cut))
		if _, doubted := n.catalog.FindMark(catalog.Doubt); doubted { // from then on the log may grow
			log = LogEnd{f.current.last(), f.current.last(), newTerm}
		}
		must(t, n.Close())
		fs.Crash()
		must(t, n.restart(f.current, cut, log))
		n.settle()
		n.check()
	}
}

func TestAShortenedRunGivesWayToThePeersRuns(t *testing.T) {
	f, cut := newFork(), lastCommonCut(t)
	peer := newNode(t, f.current, newMem(2), small)
	peer.settle()
	n := newNode(t, f.old, newMem(1), small, peer)
	n.settle()
	n.mustStraddle(cut)
	must(t, n.restart(f.current, cut, LogEnd{f.end, f.end, oldTerm}))
	n.settle()
	n.check()
	if !slices.Equal(n.extents(), peer.extents()) {
		t.Errorf("the server has %v, and its peer %v", n.extents(), peer.extents())
	}
}

// copiedAhead returns a server that has copied runs of the old history from well past its own log.
func copiedAhead(t *testing.T, f fork, through uint64) *node {
	source, n := newNode(t, f.old, newMem(2), small), newNode(t, f.current, newMem(1), small)
	source.term.Store(oldTerm)
	source.settle()
	must(t, n.Fetch(t.Context(), source.member, through))
	return n
}

func TestANewTermRefutesRunsThatWereCopiedAhead(t *testing.T) {
	f, cut := newFork(), lastCommonCut(t)
	n := copiedAhead(t, f, cut)
	copied := n.extents()
	must(t, n.restart(f.current, cut, LogEnd{cut, cut, oldTerm}))
	if n.mustStraddle(cut); !slices.Equal(n.extents(), copied) {
		t.Fatalf("a restart left %v of %v", n.extents(), copied)
	}
	must(t, n.Confirm(f.end, oldTerm))
	if err := n.Confirm(f.end+1, newTerm); err == nil || !strings.Contains(err.Error(), "given up") {
		t.Fatalf("the first entry of the new history gave %v", err)
	}
	must(t, n.restart(f.current, cut, LogEnd{f.current.last(), f.current.last(), newTerm}))
	n.settle()
	n.check()
}

func TestANewTermAfterTheCopiedRunsRefutesNothing(t *testing.T) {
	n := copiedAhead(t, newFork(), lastCommonCut(t))
	end := n.catalog.Runs().Reach(catalog.Origin)
	must(t, errors.Join(n.Confirm(end, oldTerm), n.Confirm(end+1, newTerm)))
	if marks := n.catalog.Marks(); len(marks) > 0 {
		t.Errorf("%v are left", marks)
	}
}

func TestASnapshotIsNotJoinedToRunsOfAnotherHistory(t *testing.T) {
	f := newFork()
	peer := newNode(t, f.current, newMem(3), small)
	peer.term.Store(newTerm)
	peer.settle()

	lostItsLog := newNode(t, f.old, newMem(4), small)
	lostItsLog.settle()
	must(t, lostItsLog.Close())
	lostItsLog.history, lostItsLog.snapshot = f.current, catalog.Origin
	lostItsLog.open()
	must(t, lostItsLog.Reconcile(LogEnd{}, nil))
	if newNode(t, f.current, newMem(5), small).Fetch(t.Context(), lostItsLog.member, f.end) == nil {
		t.Error("a server gave out runs that its log does not account for")
	}
	for _, n := range []*node{lostItsLog, copiedAhead(t, f, f.end+100)} {
		must(t, n.Fetch(t.Context(), peer.member, peer.snapshot))
		n.resume(peer.snapshot)
		must(t, n.Confirm(peer.snapshot+1, newTerm))
		n.settle()
		n.check()
	}
}

func TestAPeerLeftWithAnOldHistoryGivesNoRuns(t *testing.T) {
	f := newFork()
	stale, n := newNode(t, f.old, newMem(2), small), newNode(t, f.current, newMem(1), small)
	stale.settle()
	must(t, errors.Join(stale.Confirm(f.old.last(), oldTerm), n.Confirm(f.end+1, newTerm)))
	if err := n.Fetch(t.Context(), stale.member, stale.snapshot); err == nil || len(n.catalog.Runs()) > 0 {
		t.Errorf("the server took %v (%v)", n.extents(), err)
	}
}
