package controller

import (
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A feed takes one set after another from one move of slots to the next. So a gap must lie in the set that had its stream
// at the gap's log index, after the stream's earlier events and before its later ones, in whichever sets those are.
// See journal/bugs/lost-run-of-a-moved-stream-deletes-its-earlier-events.md.

// lostStream is a stream that lacks some events.
type lostStream struct {
	id    wire.ShardID
	stays []state.Stay
	// indexOf reads the log index of an event in a set's run, and returns 0 if it cannot.
	indexOf func(set wire.SetID, in run.Extent, seq wire.Seq) uint64
}

// period is the log indexes above after, through through.
type period struct{ after, through uint64 }

func (p period) overlaps(o period) bool { return p.after < o.through && o.after < p.through }

// place is a part of a lost piece during which a stream was in the piece's set.
type place struct {
	*lostPiece
	period
}

// inSet returns the parts of a period during which the stream was in a set, in order.
func (s lostStream) inSet(set wire.SetID, p period) (parts []period) {
	for _, stay := range s.stays {
		if stay.Set == set && p.overlaps(period{stay.After, stay.Through}) {
			parts = append(parts, period{max(p.after, stay.After), min(p.through, stay.Through)})
		}
	}
	return parts
}

// lostIn returns the periods during which a piece may have taken events of the stream that are lost, in order.
func (s lostStream) lostIn(p *lostPiece) (parts []period) {
	for _, unsaved := range p.unsaved() {
		parts = append(parts, s.inSet(p.set, unsaved)...)
	}
	return parts
}

// placesFor returns the places that are known to lie between the events around a gap, in order. It returns none unless the last
// place that may have held the gap's events is among them, or if one is in a run of format version 1.
func (v *survey) placesFor(s lostStream, gap run.Span) (places []place) {
	for i := range v.lost {
		piece := &v.lost[i]
		for _, part := range s.lostIn(piece) {
			if part.after < v.lastAppends[s.id] {
				places = append(places, place{piece, part})
			}
		}
	}
	slices.SortFunc(places, func(a, b place) int { return cmp.Compare(a.after, b.after) })
	var unsure uint64 // no place through this index is known to be in order
	for _, held := range v.held[s.id] {
		earlier := held.end == gap.First
		if !earlier && held.first != gap.End {
			continue
		}
		in, at := s.date(held, earlier, places)
		places = slices.DeleteFunc(places, func(p place) bool { return earlier && p.through <= at.after || !earlier && p.after >= at.through })
		for _, p := range places {
			if p.overlaps(at) && !p.is(setExtent{held.set, in}) { // a stand-in puts its own events and gaps in order
				unsure = max(unsure, p.through)
			}
		}
	}
	places = slices.DeleteFunc(places, func(p place) bool { return p.through <= unsure })
	if slices.ContainsFunc(places, func(p place) bool { return !p.Bundle && p.Digest == 0 }) {
		return nil
	}
	return places
}

// date returns the piece and a period that have a stretch's last event, or else its first. It reads the event only if a place lies in the period,
// which takes a stream that left a set and came back during one of its runs.
func (s lostStream) date(held heldStretch, last bool, places []place) (run.Extent, period) {
	in, at, seq := held.in, period{held.in.After, held.in.Through}, held.first
	if last {
		in, at, seq = held.out, period{held.last, held.out.Through}, held.end-1
	}
	if parts := s.inSet(held.set, at); len(parts) > 0 {
		at = period{parts[0].after, parts[len(parts)-1].through}
	}
	if slices.ContainsFunc(places, func(p place) bool { return p.overlaps(at) }) {
		if index := s.indexOf(held.set, in, seq); index != 0 {
			return in, period{index - 1, index}
		}
	}
	return in, at
}
