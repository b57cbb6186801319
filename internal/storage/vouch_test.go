package storage

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
)

func TestARewrittenObjectTakesThePlaceOfOneThatLostEntriesDeleted(t *testing.T) {
	t.Parallel()
	h, fs, r := newHistory(7, 40), newMem(1), new(record)
	n := newNode(t, h, fs, withBucket(archive.Folder{FS: newMem(9)}))
	h.grow(400)
	n.settle()
	must(t, n.tryArchive(r, true))
	old, oldDisk := &record{slices.Clone(r.runs)}, fs.Clone()
	h.trim(0, h.streams[0].next())
	for _, in := range n.runs() {
		_, err := n.rewrite(t.Context(), catalog.Runs{in}, in.Level, h.first)
		must(t, err)
	}
	must(t, n.tryArchive(r, true))
	if slices.Equal(r.runs, old.runs) {
		t.Fatal("no object was rewritten")
	}

	n.shut()
	n.fs, n.archived = oldDisk, old.runs
	n.open()
	n.seal()
	untrimmed := Trims{First: func(wire.ShardID) wire.Seq { return 1 }}
	for range 10 { // by when the old indexes have been searched for freed events
		must(t, n.tidy(untrimmed, JobReclaim))
	}
	if _, err := n.objectStates(); err == nil {
		t.Error("a survey took the objects for lost")
	}
	n.until("the rewritten objects are committed", func() bool {
		_ = n.tryArchive(old, true) // the objects that are gone cannot be read meanwhile
		return !slices.ContainsFunc(r.runs, func(name string) bool { return !slices.Contains(old.runs, name) })
	})
	must(t, n.tryArchive(old, true))
	n.check()
	n.until("the events that the rewritten objects lack are reported", func() bool {
		must(t, n.tidy(untrimmed, JobReclaim))
		return strings.Contains(n.problem(), "were freed for a trim")
	})
}

func TestEventsThatWereFreedForALostTrimAreReported(t *testing.T) {
	t.Parallel()
	h := newHistory(7, 10)
	n := newNode(t, h, newMem(1), small)
	h.grow(200)
	n.settle()
	h.trimAll()
	n.reclaim(false)
	n.shut()
	n.open()
	n.seal()
	n.until("the loss is reported", func() bool {
		must(t, n.tidy(Trims{First: func(wire.ShardID) wire.Seq { return 1 }}, JobReclaim))
		return strings.Contains(n.problem(), "accept-loss")
	})
	if must(t, n.tidy(Trims{First: h.first}, JobReclaim)); n.problem() != "" {
		t.Errorf("the loss has been accepted, and the problem is %q", n.problem())
	}
}

func TestASurveyWaitsForTheLedger(t *testing.T) {
	t.Parallel()
	h := newHistory(7, 10)
	n := newNode(t, h, newMem(1), small)
	h.grow(20)
	n.apply()
	h.grow(5)
	surveyed := make(chan error)
	go func() { surveyed <- n.remote.Survey(t.Context(), 0, h.at(h.last()), func(Holding) {}) }()
	select {
	case err := <-surveyed:
		t.Fatalf("a survey that is ahead of the ledger gave %v", err)
	case <-time.After(100 * time.Millisecond):
	}
	n.apply()
	must(t, <-surveyed)
}

func TestANodeWithTheLedgerOfAnotherHistoryIsNotSurveyed(t *testing.T) {
	t.Parallel()
	h := newHistory(7, 10)
	n := newNode(t, h, newMem(1), small)
	h.grow(20)
	other := h.at(h.last())
	other.Digest++
	h.grow(200)
	n.settle()
	err := n.remote.Survey(t.Context(), 0, other, func(Holding) {})
	if err == nil || !strings.Contains(err.Error(), "this leader's ledger") {
		t.Errorf("the survey gave %v", err)
	}
}
