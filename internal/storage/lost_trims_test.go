package storage

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// tellTails answers the nodes' questions, over the network, if the test has asked for that.
func (v *voter) tellTails() {
	for _, n := range v.up() {
		if v.tellsTails {
			_ = n.remote.TellTails(v.t.Context(), v.id, v.applied.Load(), func(id wire.ShardID) (tail StreamTail) {
				if int(id) < len(v.history.streams) {
					if s := v.history.stream(id); len(s.events) > 0 {
						tail = StreamTail{Next: s.next(), LastAppend: s.events[len(s.events)-1].Index}
					}
				}
				return tail
			})
		}
	}
}

// gapWatcher is a consumer that takes any report of a gap, and still fails on one that is not reported.
type gapWatcher struct{ *consumer }

func (w gapWatcher) Gone(id wire.ShardID, before wire.Seq) { w.next[id] = max(w.next[id], before) }

// afterLostTrims returns a node whose lost entries trimmed two streams. Its log has gone back to a cut inside a merged run, or into the window after that.
func afterLostTrims(t *testing.T, shared, inWindow int, freed bool) (n *node, cut, fork uint64) {
	lost, kept := forked(shared)
	cut = lost.last()
	for _, h := range []*history{lost, kept} {
		h.rand = rand.New(rand.NewPCG(1, 1))
		for range inWindow {
			id := wire.ShardID(0)
			h.bundle(4, func() (wire.ShardID, [][]byte) { id++; return id - 1, [][]byte{{1}} })
		}
	}
	n, fork = newNode(t, lost, newMem(1), small), lost.last()
	n.tellsTails = true
	lost.grow(300)
	for id := range wire.ShardID(2) {
		lost.trim(id, lost.streams[id].next())
	}
	n.settle()
	for _, r := range n.runs() {
		if !freed {
			break
		}
		_, err := n.rewrite(t.Context(), n.runs().Overlap(r.After, r.Through), r.Level, lost.first)
		must(t, err)
	}
	n.until("the bundles are dropped", func() bool { return n.log.Drop(lost.cuts-3, false) == nil })
	n.shut()
	n.goBack(kept, cut)
	n.applied.Store(fork)
	n.open()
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
			n.until("the run is set aside", func() bool { return len(n.catalog.Runs()) == len(n.runs()) })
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
	n := nodeFor(0)
	w := gapWatcher{newConsumer(n.history)}
	w.t, w.place = t, &pb.FeedPlace{After: index}
	for id, s := range n.history.streams {
		for _, e := range s.events {
			if e.Index <= index {
				w.next[id]++
			}
		}
	}
	for page, goal := 0, n.applied.Load(); w.place.GetAfter() < goal || w.place.GetThrough() != 0; page++ {
		var err error
		w.place, err = nodeFor(page).call().Page(t.Context(), n.latest(), PageQuery{From: w.place, Goal: goal, Bytes: bytes}, w)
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
		n.until("the run is set aside", func() bool { return len(n.catalog.Runs()) == len(n.runs()) })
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
