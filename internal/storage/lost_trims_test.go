package storage

import (
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// tellTails answers the nodes' questions, over the network, if the test has asked for that.
func (v *voter) tellTails() {
	for _, n := range v.up() {
		if v.tellsTails {
			v.tellTailsTo(n)
		}
	}
}

func (v *voter) tellTailsTo(n *node) {
	_ = n.remote.TellTails(v.t.Context(), v.id, v.applied.Load(), Tails{Of: v.tailOf})
}

func (v *voter) tailOf(id wire.ShardID) (tail StreamTail) {
	if int(id) < len(v.history.streams) {
		if s := v.history.stream(id); len(s.events) > 0 {
			tail = StreamTail{Next: s.next(), LastAppend: s.events[len(s.events)-1].Index}
		}
	}
	return tail
}

// gapWatcher is a consumer that takes any report of a gap, and still fails on one that is not reported.
type gapWatcher struct{ *consumer }

func (w gapWatcher) Gone(id wire.ShardID, before wire.Seq) { w.next[id] = max(w.next[id], before) }

// earlyGapWatcher also takes events that it has been told it missed, each once and in order.
type earlyGapWatcher struct {
	gapWatcher
	last map[wire.ShardID]wire.Seq
}

func (w earlyGapWatcher) Event(id wire.ShardID, e Event) {
	if e.Seq >= w.next[id] || e.Seq <= w.last[id] || !sameEvent(e, w.history.stream(id).events[e.Seq-1]) {
		w.gapWatcher.Event(id, e)
	}
	w.last[id] = e.Seq
}

// afterLostTrims returns a node whose lost entries trimmed two streams. Its log has gone back to a cut inside a merged run, or into the window after that.
func afterLostTrims(t *testing.T, shared, inWindow int, freed bool) (n *node, cut, fork uint64) {
	return setAfterLostTrims(t, shared, inWindow, freed, newMem(1))
}

// setAfterLostTrims is afterLostTrims for a set with a node on each disk, and returns the first.
func setAfterLostTrims(t *testing.T, shared, inWindow int, freed bool, disks ...disk.FS) (n *node, cut, fork uint64) {
	lost, kept := forked(shared)
	cut = lost.last()
	for _, h := range []*history{lost, kept} {
		h.rand = rand.New(rand.NewPCG(1, 1))
		for range inWindow {
			id := wire.ShardID(0)
			h.bundle(4, func() (wire.ShardID, [][]byte) { id++; return id - 1, [][]byte{{1}} })
		}
	}
	n, fork = newSet(t, lost, small, disks...)[0], lost.last()
	n.tellsTails = true
	lost.grow(300)
	for id := range wire.ShardID(2) {
		lost.trim(id, lost.streams[id].next())
	}
	n.settle()
	for _, n := range n.nodes {
		for _, r := range n.runs() {
			if !freed {
				break
			}
			_, err := n.rewrite(t.Context(), n.runs().Overlap(r.After, r.Through), r.Level, lost.first)
			must(t, err)
		}
		n.until("the bundles are dropped", func() bool { return n.log.Drop(lost.cuts-3, false) == nil })
	}
	for _, n := range n.nodes {
		n.shut()
	}
	n.goBack(kept, cut)
	n.applied.Store(fork)
	for _, n := range n.nodes {
		n.open()
	}
	kept.rand.Uint64() // from here on the histories differ
	kept.now += time.Hour
	kept.grow(100)
	return n, cut, fork
}

func TestAFeedIsToldOfEventsThatLostEntriesTrimmed(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ shared, inWindow int }{{100, 0}, {215, 0}, {100, 6}, {215, 6}, {0, 6}} {
		n, cut, fork := afterLostTrims(t, c.shared, c.inWindow, true)
		kept := n.history
		for _, step := range []func(){n.apply, n.settle} {
			step()
			n.awaitSetAside()
			for _, from := range []uint64{1, max(fork-2, cut)} {
				followFrom(t, n, from)
			}
		}
		first := kept.stream(0).events[0].Seq
		if err := n.read(0, first, first+1); c.shared > 0 && pb.CodeOf(err) != pb.Code_CODE_TRIMMED {
			t.Errorf("%v: reading the first event gave %v", c, err)
		}
	}
}

// followFrom runs a feed that has had everything through an index.
func followFrom(t *testing.T, n *node, index uint64) {
	followOn(t, index, 0, func(int) *node { return n })
}

// followOn is followFrom with pages of a size, each from a node of the caller's choice.
func followOn(t *testing.T, index uint64, bytes int, nodeFor func(page int) *node) {
	followAt(t, &pb.FeedPlace{After: index}, bytes, func(w gapWatcher) PageSink { return w }, func(page int, _ *pb.FeedPlace) *node { return nodeFor(page) })
}

func followAt(t *testing.T, from *pb.FeedPlace, bytes int, sinkOf func(gapWatcher) PageSink, nodeFor func(page int, at *pb.FeedPlace) *node) {
	n, index := nodeFor(0, from), from.GetAfter()
	w := gapWatcher{newConsumer(n.history)}
	w.t, w.place = t, from
	for id, s := range n.history.streams {
		for _, e := range s.events {
			if e.Index <= index {
				w.next[id]++
			}
		}
	}
	sink := sinkOf(w)
	for page, goal := 0, n.applied.Load(); w.place.GetAfter() < goal || w.place.GetThrough() != 0; page++ {
		var err error
		w.place, err = nodeFor(page, w.place).call().Page(t.Context(), n.latest(), PageQuery{From: w.place, Goal: goal, Bytes: bytes}, sink)
		must(t, err)
	}
	w.checkDone(t)
}

// One node has freed the events, and marks their gap in the window's last bundle. The other has them, in earlier bundles.
func TestAFeedThatChangesNodesInsideAGapIsToldOfIt(t *testing.T) {
	t.Parallel()
	var nodes [2]*node
	var cut uint64
	for i := range nodes {
		n, at, _ := afterLostTrims(t, 100, 6, i == 0)
		n.frozen = true
		n.apply()
		n.awaitSetAside()
		nodes[i], cut = n, at
	}
	for first := range nodes {
		for pages := range 8 {
			followOn(t, cut, 1, func(page int) *node {
				if page <= pages {
					return nodes[first]
				}
				return nodes[1-first]
			})
		}
	}
}

// The feed's stretch ends inside the gap, as when a round ends at a move of slots. The next node has the rest of the events, and no mark.
func TestAFeedWhoseStretchEndsInsideAGapIsToldOfIt(t *testing.T) {
	t.Parallel()
	var nodes [2]*node
	var cut, fork uint64
	for i := range nodes {
		nodes[i], cut, fork = afterLostTrims(t, 100, 6, i == 0)
		nodes[i].frozen = true
		nodes[i].apply()
		nodes[i].awaitSetAside()
	}
	for _, step := range []func(*node){func(*node) {}, func(n *node) { n.frozen = false; n.settle() }} {
		for _, n := range nodes {
			step(n)
		}
		for through := cut + 1; through <= fork; through++ {
			followAt(t, &pb.FeedPlace{After: cut, Through: through}, 1, func(w gapWatcher) PageSink { return earlyGapWatcher{w, map[wire.ShardID]wire.Seq{}} }, func(_ int, at *pb.FeedPlace) *node {
				if at.GetAfter() < through {
					return nodes[0]
				}
				return nodes[1]
			})
		}
	}
}

func (n *node) awaitSetAside() {
	n.until("the run is set aside", func() bool { return len(n.catalog.Runs()) == len(n.runs()) })
}

// A node copies a bundle from a peer that has freed some of its events, and the later ones from a peer that has them, and so no mark.
func TestANodeThatCopiesRebuiltBundlesFromTwoPeersKeepsTheMarks(t *testing.T) {
	t.Parallel()
	freed, cut, fork := afterLostTrims(t, 100, 2*fetchAhead, true)
	whole, _, _ := afterLostTrims(t, 100, 2*fetchAhead, false)
	for _, n := range []*node{freed, whole} {
		n.frozen = true
		n.apply()
		n.awaitSetAside()
	}
	// One peer plays both. It is the second once the node has stored the window's first bundle, which is before it needs the last.
	var copier atomic.Pointer[set]
	first, _ := freed.layout.Load().verdict(fork - 2*fetchAhead + 1)
	freed.node.blobs.Offer(kindBundle, func(ctx context.Context, name string) (*io.SectionReader, func(), error) {
		if s := copier.Load(); s == nil {
			return nil, nil, errors.New("not yet")
		} else if written, _ := s.inLog(first); written {
			return whole.node.openBundle(ctx, name)
		}
		return freed.node.openBundle(ctx, name)
	})
	n := freed.voter.add(newMem(2), small)
	copier.Store(n.set)
	n.apply()
	followFrom(t, n, cut)
}

// The stand-in takes the gap's only number, so no hole is left for a survey to find.
func TestASurveyListsALostTrimOfOneEvent(t *testing.T) {
	t.Parallel()
	n, _, _ := afterLostTrims(t, 0, 1, true)
	n.frozen = true
	for _, step := range []func(){n.apply, func() { n.frozen = false; n.settle() }} {
		step()
		n.awaitSetAside()
		var mu sync.Mutex
		freed := map[wire.ShardID]wire.Seq{}
		note := func(h Holding) {
			mu.Lock()
			defer mu.Unlock()
			for _, span := range h.Spans {
				if span.Trimmed {
					freed[span.Shard] = max(freed[span.Shard], span.End)
				}
			}
		}
		must(t, n.remote.Survey(t.Context(), n.voter.id, n.latest(), note))
		must(t, n.remote.SurveyRuns(t.Context(), n.voter.id, []run.Extent{{Through: n.sealed}}, note))
		if want := map[wire.ShardID]wire.Seq{0: 2, 1: 2}; !maps.Equal(freed, want) {
			t.Errorf("the survey found %v freed, not %v", freed, want)
		}
	}
}

// The node gets its answer only once the others have sealed the windows in which it would have looked for the gaps' ends.
func TestANodeThatItsSetHasOvertakenStillReportsALostTrim(t *testing.T) {
	t.Parallel()
	n, cut, _ := setAfterLostTrims(t, 100, 0, true, newMem(1), newMem(2), newMem(3))
	n.tellsTails = false
	var q *tailsQuestion
	n.until("the node asks", func() bool {
		select {
		case q = <-n.tails:
		default:
		}
		return q != nil
	})
	q.answered <- false
	n.send()
	n.until("the set is past the cut", func() bool {
		for _, peer := range n.nodes[1:] {
			n.tellTailsTo(peer)
		}
		return n.sealed > cut
	})
	n.mu.Lock() // as the planner does once the sealed windows are many or large
	n.windows = slices.DeleteFunc(slices.Clone(n.windows), func(w *heldWindow) bool { return w.After <= cut })
	n.publish()
	n.mu.Unlock()
	n.tellsTails = true
	n.seal()
	followFrom(t, n, 1)
}

// The lost run is written again in several parts. One node has freed the events of all of them, and the other has them.
func TestAFeedThatChangesNodesBetweenThePartsOfALostRunIsToldOfALostTrim(t *testing.T) {
	t.Parallel()
	for _, shared := range []int{100, 215} {
		var nodes [2]*node
		var cut uint64
		for i := range nodes {
			nodes[i], cut, _ = afterLostTrims(t, shared, 0, i == 0)
			must(t, nodes[i].net.Versions().Learn(overlapsSince, ""))
			nodes[i].frozen = true
			nodes[i].apply()
			nodes[i].awaitSetAside()
		}
		parts := nodes[0].runs().Overlap(0, cut)
		if len(parts) < 2 {
			t.Fatalf("the shared stretch is in the runs %v", parts)
		}
		for _, step := range []func(*node){func(*node) {}, func(n *node) { n.frozen = false; n.history.grow(400); n.settle() }} {
			for _, n := range nodes {
				step(n)
			}
			for _, part := range parts {
				for first := range nodes {
					followAt(t, &pb.FeedPlace{After: 1}, 1, func(w gapWatcher) PageSink { return earlyGapWatcher{w, map[wire.ShardID]wire.Seq{}} }, func(_ int, at *pb.FeedPlace) *node {
						if at.GetAfter() < part.Through {
							return nodes[first]
						}
						return nodes[1-first]
					})
				}
			}
		}
		if problem := nodes[0].problem(); strings.Contains(problem, "follow") || len(nodes[0].runs().Overlap(0, cut)) >= len(parts) {
			t.Errorf("the parts were not merged: %v (%s)", nodes[0].runs(), problem)
		}
	}
}

// Until the upgrade is finished, no server can say which numbers of a stream that has moved are in another set.
func TestALostRunWithATrimOfAStreamThatMovedWaitsForTheUpgrade(t *testing.T) {
	t.Parallel()
	n, cut, _ := afterLostTrims(t, 100, 0, true)
	n.frozen, n.tellsTails = true, false
	n.send()
	tails := Tails{Of: func(id wire.ShardID) StreamTail {
		tail := n.tailOf(id)
		tail.Moved = cut + 1
		return tail
	}}
	setAside := func() bool {
		_ = n.remote.TellTails(t.Context(), n.voter.id, n.applied.Load(), tails) // or else the node asks again
		return len(n.catalog.Runs()) == len(n.runs())
	}
	n.until("the node says what it waits for, or goes on", func() bool { return setAside() || strings.Contains(n.problems.of(abandoning), "upgrade finish") })
	tails.CutAtOthers = func(Claims) error { return nil }
	n.until("the run is set aside", setAside)
	n.apply()
	followFrom(t, n, 1)
}
