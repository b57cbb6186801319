package controller

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Events that went with a lost bundle leave a marked gap, so that their stream keeps its earlier events. The bundle's
// stand-in has a mark under each lost number. See journal/bugs/old-log-commits-an-entry-with-no-bundle.md.

const (
	// gapsSince is the first version of the cluster at which every node stores such marks.
	gapsSince = 4
	// maxMarks keeps a stand-in, and the call that describes it, within a frame.
	maxMarks = 1 << 19
)

// leaveGaps marks a stream's gaps, from the last one back, for as long as that saves earlier events.
// It returns the number after the last gap that it has marked, or 0.
func (v *survey) leaveGaps(id wire.ShardID, holders []wire.SetID, firstKept wire.Seq) (after wire.Seq) {
	for v.mayLeaveGaps {
		whole, _ := v.lastStretch(id)
		i := slices.IndexFunc(v.held[id], func(s heldStretch) bool { return s.end < whole.first }) // they are sorted, the latest first
		if i < 0 || v.held[id][i].end <= max(firstKept, v.gone[id]) {
			break
		}
		gap := run.Span{Shard: id, First: v.held[id][i].end, End: whole.first, Trimmed: true}
		p := v.placeFor(gap, holders)
		if p == nil {
			break
		}
		p.Spans, p.marks = append(p.Spans, gap), p.marks+int(gap.End-gap.First)
		v.held[id] = append(v.held[id], heldStretch{gap.First, gap.End, p.Extent, p.After, p.Through, p.set})
		after = max(after, gap.End)
	}
	return after
}

// placeFor returns the last lost bundle that may have held a gap's events. It returns nil unless all that may have held them
// are bundles of one window: a backup may have the run of an earlier window, and must not get the same numbers again.
func (v *survey) placeFor(gap run.Span, holders []wire.SetID) (place *lostPiece) {
	held := v.held[gap.Shard]
	for i := range v.lost {
		p := &v.lost[i]
		if !slices.Contains(holders, p.set) || p.After >= v.lastAppends[gap.Shard] || slices.ContainsFunc(held, func(s heldStretch) bool {
			return s.first < gap.First && s.last >= p.Through || s.first >= gap.End && s.in.Through <= p.After
		}) {
			continue
		}
		if !p.Bundle || place != nil && (place.set != p.set || place.window != p.window) {
			return nil
		}
		place = p
	}
	// Another set's run may lie beside the bundle, and then their order is not known.
	if place == nil || place.marks+int(gap.End-gap.First) > maxMarks || slices.ContainsFunc(held, func(s heldStretch) bool {
		return s.first < gap.First && s.through > place.After || s.first >= gap.End && s.in.After < place.Through
	}) {
		return nil
	}
	return place
}

// noteDamage rules gaps out while a run is damaged. Its index still has the numbers that the survey misses.
func (v *survey) noteDamage(h storage.Holding) {
	v.mayLeaveGaps = v.mayLeaveGaps && h.Object != storage.CopyDamaged
}
