package storage

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
)

// releasedFork is a node with runs of version 1, whose log has lost its end and then gone on in the next version.
// Its snapshot is inside a merged run. lose may add to the lost entries.
func releasedFork(t *testing.T, shared int, lose func(*node)) (n *node, lost *history) {
	lost, kept := newHistory(21, 30), newHistory(21, 30)
	for _, h := range []*history{lost, kept} {
		h.released = math.MaxUint64
		h.grow(shared)
	}
	n = newNode(t, lost, newMem(1), small)
	lost.grow(300)
	lost.cut()
	n.settle()
	lose(n)
	n.shut()
	_, snapshot := kept.cutsThrough(kept.last() - 20)
	if r, _ := n.catalog.Runs().Next(snapshot); r.After >= snapshot || r.Through <= kept.last()+1 {
		t.Fatalf("no run holds both entry %d and lost ones: %v", snapshot, n.catalog.Runs())
	}
	kept.cut()
	kept.released, kept.now = kept.last(), kept.now+time.Hour
	n.goBack(kept, snapshot)
	n.applied.Store(kept.last())
	n.open()
	return n, lost
}

func TestAReleasedRunKeepsItsStartWhenTheLogHasLostItsEnd(t *testing.T) {
	t.Parallel()
	for _, shared := range []int{70, 100, 130, 270} {
		n, lost := releasedFork(t, shared, func(*node) {})
		for range 2 {
			n.settle()
			n.check()
			for id, s := range lost.streams {
				for token := range s.ended {
					if got, err := n.ended(wire.ShardID(id), token); err != nil || got != n.history.streams[id].ended[token] {
						t.Fatalf("the lost entries' token %d of stream %d ended at %d: %v", token, id, got, err)
					}
				}
			}
			fresh := &voter{t: t, history: n.history, sealed: catalog.Origin}
			fresh.applied.Store(catalog.Origin)
			fresh.add(newMem(2), small).settle()
			if got, want := n.ownDigest(), fresh.nodes[0].ownDigest(); got != want {
				t.Errorf("after %d shared entries its digest is %v, and a new node's %v", shared, got, want)
			}
			n.history.grow(600)
		}
	}
}

func (n *node) ownDigest() Digest {
	d, err := n.digestOf(n.t.Context(), Checkpoint{Index: n.latest().Index, Stream: func(id wire.ShardID) (wire.Token, wire.Seq) {
		return n.history.stream(id).token, 1
	}})
	must(n.t, err)
	return d
}

func TestEventsThatOnlyTheLostEntriesTrimmedFromAReleasedRunReadAsTrimmed(t *testing.T) {
	t.Parallel()
	n, _ := releasedFork(t, 100, func(n *node) {
		n.history.trimAll()
		n.apply()
		n.reclaim(false)
	})
	snapshot := n.sealed
	n.history.grow(400)
	n.seal()
	events := n.history.stream(0).events
	first := events[slices.IndexFunc(events, func(e Event) bool { return e.Index > snapshot })].Seq
	if err := n.read(0, first-1, first); pb.CodeOf(err) != pb.Code_CODE_TRIMMED {
		t.Errorf("reading event %d gave %v", first-1, err)
	}
	must(t, n.read(0, first, events[len(events)-1].Seq+1))
}

// The entries that follow the upgrade may be ticks alone, and have no verdict.
func TestAnIdleLogConfirmsNoRunOfVersion1(t *testing.T) {
	t.Parallel()
	lost, kept := newHistory(22, 30), newHistory(22, 30)
	for _, h := range []*history{lost, kept} {
		h.released = math.MaxUint64
		h.grow(30)
	}
	n := newNode(t, lost, newMem(1), small)
	lost.grow(100)
	n.settle()
	n.shut()
	kept.cut()
	for kept.released = kept.last(); kept.last() < lost.last(); {
		kept.add(entry{}, 0)
	}
	n.goBack(kept, catalog.Origin)
	n.applied.Store(kept.last())
	n.open()
	n.seal()
	n.check()
}
