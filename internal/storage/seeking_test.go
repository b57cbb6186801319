package storage

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// wideHistory has events of many streams, in runs and in a window.
func wideHistory(t *testing.T) *node {
	h := newHistory(5, 20_000)
	h.windowWeight = 1 << 20
	n := newNode(t, h, newMem(1), Options{FanIn: 3})
	grow := func(bundles int) {
		for range bundles {
			h.bundle(1000, func() (wire.ShardID, [][]byte) {
				return wire.ShardID(h.rand.IntN(len(h.streams))), [][]byte{[]byte("scan")}
			})
		}
	}
	grow(150)
	n.settle()
	grow(2)
	n.apply()
	return n
}

// pagesOf reads a query to its end, checks that it gave exactly the streams that has accepts, and counts the pages.
func pagesOf(n *node, q PageQuery, has func(wire.ShardID) bool) (pages int) {
	c := newConsumer(n.history)
	c.t, c.match, q.Goal = n.t, has, n.applied.Load()
	for ; q.From.GetAfter() < q.Goal || q.From.GetThrough() != 0; pages++ {
		var err error
		q.From, err = n.call().Page(n.t.Context(), n.latest(), q, c)
		must(n.t, err)
	}
	c.checkDone(n.t)
	return pages
}

func TestAFeedPassesOverOtherStreamsWithoutReadingThem(t *testing.T) {
	t.Parallel()
	n := wideHistory(t)
	few := PageQuery{Ranges: []wire.ShardID{7, 9, 9, 10, 12_000, 12_001, 19_999, 30_000}}
	if pages := pagesOf(n, few, func(id wire.ShardID) bool { return id >= 7 && id < 10 || id == 12_000 || id == 19_999 }); pages != 1 {
		t.Errorf("five streams took %d pages", pages)
	}
	for _, share := range []Share{{Of: 3}, {Of: 3, InBlocks: true}, {Of: 5, WideFirst: 1001, WideCount: 15_003}} {
		for ; share.Number < share.Of; share.Number++ {
			pagesOf(n, PageQuery{Share: share, Ranges: []wire.ShardID{500, 18_000}}, func(id wire.ShardID) bool {
				return share.Has(id) && id >= 500 && id < 18_000
			})
		}
	}
}

func TestAFeedOfAFewStreamsUnpacksOnlyTheBundlesThatHoldThem(t *testing.T) {
	t.Parallel()
	h := newHistory(5, 100)
	h.windowWeight = 1 << 30
	n := newNode(t, h, newMem(1), Options{})
	for i := range 60 {
		h.bundle(1, func() (wire.ShardID, [][]byte) {
			if i%20 == 10 {
				return 7, [][]byte{[]byte("scan")}
			}
			return 8, [][]byte{make([]byte, 200<<10)}
		})
	}
	n.apply()
	if pages := pagesOf(n, PageQuery{Ranges: []wire.ShardID{7, 8}}, func(id wire.ShardID) bool { return id == 7 }); pages != 1 {
		t.Errorf("three events took %d pages", pages)
	}
}

func TestAShareThatIsBehindReadsAWindowsRun(t *testing.T) {
	t.Parallel()
	h := newHistory(5, 100)
	h.windowWeight = 1 << 20
	n := newNode(t, h, newMem(1), Options{})
	for range 12 {
		h.bundle(1, func() (wire.ShardID, [][]byte) { return 7, [][]byte{make([]byte, 100<<10)} })
	}
	n.seal()
	if l := n.layout.Load(); len(l.windows) != 2 || !l.inRuns(l.windows[0]) {
		t.Fatalf("the node has %d windows", len(l.windows))
	}
	next, err := n.call().Page(t.Context(), n.latest(), PageQuery{Goal: n.applied.Load(), Bytes: 1}, anySink{})
	if err != nil || next.GetThrough() == 0 {
		t.Errorf("the page ends at %v: %v", next, err)
	}
}
