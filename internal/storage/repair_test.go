package storage

import (
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func fileOf(r catalog.Run) string { return path.Join(catalog.Dir, r.File()) }

// sound reports whether the node has all of its sealed history, undamaged.
func (n *node) sound() bool {
	runs := n.runs()
	return runs.Reach(catalog.Origin) >= n.sealed && n.problem() == "" &&
		!slices.ContainsFunc(runs, func(r catalog.Run) bool { return n.catalog.Verify(n.t.Context(), r, nil) != nil })
}

func TestDamagedAndMissingRunsAreRepaired(t *testing.T) {
	t.Parallel()
	h := newHistory(3, 100)
	h.grow(330)
	for seed := range uint64(40) {
		fs := newMem(seed)
		// The peer has merged as much, or nothing.
		nodes := newSet(t, h, small, fs, newMem(seed))
		n, peer := nodes[0], nodes[1]
		settle := func() {
			if n.seal(); seed%2 == 0 {
				n.settle()
				return
			}
			n.mergeAlone()
		}
		settle()
		runs := n.catalog.Runs()
		n.shut()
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
		n.until("the runs are repaired", func() bool {
			if err := n.readAll(); err != nil && pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
				t.Fatal(err)
			}
			return n.sound()
		})
		settle()
		n.check()
		if !slices.Equal(n.catalog.Runs(), runs) {
			t.Errorf("seed %d: after the repair it has %v, and before %v", seed, n.catalog.Runs(), runs)
		}
		n.shut()
		peer.shut()
	}
}

func TestAReadStartsARepair(t *testing.T) {
	t.Parallel()
	h, fs := newHistory(4, 20), newMem(1)
	h.grow(200)
	n := newSet(t, h, small, fs, newMem(2))[0]
	n.settle()
	must(t, fs.Corrupt(fileOf(n.catalog.Runs()[0]), 50, 1))
	if err := n.readAll(); pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
		t.Fatalf("reading a damaged run gave %v", err)
	}
	eventually(t, "the run is repaired", n.sound)
	n.check()
}

func TestWithNoPeerAHoleIsReportedAndNeverSkipped(t *testing.T) {
	t.Parallel()
	h, fs := newHistory(5, 10), newMem(1)
	h.grow(400)
	n := newNode(t, h, fs, small)
	n.settle()
	lost := n.catalog.Runs()[1]
	n.shut()
	must(t, fs.Remove(fileOf(lost)))
	n.open()
	h.grow(200)
	n.send()
	n.until("the hole is reported", func() bool { return strings.Contains(n.problem(), "is missing") })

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
		if got, err := n.ended(0, token); err == nil && got != want {
			t.Errorf("token %d ended at %d, not %d", token, want, got)
		}
	}
	c := newConsumer(h)
	var err error
	for caughtUp := false; err == nil && !caughtUp; {
		caughtUp, err = c.page(n)
	}
	if pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
		t.Errorf("a feed across the hole gave %v", err)
	}
}

// mergeAlone merges what is due without asking the peers.
func (n *node) mergeAlone() {
	for !n.merged() {
		for group := range n.runs().Groups(n.cfg.FanIn) {
			if group[0].Level < topLevel {
				_, err := n.rewrite(n.t.Context(), group, group[0].Level+1, nil)
				must(n.t, err)
			}
		}
	}
}

func TestTheFirstCheckOfTheRunsComesSoon(t *testing.T) {
	t.Parallel()
	h, fs, options := newHistory(1, 40), newMem(1), small
	options.ScrubPause = 100 * time.Second // which is longer than the test waits
	n := newNode(t, h, fs, options)
	h.grow(400)
	n.settle()
	r := n.runs()[0]
	n.shut()
	must(t, fs.Corrupt(fileOf(r), 0, 1))
	n.open()
	n.apply()
	eventually(t, "the damage is found", func() bool { return n.repairer.Suspects(r) })
}

// scrubClock counts the scrub's pauses within runs, and holds them until released is closed. It lets the scrub make one pass.
type scrubClock struct {
	clock.System
	released chan struct{}
	pauses   atomic.Int32
	passed   atomic.Bool
}

const oneScrub = 1234 * time.Hour

func (c *scrubClock) AfterFunc(d time.Duration, f func()) clock.Timer {
	switch d {
	case oneScrub / 20:
		d = 100 * time.Millisecond
	case oneScrub:
		if c.pauses.Load() == 0 { // the node had no ledger yet
			d = 100 * time.Millisecond
		} else {
			c.passed.Store(true)
		}
	case time.Second / 16:
		c.pauses.Add(1)
		return c.System.AfterFunc(0, func() { <-c.released; f() })
	}
	return c.System.AfterFunc(d, f)
}

// Its open file would keep the space of a replaced run, and its erased bytes.
func TestTheScrubLetsGoOfARunThatIsReplaced(t *testing.T) {
	t.Parallel()
	n, c := newNode(t, newHistory(1, 8), newMem(1), small), &scrubClock{released: make(chan struct{})}
	n.addRun(slices.Repeat([]int{900 << 10}, 8)...)
	n.shut()
	n.clock, n.options.ScrubPause = c, oneScrub
	n.open()
	n.until("the scrub has begun", func() bool { return c.pauses.Load() > 0 })
	n.history.trimAll()
	n.reclaim(true)
	close(c.released)
	eventually(t, "the scrub has ended", c.passed.Load)
	if pauses := c.pauses.Load(); pauses > 1 || n.repairer.Busy() {
		t.Errorf("the scrub paused %d times in a run that was gone after the first, and suspects one: %v", pauses, n.repairer.Busy())
	}
}
