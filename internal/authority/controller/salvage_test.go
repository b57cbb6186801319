package controller

import (
	"math"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
)

// streamIn returns stream 0, of whose events those in a map can be read.
func streamIn(indexes map[wire.Seq]uint64, stays ...state.Stay) lostStream {
	return lostStream{0, stays, func(_ wire.SetID, _ run.Extent, seq wire.Seq) uint64 { return indexes[seq] }}
}

var unmoved = streamIn(nil, state.Stay{Through: math.MaxUint64})

// A mark that stands before lower numbers, or after higher ones, makes its window impossible to sort.
func TestALostEventIsMarkedOnlyWhereItKeepsItsSetInOrder(t *testing.T) {
	piece := func(after, through uint64, spans ...run.Span) salvage.Holding {
		return salvage.Holding{Extent: run.Extent{After: after, Through: through}, Spans: spans}
	}
	// The stream has lost event 8. It moved from set 0 to set 1, and back.
	v := &survey{ends: []wire.Seq{13}, held: make([][]heldStretch, 1), lastAppends: []uint64{30},
		lost: []lostPiece{{Holding: piece(9, 10)}, {Holding: piece(49, 50)}, {set: 1, Holding: piece(13, 14)}}}
	v.add(0, piece(11, 12, run.Span{First: 5, End: 8}))
	v.add(1, piece(15, 100, run.Span{First: 9, End: 11}))
	v.add(0, piece(29, 30, run.Span{First: 11, End: 13}))
	before := v.markTrim(streamIn(nil, state.Stay{Through: 12}, state.Stay{Set: 1, After: 12, Through: 20}, state.Stay{After: 20, Through: math.MaxUint64}))
	if before != 9 || len(v.lost[0].Spans)+len(v.lost[1].Spans) > 0 || !slices.Equal(v.lost[2].Spans, []run.Span{{First: 8, End: 9}}) {
		t.Errorf("the stream is whole from %d, and the lost pieces are %+v", before, v.lost)
	}
}

// A feed may have passed all but the last of the pieces that can have held a gap's events.
func TestAGapEndsInTheLastPieceThatMayHaveHeldItsEvents(t *testing.T) {
	bundle := func(index uint64, window int) lostPiece {
		return lostPiece{Holding: salvage.Holding{Extent: run.Extent{After: index - 1, Through: index}, Bundle: true}, window: window}
	}
	lostRun := func(digest uint64) lostPiece {
		return lostPiece{Holding: salvage.Holding{Extent: run.Extent{After: 10, Through: 15, Digest: digest}}}
	}
	marks := func(first wire.Seq) []run.Span { return []run.Span{{First: first, End: 13, Trimmed: true}} }
	gap := func(end wire.Seq) []run.Span {
		return []run.Span{{First: 8, End: end, Trimmed: true, Gap: true, LastIndex: 15}}
	}
	for name, c := range map[string]struct {
		lost []lostPiece
		want [][]run.Span
	}{
		"bundles of one window":  {[]lostPiece{bundle(20, 0), bundle(25, 0), bundle(40, 1)}, [][]run.Span{nil, marks(8), nil}},
		"bundles of two windows": {[]lostPiece{bundle(20, 0), bundle(25, 1)}, [][]run.Span{nil, marks(8)}},
		"a run":                  {[]lostPiece{lostRun(1)}, [][]run.Span{gap(13)}},
		"a run and then bundles": {[]lostPiece{lostRun(1), bundle(20, 0), bundle(25, 0)}, [][]run.Span{gap(12), nil, marks(12)}},
		"a run of version 1":     {[]lostPiece{lostRun(0), bundle(25, 0)}, [][]run.Span{nil, nil}},
	} {
		v := &survey{ends: []wire.Seq{13}, held: make([][]heldStretch, 1), gone: []wire.Seq{0}, lastAppends: []uint64{30}, lost: c.lost}
		v.add(0, salvage.Holding{Extent: run.Extent{After: 1, Through: 10}, Spans: []run.Span{{First: 1, End: 8}}})
		after := v.leaveGaps(unmoved, 1)
		if (after == 13) != (len(slices.Concat(c.want...)) > 0) || !slices.EqualFunc(v.lost, c.want, func(p lostPiece, want []run.Span) bool { return slices.Equal(p.Spans, want) }) {
			t.Errorf("%s: the stream goes on at %d, and the pieces are %+v", name, after, v.lost)
		}
	}
}

// withAGap returns a survey of a stream that has events 1 to 7, and has lost those from 8 up to end with three bundles.
func withAGap(end wire.Seq) *survey {
	v := &survey{ends: []wire.Seq{end}, held: make([][]heldStretch, 1), gone: []wire.Seq{0}, lastAppends: []uint64{30}}
	for index := uint64(20); index < 23; index++ {
		v.lost = append(v.lost, lostPiece{Holding: salvage.Holding{Extent: run.Extent{After: index - 1, Through: index}, Bundle: true}})
	}
	v.add(0, salvage.Holding{Extent: run.Extent{After: 1, Through: 10}, Spans: []run.Span{{First: 1, End: 8}}})
	return v
}

func TestALargeGapIsSpreadOverTheLostBundles(t *testing.T) {
	for _, end := range []wire.Seq{600_000, 2*maxMarks + 100} {
		v, next := withAGap(end), wire.Seq(8)
		after := v.leaveGaps(unmoved, 1)
		for _, p := range v.lost {
			for _, span := range p.Spans {
				if span.First == next && span.End-span.First <= maxMarks {
					next = span.End
				}
			}
		}
		if whole, _ := v.lastStretch(0); after != end || next != end || whole.first != 1 || len(v.lost[2].Spans) != 1 {
			t.Errorf("a gap up to %d ends at %d, the stream is whole from %d, and the pieces are %+v", end, after, whole.first, v.lost)
		}
	}
	if v := withAGap(4 * maxMarks); v.leaveGaps(unmoved, 1) != 0 || v.lost[2].Spans != nil {
		t.Errorf("a gap that does not fit has left %+v", v.lost)
	}
}

func TestADamagedRunRulesOutOnlyTheGapsWhoseNumbersItHas(t *testing.T) {
	for name, c := range map[string]struct {
		unread []run.Span
		after  wire.Seq
	}{
		"another stream's events": {[]run.Span{{Shard: 1, First: 1, End: 20}}, 13},
		"events that a peer has":  {[]run.Span{{First: 1, End: 8}}, 13},
		"some of the gap":         {[]run.Span{{First: 8, End: 9}}, 0},
		"the node does not say":   {nil, 0},
	} {
		v, extent := withAGap(13), run.Extent{After: 1, Through: 10}
		if v.damage.note(0, salvage.Holding{Extent: extent, Object: salvage.CopyDamaged}); c.unread != nil {
			v.damage.note(0, salvage.Holding{Extent: extent, Object: salvage.CopyUnread, Spans: c.unread})
		}
		if after := v.leaveGaps(unmoved, 1); after != c.after {
			t.Errorf("%s: the gap ends at %d", name, after)
		}
	}
}

// The stream is in set 0 through index 20, in set 1 through 40, and then in set 0 again. It has lost events 8 to 12.
func TestAGapOfAMovedStreamLiesWhereTheStreamWas(t *testing.T) {
	stays := []state.Stay{{Through: 20}, {Set: 1, After: 20, Through: 40}, {After: 40, Through: math.MaxUint64}}
	lostRun := func(set wire.SetID, after, through uint64) lostPiece {
		return lostPiece{set: set, Holding: salvage.Holding{Extent: run.Extent{After: after, Through: through, Digest: 1}}}
	}
	bundle := func(set wire.SetID, index uint64) lostPiece {
		return lostPiece{set: set, Holding: salvage.Holding{Extent: run.Extent{After: index - 1, Through: index}, Bundle: true}}
	}
	gapAt := func(index uint64) []run.Span {
		return []run.Span{{First: 8, End: 13, Trimmed: true, Gap: true, LastIndex: index}}
	}
	marks := []run.Span{{First: 8, End: 13, Trimmed: true}}
	for name, c := range map[string]struct {
		earlier, later run.Extent // the runs of set 0 that have the other events
		indexes        map[wire.Seq]uint64
		lost           []lostPiece
		want           [][]run.Span
	}{
		"runs that overlap":       {run.Extent{After: 1, Through: 30}, run.Extent{After: 30, Through: 60}, nil, []lostPiece{lostRun(1, 10, 50)}, [][]run.Span{gapAt(40)}},
		"a bundle after the move": {run.Extent{After: 1, Through: 30}, run.Extent{After: 50, Through: 60}, nil, []lostPiece{bundle(1, 35), bundle(1, 45)}, [][]run.Span{marks, nil}},
		"losses in two sets":      {run.Extent{After: 1, Through: 10}, run.Extent{After: 30, Through: 60}, nil, []lostPiece{lostRun(0, 10, 30), lostRun(1, 1, 50)}, [][]run.Span{nil, gapAt(40)}},
		"away during one run":     {run.Extent{After: 1, Through: 60}, run.Extent{After: 1, Through: 60}, map[wire.Seq]uint64{7: 15, 13: 45}, []lostPiece{lostRun(1, 1, 50)}, [][]run.Span{gapAt(40)}},
		"away before the gap":     {run.Extent{After: 1, Through: 50}, run.Extent{After: 55, Through: 60}, nil, []lostPiece{lostRun(0, 50, 55), lostRun(1, 1, 50)}, [][]run.Span{gapAt(55), nil}},
		"events that do not read": {run.Extent{After: 1, Through: 60}, run.Extent{After: 1, Through: 60}, nil, []lostPiece{lostRun(1, 1, 50)}, [][]run.Span{nil}},
	} {
		v := &survey{ends: []wire.Seq{15}, held: make([][]heldStretch, 1), gone: []wire.Seq{0}, lastAppends: []uint64{60}, lost: c.lost}
		v.add(0, salvage.Holding{Extent: c.earlier, Spans: []run.Span{{First: 1, End: 8}}})
		v.add(0, salvage.Holding{Extent: c.later, Spans: []run.Span{{First: 13, End: 15}}})
		after := v.leaveGaps(streamIn(c.indexes, stays...), 1)
		if (after == 13) != (len(slices.Concat(c.want...)) > 0) || !slices.EqualFunc(v.lost, c.want, func(p lostPiece, want []run.Span) bool { return slices.Equal(p.Spans, want) }) {
			t.Errorf("%s: the stream goes on at %d, and the pieces are %+v", name, after, v.lost)
		}
	}
}
