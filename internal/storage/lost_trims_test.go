package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// gapWatcher is a consumer that is told of trimmed events as a server tells it, and fails if it passes any in silence.
type gapWatcher struct{ *consumer }

func (w gapWatcher) Gone(id wire.ShardID, before wire.Seq, index uint64) {
	w.consumer.Gone(id, before, index)
	w.next[id] = max(w.next[id], w.history.first(id))
}

func (w gapWatcher) Event(id wire.ShardID, e Event) {
	if e.Seq < w.history.first(id) {
		w.Gone(id, e.Seq+1, e.Index)
	} else {
		w.consumer.Event(id, e)
	}
}

// afterLostTrims returns a node whose lost entries trimmed two streams. Its log has gone back to a cut inside a merged run, or into the window after that.
func afterLostTrims(t *testing.T, shared, inWindow int, freed bool) (n *node, cut, fork uint64) {
	return setAfterLostTrims(t, shared, inWindow, freed, newMem(1))
}

// setAfterLostTrims is afterLostTrims for a set with a node on each disk, and returns the first. No other frees anything.
func setAfterLostTrims(t *testing.T, shared, inWindow int, freed bool, disks ...disk.FS) (n *node, cut, fork uint64) {
	return afterLostTrimsAnd(t, shared, inWindow, freed, func(*history) {}, disks...)
}

// afterLostTrimsAnd lets tail add entries to the old log that the lost history did not have.
func afterLostTrimsAnd(t *testing.T, shared, inWindow int, freed bool, tail func(kept *history), disks ...disk.FS) (n *node, cut, fork uint64) {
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
	lost.grow(300)
	for id := range wire.ShardID(2) {
		lost.trim(id, lost.streams[id].next())
	}
	n.settle()
	for i, n := range n.nodes {
		for _, r := range n.runs() {
			if !freed || i > 0 {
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
	tail(kept)
	n.goBack(kept, cut)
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
		for _, step := range []func(){n.apply, n.settle} {
			step()
			for _, from := range []uint64{1, max(fork-2, cut)} {
				followFrom(t, n, from)
			}
		}
		n.wantTrimmedToTheFork()
		must(t, n.readAll())
	}
}

// takeTrimsOf makes two lone nodes with the same history stand for two of one set.
func (n *node) takeTrimsOf(other *node) {
	n.history.mu.Lock()
	defer n.history.mu.Unlock()
	for id := range n.history.streams {
		n.history.streams[id].first = other.history.first(wire.ShardID(id))
	}
}

// followFrom runs a feed that has had everything through an index.
func followFrom(t *testing.T, n *node, index uint64) {
	followOn(t, index, 0, func(int) *node { return n })
}

// followOn is followFrom with pages of a size, each from a node of the caller's choice.
func followOn(t *testing.T, index uint64, bytes int, nodeFor func(page int) *node) {
	followAt(t, &pb.FeedPlace{After: index}, bytes, func(page int, _ *pb.FeedPlace) *node { return nodeFor(page) })
}

func followAt(t *testing.T, from *pb.FeedPlace, bytes int, nodeFor func(page int, at *pb.FeedPlace) *node) {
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
	for page, goal := 0, n.applied.Load(); w.place.GetAfter() < goal || w.place.GetThrough() != 0; page++ {
		var err error
		w.place, err = nodeFor(page, w.place).call().Page(t.Context(), n.latest(), PageQuery{From: w.place, Goal: goal, Bytes: bytes}, w)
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
		nodes[i], cut = n, at
	}
	nodes[1].takeTrimsOf(nodes[0])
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
	}
	nodes[1].takeTrimsOf(nodes[0])
	for _, step := range []func(*node){func(*node) {}, func(n *node) { n.frozen = false; n.settle() }} {
		for _, n := range nodes {
			step(n)
		}
		for through := cut + 1; through <= fork; through++ {
			followAt(t, &pb.FeedPlace{After: cut, Through: through}, 1, func(_ int, at *pb.FeedPlace) *node {
				if at.GetAfter() < through {
					return nodes[0]
				}
				return nodes[1]
			})
		}
	}
}

// A node copies a bundle from a peer that has freed some of its events, and the later ones from a peer that has them, and so no mark.
func TestANodeThatCopiesRebuiltBundlesFromTwoPeersKeepsTheMarks(t *testing.T) {
	t.Parallel()
	freed, cut, fork := afterLostTrims(t, 100, 2*fetchAhead, true)
	whole, _, _ := afterLostTrims(t, 100, 2*fetchAhead, false)
	for _, n := range []*node{freed, whole} {
		n.frozen = true
		n.apply()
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
	must(t, n.recover())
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
		var mu sync.Mutex
		freed := map[wire.ShardID]wire.Seq{}
		note := func(h salvage.Holding) {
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

// The node comes back once the others have sealed past the fork. Only it had freed the events.
func TestANodeThatWasAwayHasItsTrimsRolledForward(t *testing.T) {
	t.Parallel()
	n, _, _ := setAfterLostTrims(t, 100, 6, true, newMem(1), newMem(2), newMem(3))
	n.shut()
	n.history.grow(400)
	if n.settle(); n.history.first(0) != 1 {
		t.Fatal("a node that has freed nothing has had a stream trimmed")
	}
	n.open()
	n.settle()
	n.wantTrimmedToTheFork()
	for _, n := range n.nodes {
		must(t, n.readAll())
		followFrom(t, n, 1)
	}
}

func (n *node) wantTrimmedToTheFork() {
	n.t.Helper()
	for id, s := range n.history.streams {
		if want := n.forkEnds[id].End; id < 2 && s.first != want || id >= 2 && s.first != 1 {
			n.t.Fatalf("stream %d starts at %d, and ended at %d at the fork", id, s.first, want)
		}
	}
}

func TestACrashAtAnyStepOfTheCutLosesNoTrim(t *testing.T) {
	t.Parallel()
	for step, finished := 0, false; !finished; step++ {
		fs := newMem(uint64(step))
		n, cut, _ := setAfterLostTrims(t, 35, 6, true, fs)
		fs.StopAfter(step)
		finished = n.recover() == nil
		n.shut()
		fs.Restart()
		fs.Crash()
		n.open()
		n.seal()
		n.wantTrimmedToTheFork()
		must(t, n.readAll())
		followFrom(t, n, cut)
		n.shut()
	}
}

// The old log ends with an entry that was never committed. The run has no event of it, as it has none of a bundle that it has freed.
func TestABundleThatTheLostHistoryNeverHadIsNotTakenForFreed(t *testing.T) {
	t.Parallel()
	n, _, _ := afterLostTrimsAnd(t, 100, 6, true, func(kept *history) {
		id := wire.ShardID(0)
		kept.now += time.Minute
		kept.bundle(3, func() (wire.ShardID, [][]byte) { id++; return id - 1, [][]byte{{2}} })
	}, newMem(1))
	want := fmt.Sprintf("the bundle of log entry %d is missing", n.applied.Load())
	n.until("the node names the bundle", func() bool { return strings.Contains(n.problem(), want) })
}

// The lost run is written again in several parts. One node has freed the events of all of them, and the other has them.
func TestAFeedThatChangesNodesBetweenThePartsOfALostRunIsToldOfALostTrim(t *testing.T) {
	t.Parallel()
	for _, shared := range []int{100, 215} {
		var nodes [2]*node
		var cut uint64
		for i := range nodes {
			nodes[i], cut, _ = afterLostTrims(t, shared, 0, i == 0)
			nodes[i].frozen = true
			nodes[i].apply()
		}
		nodes[1].takeTrimsOf(nodes[0])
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
					followAt(t, &pb.FeedPlace{After: 1}, 1, func(_ int, at *pb.FeedPlace) *node {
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

// The servers and two nodes went back unnoticed, and confirmed new events under the numbers that the third node had trimmed.
func TestALostTrimDeletesNothingThatWasAppendedSinceTheFork(t *testing.T) {
	t.Parallel()
	for name, lineage := range map[string]uint32{"the epoch names the fork": 0, "only the lineage shows it": 1, "the lineages share no sum": 9} {
		t.Run(name, func(t *testing.T) {
			byLineage := lineage != 0
			lost, kept := forked(100)
			fork := lost.last()
			away := newNode(t, lost, newMem(1), small)
			lost.grow(300)
			lost.trimAll()
			away.settle()
			away.reclaim(false)
			away.follower.seen.Store(&pb.LedgerLoan{Index: lost.last(), Lineage: max(lineage, 1)})
			away.shut()
			away.history, away.sealed = kept, catalog.Origin
			away.applied.Store(catalog.Origin)
			away.voter.add(newMem(2), small)
			away.voter.add(newMem(3), small)
			kept.grow(200)
			away.settle()

			away.goBack(kept, away.sealed)
			if !byLineage {
				away.epochs[0].Fork = fork
			}
			away.open()
			if order := away.order(); byLineage {
				order.Earlier = []*pb.EarlierLineage{{Lineage: 1, Before: fork + 1}, {Lineage: 2, Before: kept.last() + 1}}
				must(t, away.node.Recover(t.Context(), order))
				away.set, _ = away.node.set(0)
			}
			away.seal()
			for id, s := range kept.streams {
				if s.first > 1 && s.events[s.first-2].Index > fork {
					t.Errorf("stream %d has lost event %d, which was appended after the fork", id, s.first-1)
				}
			}
			for _, n := range away.nodes {
				must(t, n.readAll())
				followFrom(t, n, 1)
			}
		})
	}
}

// After a halt the fork is a guess, and the log's last seal lies inside a merged run.
func TestAForkThatIsGuessedTooEarlyCostsNoRun(t *testing.T) {
	t.Parallel()
	n, _, _ := afterLostTrims(t, 290, 6, false)
	n.epochs[0].Fork = 3
	n.seal()
	n.check()
}

func TestTrimsThatAVouchOfVersion4LostAreRolledForward(t *testing.T) {
	t.Parallel()
	h, _ := forked(100)
	n := newNode(t, h, newMem(1), small)
	n.settle()
	for _, r := range n.runs() { // for a trim that the log no longer has
		_, err := n.rewrite(t.Context(), n.runs().Overlap(r.After, r.Through), r.Level, func(id wire.ShardID) wire.Seq { return 3 - min(2*wire.Seq(id), 2) })
		must(t, err)
	}
	order := n.order()
	order.OldVouch = h.last() + 1
	must(t, n.remote.Recover(t.Context(), order))
	if h.first(0) != 3 || h.first(1) != 1 {
		t.Errorf("the streams start at %d and %d", h.first(0), h.first(1))
	}
	must(t, n.readAll())
}
