package plan

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// world is a set whose nodes do what Decide says, while work fails, views go stale and disks are lost.
type world struct {
	*testing.T
	rand    *rand.Rand
	windows []run.Extent
	cutAt   []int
	sealed  int // how many windows
	nodes   []*model
	now     int // in tenths of a second
	sorts   int
	trace   []Task
	apart   bool // each node has a zone of its own
}

type model struct {
	View
	down, slow bool
	held       int // the first window that it holds
}

func newWorld(t *testing.T, seed uint64, size int) *world {
	w := &world{T: t, rand: rand.New(rand.NewPCG(seed, 0))}
	var ids []uint64
	for id := range uint64(size) {
		ids = append(ids, id+1)
	}
	for _, id := range ids {
		w.nodes = append(w.nodes, &model{View: View{Self: id, Members: ids, Spared: 1, Chain: Chain{Cuts: map[uint64]uint64{}, Current: true}}})
	}
	return w
}

func (w *world) cut() {
	after := uint64(catalog.Origin + 10*len(w.windows))
	w.windows = append(w.windows, run.Extent{After: after, Through: after + 10, AfterDigest: after - catalog.Origin, Digest: after + 10 - catalog.Origin})
	w.cutAt = append(w.cutAt, w.now)
}

func (w *world) sealedIndex() uint64 { return uint64(catalog.Origin + 10*w.sealed) }

func (w *world) decide(n *model) Plan {
	n.Sealed, n.Known, n.SealedWindows, n.Windows = w.sealedIndex(), uint64(catalog.Origin+10*len(w.windows)), uint64(w.sealed), nil
	n.Cuts[n.Sealed] = n.Sealed - catalog.Origin
	for i := n.held; i < len(w.windows); i++ {
		n.Cuts[w.windows[i].Through] = w.windows[i].Digest
		n.Windows = append(n.Windows, Window{w.windows[i], true, time.Duration(w.now-w.cutAt[i]) * time.Second / 10, largeWindowBytes})
	}
	p := Decide(&n.View)
	for _, c := range p.Learned {
		n.Cuts[c.Index] = c.Digest
	}
	n.Busy, n.held, w.trace = append(n.Busy, p.Start...), n.held+p.Forget, append(w.trace, p.Start...)
	if p.DropBelow > 0 && int(p.DropBelow) >= min(w.sealed, n.held) {
		w.Fatalf("node %d drops the bundles below window %d, with %d sealed and %d held", n.Self, p.DropBelow, w.sealed, n.held)
	}
	if p.Sealable.Index > 0 && n.Runs.Reach(n.Sealed) < p.Sealable.Index {
		w.Fatalf("node %d stands for %d with the runs %v", n.Self, p.Sealable.Index, n.Runs)
	}
	return p
}

func (w *world) look(n *model) {
	n.Peers = nil
	for _, other := range w.nodes {
		if other != n && !other.down {
			peer := Peer{ID: other.Self, Able: !other.slow, Apart: w.apart, Runs: slices.Clone(other.Runs)}
			for _, t := range other.Busy {
				if t.Kind == Sort {
					peer.Sorting = append(peer.Sorting, t.Run.Through)
				}
			}
			n.Peers = append(n.Peers, peer)
		}
	}
}

func (w *world) finish(n *model, fail bool) {
	t := n.Busy[0]
	n.Busy = n.Busy[1:]
	if t.Kind == Copy && t.Run.Through > w.sealedIndex() || t.Kind == Abandon || t.Kind == Recheck && !w.apart {
		w.Fatalf("node %d does %+v with %d sealed", n.Self, t, w.sealedIndex())
	}
	if t.Kind == Recheck {
		n.Checked = append(n.Checked, t.Run.Info)
		return
	} else if t.Kind == Sort {
		w.sorts++
	} else if from := w.nodes[t.From-1]; from.down || !slices.Contains(from.Runs, t.Run) {
		return
	}
	if at := len(n.Runs) - len(n.Runs.From(t.Run.After)); !fail {
		if n.Runs = slices.Insert(n.Runs, at, t.Run); t.Kind != Copy {
			n.Checked = append(n.Checked, t.Run.Info)
		}
	}
}

// step lets each node act once. With faults, views are old and work fails.
func (w *world) step(faults bool) {
	var sealable []uint64
	for _, n := range w.nodes {
		if n.down {
			continue
		}
		if !faults || w.rand.IntN(3) == 0 {
			w.look(n)
		}
		if len(n.Busy) > 0 && w.rand.IntN(3) == 0 {
			w.finish(n, faults && w.rand.IntN(4) == 0)
		}
		sealable = append(sealable, w.decide(n).Sealable.Index)
	}
	if slices.Sort(sealable); len(sealable) > len(w.nodes)/2 {
		w.sealed = max(w.sealed, int(sealable[len(sealable)-1-len(w.nodes)/2])/10)
	}
	w.now++
}

func (w *world) complete() bool {
	return w.sealed == len(w.windows) && !slices.ContainsFunc(w.nodes, func(n *model) bool { return n.Runs.Reach(catalog.Origin) < w.sealedIndex() })
}

func (w *world) calm() {
	for steps := 0; !w.complete(); steps++ {
		if w.step(false); steps > 2000 {
			w.Fatalf("%d of %d windows are sealed, and a node has %v", w.sealed, len(w.windows), w.nodes[0].Runs)
		}
	}
}

func TestWithoutFaultsEachWindowIsSortedOnceAndNeverByTheLeader(t *testing.T) {
	for _, size := range []int{3, 5} {
		w := newWorld(t, 1, size)
		for range 20 {
			w.cut()
			w.calm()
		}
		checks := len(slices.DeleteFunc(slices.Clone(w.trace), func(t Task) bool { return t.Kind != Check }))
		if w.sorts != 20 || checks != 20*(size/2) || slices.ContainsFunc(w.trace, func(t Task) bool { return t.Kind == Check && t.From == 1 }) {
			t.Errorf("%d nodes sorted %d and checked %d times for 20 windows", size, w.sorts, checks)
		}
	}
}

func TestASlowNodeOnlyCopiesAndHoldsUpNoWindow(t *testing.T) {
	for _, size := range []int{3, 5} {
		w := newWorld(t, 1, size)
		slow := w.nodes[1]
		slow.slow, slow.Spared = true, slow.Self
		for range 20 {
			began := w.now
			for w.cut(); w.sealed < len(w.windows); w.step(false) {
				if slices.ContainsFunc(slow.Busy, func(t Task) bool { return t.Kind != Copy }) && w.now-began < 20 {
					t.Fatalf("the slow node does %+v", slow.Busy)
				}
				if w.now == began+1 && !slices.ContainsFunc(w.trace, func(t Task) bool { return t.Run.Extent == w.windows[w.sealed] }) {
					t.Fatal("nobody has begun to sort")
				}
			}
			w.calm()
		}
		w.nodes[2].Runs, w.trace = nil, nil
		if w.calm(); slices.ContainsFunc(w.trace, func(t Task) bool { return t.From == slow.Self }) {
			t.Errorf("%d nodes fetched from the slow one: %+v", size, w.trace)
		}
	}
}

func TestEveryNodeGetsEveryRunAndASeedReplaysExactly(t *testing.T) {
	story := func(seed uint64) []Task {
		w := newWorld(t, seed, 3+2*int(seed%2))
		for range 5 {
			victim := w.nodes[w.rand.IntN(len(w.nodes))]
			victim.down, victim.Busy = true, nil
			for range 200 {
				if w.step(true); w.rand.IntN(20) == 0 {
					w.cut()
				}
			}
			if victim.down, victim.held = false, w.sealed; w.rand.IntN(2) == 0 {
				victim.Runs, victim.Cuts = nil, map[uint64]uint64{}
			}
			w.calm()
		}
		return w.trace
	}
	for seed := range uint64(20) {
		if !slices.Equal(story(seed), story(seed)) {
			t.Fatalf("seed %d gave two stories", seed)
		}
	}
}

func TestANodeSortsAsManyWindowsAtOnceAsItsCoresAllow(t *testing.T) {
	for _, c := range []struct{ cores, windows, want int }{
		{8, calmUnsealed, 1}, {16, calmUnsealed, 2}, {2, 10, 1}, {4, 10, 1}, {8, calmUnsealed + 1, 3}, {64, 10, maxSorting},
	} {
		w := newWorld(t, 1, 1)
		for range c.windows {
			w.cut()
		}
		w.nodes[0].Cores = c.cores
		if started := w.decide(w.nodes[0]).Start; len(started) != c.want {
			t.Errorf("with %d cores and %d windows it starts %v, want %d", c.cores, c.windows, started, c.want)
		}
	}
}

func TestARunFromBeforeARestartIsCheckedBeforeItCountsTowardASeal(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.cut()
	n, own := w.nodes[0], catalog.Run{Info: run.Info{Extent: w.windows[0], Sum: 7}}
	n.Runs = catalog.Runs{own}
	if p := w.decide(n); p.Sealable.Index != 0 || !slices.Equal(p.Start, []Task{{Kind: Recheck, Run: own}}) {
		t.Fatalf("with no word from its peers, the plan is %+v", p)
	}
	n.Busy, n.Checked = nil, []run.Info{own.Info}
	if p := w.decide(n); p.Sealable.Index != own.Through {
		t.Errorf("after the check, the plan is %+v", p)
	}
}

func TestEachZoneSortsForItselfUntilItFallsBehind(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.apart = true
	for range 20 {
		w.cut()
		w.calm()
	}
	if w.sorts != 60 || slices.ContainsFunc(w.trace, func(t Task) bool { return t.From != 0 }) {
		t.Errorf("the nodes sorted %d times for 20 windows: %+v", w.sorts, w.trace)
	}
	w.sorts = 0
	for range 60 {
		w.cut()
	}
	if w.calm(); w.sorts > 120 {
		t.Errorf("the nodes sorted %d times for a backlog of 60 windows", w.sorts)
	}
}

func TestARunThatEveryZoneHasSortedIsStillChecked(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.apart = true
	w.cut()
	for _, n := range w.nodes {
		n.Runs, n.Checked = catalog.Runs{{Info: run.Info{Extent: w.windows[0], Events: 1}}}, []run.Info{{Extent: w.windows[0]}}
	}
	w.look(w.nodes[0])
	if p := w.decide(w.nodes[0]); p.Sealable.Index != 0 || len(p.Start) != 1 || p.Start[0].Kind != Recheck {
		t.Errorf("the plan is %+v", p)
	}
}
