package controller

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A mark that stands before lower numbers, or after higher ones, makes its window impossible to sort.
func TestALostEventIsMarkedOnlyWhereItKeepsItsSetInOrder(t *testing.T) {
	piece := func(after, through uint64, spans ...run.Span) storage.Holding {
		return storage.Holding{Extent: run.Extent{After: after, Through: through}, Spans: spans}
	}
	// The stream has lost event 8. It moved from set 0 to set 1, and back.
	v := &survey{ends: []wire.Seq{13}, held: make([][]heldStretch, 1),
		lost: []lostPiece{{0, piece(9, 10)}, {0, piece(49, 50)}, {1, piece(13, 14)}}}
	v.add(0, piece(11, 12, run.Span{First: 5, End: 8}))
	v.add(1, piece(15, 100, run.Span{First: 9, End: 11}))
	v.add(0, piece(29, 30, run.Span{First: 11, End: 13}))
	whole, index := v.lastStretch(0)
	before := v.mark(0, []wire.SetID{0, 1}, whole, index)
	if before != 9 || len(v.lost[0].Spans)+len(v.lost[1].Spans) > 0 || !slices.Equal(v.lost[2].Spans, []run.Span{{First: 8, End: 9}}) {
		t.Errorf("the stream is whole from %d, and the lost pieces are %+v", before, v.lost)
	}
}
