package storage

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/storage/catalog"
)

func TestRunsDependOnTheLogAlone(t *testing.T) {
	t.Parallel()
	h := newHistory(2, 100)
	steady, restarted, late := newNode(t, h, newMem(1), small), newNode(t, h, newMem(2), small), newNode(t, h, newMem(3), small)
	for round := range 10 {
		h.grow(47)
		steady.settle()
		if restarted.apply(); round%3 == 0 {
			restarted.settle()
		}
		restarted.shut()
		restarted.open()
	}
	restarted.settle()
	late.settle()
	sameRuns(t, []*node{steady, restarted, late})
}

func TestANodeRefusesADamagedCopyAndTakesASoundOne(t *testing.T) {
	t.Parallel()
	h, fs := newHistory(2, 100), newMem(1)
	h.grow(200)
	nodes := newSet(t, h, small, fs, newMem(2), newMem(3))
	bad, good, wiped := nodes[0], nodes[1], nodes[2]
	bad.settle()
	damaged := bad.runs()[0]
	good.shut()
	wiped.shut()
	must(t, fs.Corrupt(fileOf(damaged), 100, 1))
	wiped.fs = newMem(4)
	wiped.open()
	wiped.until("it has tried the damaged copy", func() bool {
		wiped.mu.Lock()
		defer wiped.mu.Unlock()
		for task := range wiped.resting {
			if task.Run == damaged {
				return true
			}
		}
		return wiped.catalog.Has(damaged)
	})
	if wiped.catalog.Has(damaged) || wiped.report().GetComplete() >= wiped.sealed {
		t.Fatalf("it has %v, and is complete through %d", wiped.catalog.Runs(), wiped.report().GetComplete())
	}
	good.open()
	wiped.until("it has sound runs", wiped.sound)
	wiped.until("it has the bundles of the open window too", func() bool { return wiped.report().GetComplete() >= h.last() })
	bad.shut()
	good.shut()
	wiped.check()
}

func TestANodeMergesByItselfRatherThanTakeADamagedMerge(t *testing.T) {
	t.Parallel()
	h, fs := newHistory(3, 100), newMem(1)
	nodes := newSet(t, h, small, fs, newMem(2))
	peer, n := nodes[0], nodes[1]
	for h.cuts < uint64(small.FanIn) {
		h.grow(1)
	}
	n.seal()
	peer.mergeAlone()
	must(t, fs.Corrupt(fileOf(peer.runs()[0]), 100, 1))
	// The peer's turn may come first, and is then waited for.
	n.until("it has merged", func() bool {
		must(t, n.tryReclaim(false))
		return n.merged()
	})
	must(t, n.catalog.Verify(t.Context(), n.runs()[0], nil))
	peer.shut()
	n.check()
}

// No peer can seal in its place.
func TestSealingWaitsOutAFullDiskAndAFailedSync(t *testing.T) {
	t.Parallel()
	h, fs := newHistory(7, 50), newMem(1)
	h.windowWeight = 1 << 30
	n := newNode(t, h, fs, small)
	h.grow(30)
	n.apply()
	fs.SetFull(true)
	h.cut()
	n.apply()
	n.until("the full disk is reported", func() bool { return strings.Contains(n.problem(), "no space") })
	if n.check(); n.sealed != catalog.Origin {
		t.Errorf("a full disk sealed through %d", n.sealed)
	}
	fs.FailNextSync()
	fs.SetFull(false)
	n.settle()
	n.until("the problem has ended", func() bool { return n.problem() == "" })
	n.shut()
	fs.Crash()
	n.open()
	n.apply()
	n.check()
}
