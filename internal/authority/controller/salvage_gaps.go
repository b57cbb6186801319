package controller

import (
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
)

// Events that went with a lost piece leave a gap, so that their stream keeps its earlier events. A run's stand-in has one span
// for it, and a bundle's has a mark under each lost number. See journal/bugs/old-log-commits-an-entry-with-no-bundle.md.

const (
	// maxMarks keeps a stand-in's events, of a byte each, within a bundle, and maxSpans its appends.
	maxMarks, maxSpans = 6 << 20, 1 << 19
	// maxWindowMarks bounds the memory that sorting a window takes. It is twice what a window's appends can hold.
	maxWindowMarks = 16 << 20
)

// damage is what the nodes cannot read of their own copies of runs. Those runs' indexes still have the numbers, so no gap may.
type damage struct {
	unread map[wire.ShardID][]run.Span
	byRun  map[setExtent][]run.Span
	// listed says, for each damaged run, whether a node has listed those spans. One that has yet to learn of gapsSince does not.
	listed map[setExtent]bool
}

type setExtent struct {
	set wire.SetID
	run.Extent
}

func (d *damage) note(set wire.SetID, h salvage.Holding) {
	if h.Object != salvage.CopyDamaged && h.Object != salvage.CopyUnread {
		return
	} else if d.listed == nil {
		d.unread, d.byRun, d.listed = map[wire.ShardID][]run.Span{}, map[setExtent][]run.Span{}, map[setExtent]bool{}
	}
	id := setExtent{set, h.Extent}
	if d.listed[id] = d.listed[id] || h.Object == salvage.CopyUnread; h.Object == salvage.CopyUnread {
		for _, span := range h.Spans {
			d.unread[span.Shard], d.byRun[id] = append(d.unread[span.Shard], span), append(d.byRun[id], span)
		}
	}
}

func (d *damage) allListed() bool {
	return !slices.Contains(slices.Collect(maps.Values(d.listed)), false)
}

// mayHold reports whether a damaged run may have some of a gap's numbers.
func (d *damage) mayHold(gap run.Span) bool {
	return !d.allListed() || slices.ContainsFunc(d.unread[gap.Shard], func(s run.Span) bool { return s.First < gap.End && gap.First < s.End })
}

// leaveGaps marks a stream's gaps, from the last one back, for as long as that saves earlier events.
// It returns the number after the last gap that it has marked, or 0.
func (v *survey) leaveGaps(stream lostStream, firstKept wire.Seq) (after wire.Seq) {
	id := stream.id
	for {
		whole, _ := v.lastStretch(id)
		i := slices.IndexFunc(v.held[id], func(s heldStretch) bool { return s.end < whole.first }) // they are sorted, the latest first
		if i < 0 || v.held[id][i].end <= max(firstKept, v.gone[id]) {
			break
		}
		gap := run.Span{Shard: id, First: v.held[id][i].end, End: whole.first, Trimmed: true}
		if v.damage.mayHold(gap) || !v.spread(gap, v.placesFor(stream, gap)) {
			break
		}
		after = max(after, gap.End)
	}
	return after
}

// spread puts a gap in the last lost run among some places, or else its marks in the latest bundles that have room. It changes nothing
// unless all of it fits. The last place always gets some, so that every feed that has yet to pass the gap meets it.
func (v *survey) spread(gap run.Span, places []place) bool {
	parts, left, marks := map[place]run.Span{}, gap, map[setWindow]int{}
	inRun := slices.ContainsFunc(places, func(p place) bool { return !p.Bundle })
	for i, p := range slices.Backward(places) {
		part, window := left, setWindow{p.set, p.window}
		room := min(maxMarks-p.marks, maxWindowMarks-v.windowMarks[window]-marks[window])
		if inRun {
			room = 0
		}
		if i == len(places)-1 {
			room = max(room, 1)
		}
		if part.Gap = !p.Bundle; p.Bundle {
			part.First = left.End - min(left.End-left.First, wire.Seq(max(room, 0)))
			marks[window] += int(part.End - part.First)
		} else {
			part.LastIndex = min(p.through, v.lastAppends[gap.Shard]) // a feed that is past that has had every event
		}
		if part.First == part.End {
			continue
		} else if p.Bundle && len(p.Spans) >= maxSpans {
			return false
		}
		parts[p], left.End = part, part.First
	}
	if left.First < left.End {
		return false
	} else if v.windowMarks == nil {
		v.windowMarks = map[setWindow]int{}
	}
	for _, p := range places {
		if part, has := parts[p]; has {
			p.Spans = append(p.Spans, part)
			at := run.Extent{After: p.after, Through: p.through}
			v.held[gap.Shard] = append(v.held[gap.Shard], heldStretch{part.First, part.End, at, at, p.after, p.set})
			if count := int(part.End - part.First); p.Bundle {
				p.marks += count
				v.windowMarks[setWindow{p.set, p.window}] += count
			}
		}
	}
	return true
}

type setWindow struct {
	set    wire.SetID
	window int
}
