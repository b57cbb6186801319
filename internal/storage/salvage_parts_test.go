package storage

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
)

func TestAStandInMayHaveMoreGapsThanAFrameHolds(t *testing.T) {
	t.Parallel()
	h := newHistory(1, 40)
	h.grow(100)
	n := newNode(t, h, newMem(1), small)
	n.seal()
	lost := salvage.Holding{Extent: n.runs().Joined(topLevel)}
	for id := range wire.ShardID(wire.MaxFrame / 20) {
		lost.Spans = append(lost.Spans, run.Span{Shard: id, First: 1 << 60, End: 1<<60 + 5, Trimmed: true, Gap: true, LastIndex: lost.Through})
	}
	must(t, n.remote.StandIn(t.Context(), 0, lost))
	spans, err := n.seek(t.Context(), n.catalog.Runs()[0], 0, 0)
	must(t, err)
	defer spans.Close()
	for _, want := range lost.Spans {
		if !spans.Next() || spans.Span() != want {
			t.Fatalf("the stand-in has %+v in place of %+v: %v", spans.Span(), want, spans.Err())
		}
	}
}
