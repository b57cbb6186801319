package store

import (
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store/catalog"
)

func fileOf(r catalog.Run) string { return path.Join(catalog.Dir, r.File()) }

// sound reports whether the node has all of its sealed history, undamaged.
func (n *node) sound() bool {
	runs := n.catalog.Runs()
	return runs.Reach(catalog.Origin) >= n.snapshot && n.Stats().Problem == "" &&
		!slices.ContainsFunc(runs, func(r catalog.Run) bool { return n.catalog.Verify(n.t.Context(), r, nil) != nil })
}

func TestFetchCatchesUpAWipedAndALaggingServer(t *testing.T) {
	h := newHistory(1, 100)
	leader, lagging := newNode(t, h, newMem(1), small), newNode(t, h, newMem(2), small)
	h.grow(130)
	lagging.apply()
	h.grow(300)
	leader.settle()
	snapshot := leader.snapshot
	h.grow(100)
	leader.settle() // its runs now reach beyond the snapshot
	for _, n := range []*node{newNode(t, h, newMem(3), small), lagging} {
		must(t, n.Fetch(t.Context(), leader.member, snapshot))
		n.resume(snapshot)
		n.settle()
		n.check()
		if !slices.Equal(n.catalog.Runs(), leader.catalog.Runs()) {
			t.Errorf("it has %v and the leader %v", n.catalog.Runs(), leader.catalog.Runs())
		}
	}
}

func TestFetchRefusesADamagedCopy(t *testing.T) {
	h, fs := newHistory(2, 100), newMem(1)
	h.grow(200)
	bad, good := newNode(t, h, fs, small), newNode(t, h, newMem(2), small)
	bad.settle()
	good.settle()
	must(t, fs.Corrupt(fileOf(bad.catalog.Runs()[0]), 100, 1))
	if err := newNode(t, h, newMem(3), small).Fetch(t.Context(), bad.member, bad.snapshot); err == nil || !strings.Contains(err.Error(), "checksum") {
		t.Errorf("fetching a damaged run gave %v", err)
	}
	n := newNode(t, h, newMem(4), small, good)
	must(t, n.Fetch(t.Context(), bad.member, bad.snapshot))
	n.resume(bad.snapshot)
	n.apply()
	n.check()
}

func TestDamagedAndMissingRunsAreRepaired(t *testing.T) {
	h := newHistory(3, 100)
	h.grow(330)
	merged, unmerged := newNode(t, h, newMem(1), small), newNode(t, h, newMem(2), Options{WindowBytes: small.WindowBytes, FanIn: 1000})
	merged.settle()
	unmerged.settle()
	for seed := range uint64(40) {
		fs := newMem(seed)
		n := newNode(t, h, fs, small, []*node{merged, unmerged}[seed%2])
		n.settle()
		runs := n.catalog.Runs()
		must(t, n.Close())
		for range 2 {
			r := runs[h.rand.IntN(len(runs))]
			switch f, err := fs.Open(fileOf(r)); {
			case err != nil: // removed already
			case seed%5 == 0:
				must(t, fs.Remove(fileOf(r)))
			case seed%5 == 1:
				must(t, f.Truncate(h.rand.Int64N(r.Bytes)))
			case seed%5 == 2:
				must(t, fs.Corrupt(fileOf(r), r.Bytes-1-h.rand.Int64N(200), 1))
			default:
				must(t, fs.Corrupt(fileOf(r), h.rand.Int64N(r.Bytes), 1))
			}
		}
		n.options.ScrubPause = time.Millisecond
		n.open()
		n.apply()
		eventually(t, "the runs are repaired", func() bool {
			if err := n.readAll(); err != nil && pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
				t.Fatal(err)
			}
			return n.sound()
		})
		n.settle()
		n.check()
		if !slices.Equal(n.catalog.Runs(), runs) {
			t.Errorf("seed %d: after the repair it has %v, and before %v", seed, n.catalog.Runs(), runs)
		}
		must(t, n.Close())
	}
}

func TestAReadStartsARepair(t *testing.T) {
	h, fs := newHistory(4, 20), newMem(1)
	h.grow(200)
	peer := newNode(t, h, newMem(2), small)
	n := newNode(t, h, fs, small, peer)
	peer.settle()
	n.settle()
	must(t, fs.Corrupt(fileOf(n.catalog.Runs()[0]), 50, 1))
	if err := n.readAll(); pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
		t.Fatalf("reading a damaged run gave %v", err)
	}
	eventually(t, "the run is repaired", n.sound)
	n.check()
}

func TestWithNoPeerAHoleIsReportedAndNeverSkipped(t *testing.T) {
	h, fs := newHistory(5, 10), newMem(1)
	h.grow(400)
	n := newNode(t, h, fs, small)
	n.settle()
	lost := n.catalog.Runs()[1]
	must(t, n.Close())
	must(t, fs.Remove(fileOf(lost)))
	n.open()
	h.grow(200)
	n.settle()
	eventually(t, "the hole is reported", func() bool { return strings.Contains(n.Stats().Problem, "is missing") })

	s := h.stream(0)
	for _, e := range s.events {
		err := n.read(0, e.Seq, e.Seq+1)
		if gone := lost.After < e.Index && e.Index <= lost.Through; gone != (pb.CodeOf(err) == pb.Code_CODE_UNAVAILABLE) {
			t.Fatalf("event %d, lost: %v, gave %v", e.Seq, gone, err)
		}
	}
	if err := n.read(0, 1, s.next()); pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
		t.Errorf("a read across the hole gave %v", err)
	}
	for token, want := range s.ended {
		if got, err := n.Ended(t.Context(), 0, token); err == nil && got != want {
			t.Errorf("token %d ended at %d, not %d", token, want, got)
		}
	}
	c := newConsumer(h)
	var err error
	for page := (FeedPage{}); err == nil && !page.CaughtUp; {
		page, err = c.page(n, 0)
	}
	if pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
		t.Errorf("a feed across the hole gave %v", err)
	}
}
