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
	// maxMarks keeps a stand-in's events, of a byte each, within a bundle. maxSpans keeps the call that describes it within a frame.
	maxMarks, maxSpans = 6 << 20, 1 << 19
)

// damage is what the nodes cannot read of their own copies of runs. Those runs' indexes still have the numbers, so no gap may.
type damage struct {
	unread map[wire.ShardID][]run.Span
	// listed says, for each damaged run, whether a node has listed those spans. One that has yet to learn of gapsSince does not.
	listed map[setExtent]bool
}

type setExtent struct {
	set wire.SetID
	run.Extent
}

func (d *damage) note(set wire.SetID, h storage.Holding) {
	if h.Object != storage.CopyDamaged && h.Object != storage.CopyUnread {
		return
	} else if d.listed == nil {
		d.unread, d.listed = map[wire.ShardID][]run.Span{}, map[setExtent]bool{}
	}
	id := setExtent{set, h.Extent}
	if d.listed[id] = d.listed[id] || h.Object == storage.CopyUnread; h.Object == storage.CopyUnread {
		for _, span := range h.Spans {
			d.unread[span.Shard] = append(d.unread[span.Shard], span)
		}
	}
}

// mayHold reports whether a damaged run may have some of a gap's numbers.
func (d *damage) mayHold(gap run.Span) bool {
	for _, listed := range d.listed {
		if !listed {
			return true
		}
	}
	return slices.ContainsFunc(d.unread[gap.Shard], func(s run.Span) bool { return s.First < gap.End && gap.First < s.End })
}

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
		if v.damage.mayHold(gap) || !v.spread(gap, v.placesFor(gap, holders)) {
			break
		}
		after = max(after, gap.End)
	}
	return after
}

// spread puts a gap's marks in the latest of some bundles that have room. It changes nothing unless all of them fit.
// The last bundle always gets one, so that every feed that has yet to pass the gap meets it.
func (v *survey) spread(gap run.Span, places []*lostPiece) bool {
	var parts []run.Span // for the places, from the last one back
	left := gap
	for i := len(places) - 1; i >= 0 && left.First < left.End && len(places[i].Spans) < maxSpans; i-- {
		part := left
		part.First = left.End - min(left.End-left.First, wire.Seq(max(maxMarks-places[i].marks, 1)))
		parts, left.End = append(parts, part), part.First
	}
	if left.First < left.End {
		return false
	}
	for i, part := range parts {
		p := places[len(places)-1-i]
		p.Spans, p.marks = append(p.Spans, part), p.marks+int(part.End-part.First)
		v.held[gap.Shard] = append(v.held[gap.Shard], heldStretch{part.First, part.End, p.Extent, p.After, p.Through, p.set})
	}
	return true
}

// placesFor returns the lost bundles that may have held a gap's events, in order. It returns none unless all that may have held
// them are bundles of one window: a backup may have the run of an earlier window, and must not get the same numbers again.
func (v *survey) placesFor(gap run.Span, holders []wire.SetID) (places []*lostPiece) {
	held := v.held[gap.Shard]
	for i := range v.lost {
		p := &v.lost[i]
		if !slices.Contains(holders, p.set) || p.After >= v.lastAppends[gap.Shard] || slices.ContainsFunc(held, func(s heldStretch) bool {
			return s.first < gap.First && s.last >= p.Through || s.first >= gap.End && s.in.Through <= p.After
		}) {
			continue
		}
		if !p.Bundle || len(places) > 0 && (places[0].set != p.set || places[0].window != p.window) {
			return nil
		}
		places = append(places, p)
	}
	// Another set's run may lie beside a bundle, and then their order is not known.
	for i, p := range slices.Backward(places) {
		if slices.ContainsFunc(held, func(s heldStretch) bool {
			return s.first < gap.First && s.through > p.After || s.first >= gap.End && s.in.After < p.Through
		}) {
			return places[i+1:]
		}
	}
	return places
}
