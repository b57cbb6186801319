package plan

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A model of three nodes that do what their Queues say. Groups are those of windows of 60 MB, and the costs of an
// event are those of journal/keeping-up-with-the-archive.md. Appends take a node's cores first.
const (
	step        = 100 * time.Millisecond
	groupEvents = 3.5e6
	// These are seconds of CPU for an event, and the cores that one task can use, with its waits for the disk.
	appendCost, mergeCost, copyCost = 3e-6, 2.5e-6, 0.7e-6
	mergeCores, copyCores           = 1.2, 0.7
)

type mergingSet struct {
	rand  *rand.Rand
	nodes []*mergingNode
	now   time.Duration
	// rate is in events a second, and groups is how many have fallen due.
	rate, groups float64
	// All nodes have merged the groups below this log index.
	merged uint64
	// merges counts, by group, the merges that ran to their end. wasted is the CPU of those that gave way, in seconds.
	merges map[uint64]int
	wasted float64
}

type mergingNode struct {
	Queue
	down, slow bool
	// stuck says that its merges get nowhere, which it stops telling of after a while.
	stuck bool
	speed float64
	has   map[uint64]bool
	waits map[uint64]Wait
	ready []Merge
	busy  []*modelTask
	made  int
	// nextLook is when it asks its peers, whose answers are then used for half a second.
	nextLook time.Duration
}

type modelTask struct {
	Merge
	began      time.Duration
	done, cost float64
}

func newMergingSet(seed uint64, cores int, rate float64) *mergingSet {
	s := &mergingSet{rand: rand.New(rand.NewPCG(seed, 1)), rate: rate, merges: map[uint64]int{}}
	for id := range uint64(3) {
		s.nodes = append(s.nodes, &mergingNode{Queue: Queue{Self: id + 1, Members: []uint64{1, 2, 3}, Spared: 1, Cores: cores}, speed: 1,
			has: map[uint64]bool{}, waits: map[uint64]Wait{}, nextLook: time.Duration(s.rand.IntN(2)) * step})
	}
	return s
}

// modelGroup returns the group that begins at an even log index. Its two parts stand for all.
func modelGroup(after uint64, w Wait) Group {
	part := func(after uint64) catalog.Run {
		return catalog.Run{Info: run.Info{Extent: run.Extent{After: after, Through: after + 1}, Bytes: 150 << 20}}
	}
	parts := catalog.Runs{part(after), part(after + 1)}
	return Group{parts, parts.Joined(1), rand.NewPCG(after, 7).Uint64(), w}
}

// runsOf leaves out the groups that all nodes have merged.
func (s *mergingSet) runsOf(n *mergingNode) (runs catalog.Runs) {
	for !slices.ContainsFunc(s.nodes, func(n *mergingNode) bool { return !n.has[s.merged] }) {
		s.merged += 2
	}
	for after := s.merged; after < 2*uint64(s.groups); after += 2 {
		if g := modelGroup(after, Wait{}); n.has[after] {
			runs = append(runs, catalog.Run{Info: run.Info{Extent: g.Whole}})
		} else {
			runs = append(runs, g.Parts...)
		}
	}
	return runs
}

func (s *mergingSet) look(n *mergingNode) {
	n.Settled, n.Peers, n.nextLook = s.runsOf(n), nil, s.now+5*step
	for _, other := range s.nodes {
		peer := Peer{ID: other.Self, Able: !other.slow, Runs: s.runsOf(other)}
		for _, t := range other.busy {
			if !t.Copies() && (!other.stuck || s.now-t.began < 20*time.Second) {
				peer.Merging = append(peer.Merging, t.Whole.Through)
			}
		}
		if other != n && !other.down {
			n.Peers = append(n.Peers, peer)
		}
	}
	var due []Group
	for _, r := range n.Settled {
		if r.Level == 0 && r.After%2 == 0 {
			g := modelGroup(r.After, Wait{})
			g.Wait = n.Look(g.Whole, n.waits[r.After], 5*step)
			if n.waits[r.After] = g.Wait; !slices.ContainsFunc(n.busy, func(t *modelTask) bool { return t.Whole == g.Whole }) {
				due = append(due, g)
			}
		}
	}
	n.ready = n.Merges(due)
	n.busy = slices.DeleteFunc(n.busy, func(t *modelTask) bool {
		stops := !t.Copies() && n.GivesWay(t.Whole, s.now-t.began)
		if stops {
			s.wasted += t.done
		}
		return stops
	})
}

func (s *mergingSet) fill(n *mergingNode) {
	var busy []Merge
	for _, t := range n.busy {
		busy = append(busy, t.Merge)
	}
	n.ready = slices.DeleteFunc(n.ready, func(m Merge) bool {
		if !n.HasSlot(m, busy) {
			return false
		}
		cost := map[bool]float64{false: mergeCost, true: copyCost}[m.Copies()] * groupEvents * (0.7 + 0.6*s.rand.Float64())
		busy, n.busy = append(busy, m), append(n.busy, &modelTask{Merge: m, began: s.now, cost: cost})
		return true
	})
}

func (s *mergingSet) work(n *mergingNode) {
	cores := func(t *modelTask) float64 { return map[bool]float64{false: mergeCores, true: copyCores}[t.Copies()] }
	var wanted float64
	for _, t := range n.busy {
		wanted += cores(t)
	}
	share := min((float64(n.Cores)-s.rate*appendCost)/wanted, 1) * n.speed
	n.busy = slices.DeleteFunc(n.busy, func(t *modelTask) bool {
		if n.stuck && !t.Copies() {
			return false
		} else if t.done += cores(t) * share * step.Seconds(); t.done < t.cost {
			return false
		} else if n.has[t.Whole.After] = true; !t.Copies() {
			s.merges[t.Whole.After]++
			n.made++
		}
		return true
	})
}

// run returns the largest backlog on the way.
func (s *mergingSet) run(d time.Duration) (most int) {
	for end := s.now + d; s.now < end; s.now += step {
		s.groups += s.rate * step.Seconds() / groupEvents
		for _, n := range s.nodes { // all look before any begins, which is the worst order
			if n.down {
				n.busy, n.ready, n.waits = nil, nil, map[uint64]Wait{}
			} else if s.now >= n.nextLook {
				s.look(n)
			}
		}
		for _, n := range s.nodes {
			s.fill(n)
			s.work(n)
		}
		most = max(most, s.backlog())
	}
	return most
}

// backlog counts the groups that some node which works still has unmerged.
func (s *mergingSet) backlog() (groups int) {
	for _, n := range s.nodes {
		if !n.down && !n.stuck && !n.slow {
			groups = max(groups, int(s.groups)-len(n.has))
		}
	}
	return groups
}

func (s *mergingSet) twice() (groups int) {
	for _, merges := range s.merges {
		groups += merges - 1
	}
	return groups
}

func forSeeds(t *testing.T, seeds uint64, test func(*testing.T, uint64)) {
	t.Parallel()
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { test(t, seed) })
	}
}

func TestEightCoresKeepUpWithoutTheLeader(t *testing.T) {
	forSeeds(t, 3, func(t *testing.T, seed uint64) {
		s := newMergingSet(seed, 8, 1.2e6)
		if most := s.run(10 * time.Minute); most > 8 || s.nodes[0].made > 0 || s.nodes[1].made < 50 || s.twice() > 0 {
			t.Errorf("up to %d groups waited, the leader merged %d, and %d were merged twice", most, s.nodes[0].made, s.twice())
		}
	})
}

func TestABacklogIsLevelWithinAMinuteOfANodesReturn(t *testing.T) {
	forSeeds(t, 6, func(t *testing.T, seed uint64) {
		s := newMergingSet(seed, 8, 500e3)
		calm, away := s.run(2*time.Minute), s.nodes[seed%3]
		away.down = true
		maps.DeleteFunc(s.merges, func(after uint64, _ int) bool { // what only it has must be merged again
			return !slices.ContainsFunc(s.nodes, func(n *mergingNode) bool { return n != away && n.has[after] })
		})
		s.run(45 * time.Second)
		away.down = false
		s.run(time.Minute)
		if after := s.run(time.Minute); after > calm || s.twice() > 0 {
			t.Errorf("%d groups waited before and %d after, and %d were merged twice", calm, after, s.twice())
		}
	})
}

func TestALongBacklogIsSharedAndNothingIsMergedTwice(t *testing.T) {
	forSeeds(t, 8, func(t *testing.T, seed uint64) {
		s := newMergingSet(seed, 2<<(seed%4), 0)
		s.groups, s.nodes[1+seed%2].speed = 60, 0.2+0.8*s.rand.Float64()
		for s.backlog() > 0 && s.now < time.Hour {
			s.run(time.Second)
		}
		if useful := s.groups * groupEvents * mergeCost; s.backlog() > 0 || s.twice() > 0 || s.wasted > useful/20 {
			t.Errorf("after %v, %d groups wait, %d were merged twice, and %.0f s of CPU were wasted", s.now, s.backlog(), s.twice(), s.wasted)
		}
	})
}

func TestTheLeaderMergesOnceTheOthersFallBehind(t *testing.T) {
	forSeeds(t, 3, func(t *testing.T, seed uint64) {
		s := newMergingSet(seed, 8, 800e3)
		s.nodes[1].speed, s.nodes[2].speed = 0.22, 0.22
		if most := s.run(10 * time.Minute); most > 25 || s.nodes[0].made == 0 || s.twice() > 0 {
			t.Errorf("up to %d groups waited, the leader merged %d, and %d were merged twice", most, s.nodes[0].made, s.twice())
		}
	})
}

func TestEveryGroupIsMergedWhateverOneNodeDoes(t *testing.T) {
	forSeeds(t, 20, func(t *testing.T, seed uint64) {
		s := newMergingSet(seed, 8, 500e3)
		bad := s.nodes[s.rand.IntN(3)]
		for range 8 {
			bad.down, bad.slow, bad.stuck, bad.speed = s.rand.IntN(4) == 0, s.rand.IntN(3) == 0, s.rand.IntN(3) == 0, 1
			if bad.slow {
				bad.speed = 0.01
			}
			spared := 1 + s.rand.Uint64N(3)
			for _, n := range s.nodes {
				n.Spared = spared
			}
			s.run(time.Duration(s.rand.IntN(40)) * time.Second)
		}
		s.rate = 0
		if s.run(90 * time.Second); s.backlog() > 0 {
			t.Errorf("%d groups are left", s.backlog())
		}
	})
}

func TestAGroupThatHasFailedGoesLast(t *testing.T) {
	q := Queue{Self: 1, Members: []uint64{1}, Spared: 1, Cores: 1}
	merges := q.Merges([]Group{modelGroup(0, Wait{Failed: true}), modelGroup(2, Wait{})})
	if len(merges) != 2 || merges[0].Failed || !q.HasSlot(merges[0], nil) || q.HasSlot(merges[1], merges[:1]) {
		t.Errorf("a node with one core would begin %+v", merges)
	}
}
