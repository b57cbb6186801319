package storage

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

// The lost entries trimmed a stream, had the archived runs rewritten, and deleted the objects that the log names.
func TestObjectsThatLostEntriesRewroteTakeThePlaceOfThoseThatTheyDeleted(t *testing.T) {
	t.Parallel()
	for name, oldDisk := range map[string]bool{"the disk goes back too": true, "the disk stays": false} {
		t.Run(name, func(t *testing.T) {
			lost, kept := forked(400)
			fs, r := newMem(1), new(record)
			n := newNode(t, lost, fs, withBucket(archive.Folder{FS: newMem(9)}))
			n.settle()
			must(t, n.tryArchive(r, true))
			old, image, cut := slices.Clone(r.runs), fs.Clone(), n.sealed
			lost.grow(400)
			lost.trim(0, lost.streams[0].next())
			n.settle()
			must(t, n.tryArchive(r, true))
			// The last archived run is joined with later ones, as when little is left of them.
			runs := n.runs()
			last := len(old) - 1
			for _, parts := range append(slices.Collect(slices.Chunk(runs[:last], 1)), runs[last:last+3]) {
				_, err := n.rewrite(t.Context(), parts, parts[0].Level+uint8(len(parts)/3), lost.first)
				must(t, err)
			}
			must(t, n.tryArchive(r, true))
			if slices.ContainsFunc(old, func(name string) bool { return slices.Contains(r.runs, name) }) || runs[last+2].Through <= cut {
				t.Fatalf("of the objects %v, these are left: %v", old, r.runs)
			}

			if n.shut(); oldDisk {
				n.fs = image
			}
			n.goBack(kept, cut)
			n.archived = old
			n.open()
			must(t, n.recover())
			r.runs = n.archived
			n.until("the archive is in order", func() bool { return n.tryArchive(r, true) == nil && n.allSealed() })
			if first, next := kept.bounds(0); first == 1 || first > next {
				t.Errorf("the stream that was trimmed has the numbers from %d to %d", first, next)
			}
			must(t, n.readAll())
			followFrom(t, n, 1)
		})
	}
}

// The node loses its runs just after an upload, so that no known cut lies at the object's end.
func TestAnUncommittedObjectIsTakenIfItBeginsInThePresentEpoch(t *testing.T) {
	t.Parallel()
	for name, laterEpoch := range map[string]bool{"it does": false, "a later epoch has begun": true} {
		n, _, r := withManyObjects(t, 2)
		n.addWindows(3, 200)
		n.settle()
		change, err := n.call().Archive(t.Context(), true)
		must(t, err)
		uploaded, _ := run.ParseName(change.GetAdd()[0].GetName())
		if n.archived, n.epochs = r.runs, (epoch.Chain{{Id: 1, Index: uploaded.After}}); laterEpoch {
			n.epochs[0].Index++
		}
		n.shut()
		n.fs = newMem(2)
		n.open()
		n.until("it has the committed runs", func() bool { return n.tryArchive(r, false) == nil && n.runs().Reach(catalog.Origin) == uploaded.After })

		took, err := n.node.TakeCopies(t.Context(), 0, new(pb.Member))
		if has := n.catalog.Has(catalog.Run{Info: uploaded}); took != has || has == laterEpoch || (pb.CodeOf(err) == pb.Code_CODE_REFUSED) != laterEpoch {
			t.Errorf("%s: it has taken the object: %v, %v (%v)", name, took, has, err)
		}
	}
}

// Each of these objects is a sound copy of this history, but neither of its ends shows that.
func TestKnownBugAcceptLossRefusesAnObjectThatWasNeverCommitted(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		committed, skipped int    // the objects before it, and the groups of windows that it has passed
		epochLate          uint64 // how far after its start the present epoch began
	}{"the first": {}, "from before a recovery": {committed: 1, epochLate: 1}, "out of turn": {committed: 1, skipped: 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, _, r := withManyObjects(t, c.committed)
			n.addWindows(2*c.skipped+3, 200)
			n.seal()
			lostFrom, parts := n.runs()[c.committed].After, n.runs()[c.committed+2*c.skipped:][:2]
			uploaded, err := n.rewrite(t.Context(), parts, archiver.Level, n.history.first)
			must(t, err)
			must(t, n.tryArchive(r, false))
			must(t, n.archiver.Upload(t.Context(), catalog.Run{Info: uploaded}))
			n.archived, n.epochs = r.runs, epoch.Chain{{Id: 1, Index: lostFrom + c.epochLate}}
			n.shut()
			n.fs = newMem(2)
			n.open()
			n.until("it has the committed runs", func() bool { return n.tryArchive(r, false) == nil && n.runs().Reach(catalog.Origin) == lostFrom })

			if _, err = n.node.TakeCopies(t.Context(), 0, new(pb.Member)); err != nil && !strings.Contains(err.Error(), "cannot be shown to be of this history") {
				t.Fatal(err)
			}
			knownbug.Expect(t, err != nil, "an object that was never committed keeps a loss from being accepted")
		})
	}
}

// Objects were merged, and the archive then went back to the parts. No node has the merged one's index.
func TestKnownBugALostMergeOfObjectsStaysIfANodeHasTheIndexOfAPart(t *testing.T) {
	t.Parallel()
	mends := func(archivedParts int) bool {
		n, _, r := withManyObjects(t, archivedParts)
		n.addWindows(2*(2-archivedParts), 200)
		n.settle()
		parts := n.runs()[:2]
		lost := run.Info{Extent: parts.Joined(topLevel), Events: parts[0].Events + parts[1].Events, Bytes: 1 << 10}
		must(t, n.tryAttach())
		r.runs = []string{lost.Name()}
		_ = n.tryArchive(r, true) // it fails for the lost object
		if _, err := n.node.TakeCopies(t.Context(), 0, new(pb.Member)); err != nil {
			t.Fatal(err)
		}
		must(t, n.tidy(Trims{}))
		err := n.tryArchive(r, true)
		must(t, n.readAll())
		return err == nil && !slices.Contains(r.runs, lost.Name())
	}
	if !mends(0) {
		t.Fatal("the object stays lost, though both parts are on the disk")
	}
	knownbug.Expect(t, !mends(1), "a lost object stays in the ledger if a part of it is an earlier object")
}

// A stand-in has no cuts, so a backup that had ended inside it could not go on.
func TestAnEarlierObjectWithNoEventsIsTakenForALostOne(t *testing.T) {
	t.Parallel()
	n, bucket, r := withManyObjects(t, 2)
	n.history.trimAll()
	n.apply()
	empty, err := n.rewrite(t.Context(), n.runs()[1:2], archiver.Level, n.history.first)
	must(t, errors.Join(err, n.tryArchive(r, true)))
	lost := run.Info{Extent: n.runs()[:2].Joined(topLevel), Events: 1, Bytes: 1}
	n.shut()
	n.fs, n.epochs, n.archived = newMem(2), epoch.Chain{{Id: 1, Index: empty.Through}}, []string{lost.Name()}
	n.open()
	n.until("it has taken the object", func() bool {
		n.poll()
		took, _ := n.node.TakeCopies(t.Context(), 0, new(pb.Member))
		return took
	})
	if names, _ := bucket.List(t.Context()); !n.catalog.Has(catalog.Run{Info: empty}) {
		t.Errorf("of %v it has %v", names, n.catalog.Runs())
	}
}

func TestARunWaitsAWhileForTheOneBeforeItToBeArchived(t *testing.T) {
	t.Parallel()
	n, _, r := withManyObjects(t, 1)
	n.addWindows(4, 200)
	n.seal()
	_, err := n.rewrite(t.Context(), n.runs()[3:5], archiver.Level, n.history.first)
	if must(t, errors.Join(err, n.tryArchive(r, true))); len(r.runs) != 1 {
		t.Fatalf("before the earlier merge has ended, the archive has %v", r.runs)
	}
	n.later += time.Minute
	if must(t, n.tryArchive(r, true)); len(r.runs) != 2 {
		t.Errorf("a minute later, the archive has %v", r.runs)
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
	go func() { surveyed <- n.remote.Survey(t.Context(), 0, h.at(h.last()), func(salvage.Holding) {}) }()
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
	err := n.remote.Survey(t.Context(), 0, other, func(salvage.Holding) {})
	if err == nil || !strings.Contains(err.Error(), "this leader's ledger") {
		t.Errorf("the survey gave %v", err)
	}
}
