package controller

import (
	"context"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
)

// A run that was set aside at a fork may have sound events of the lost pieces. Their stand-ins get those, and gaps only for the rest.
// See journal/bugs/recovery-sets-all-of-a-damaged-run-aside.md.

// findAbandoned adds those events to a survey that is otherwise complete.
func (c *Controller) findAbandoned(ctx context.Context, v *survey) error {
	if len(v.holes) == 0 {
		return nil
	}
	var refusals []error
	for _, src := range v.sources {
		if err := c.findAbandonedIn(ctx, v, src, &refusals); err != nil {
			return err
		}
	}
	for id, before := range v.holes {
		whole, _ := v.lastStretch(id)
		if now := max(whole.first, v.gone[id]); now <= c.server.FirstKept(id) {
			delete(v.holes, id)
		} else if len(v.lost) > 0 {
			v.holes[id] = min(before, now)
		}
	}
	if len(v.holes) > 0 && len(refusals) > 0 { // or else other copies have made up for the unusable ones
		return refusals[0]
	}
	return nil
}

func (c *Controller) findAbandonedIn(ctx context.Context, v *survey, src query.Source, refusals *[]error) error {
	var lost []run.Extent
	pieces := map[uint64]*lostPiece{}
	for i, p := range v.lost {
		if p.set == src.Set {
			lost, pieces[p.Through] = append(lost, p.Extent), &v.lost[i]
		}
	}
	if len(lost) == 0 {
		return nil
	}
	var adding sync.Mutex
	return onEachNode(ctx, src, func(ctx context.Context, m *pb.SetMember) error {
		if err := v.strays.checkAnswered(m); err != nil {
			return err
		}
		err := c.salvager(m).SurveyAbandoned(ctx, src.Set, lost, func(h salvage.Holding) {
			adding.Lock()
			defer adding.Unlock()
			if p := pieces[h.Through]; p != nil {
				v.rescue(p, h.Spans)
			}
		})
		if pb.CodeOf(err) != pb.Code_CODE_REFUSED {
			return err
		}
		adding.Lock()
		defer adding.Unlock()
		*refusals = append(*refusals, refused("node %d may have lost events of set %d: %v", m.GetId(), src.Set, err))
		return nil
	})
}

// rescue gives a piece those of some events that are kept, and that nothing else holds.
func (v *survey) rescue(p *lostPiece, spans []run.Span) {
	h := salvage.Holding{Extent: p.Extent}
	for _, span := range slices.DeleteFunc(spans, func(s run.Span) bool { return v.holes[s.Shard] == 0 }) {
		span.First = max(span.First, v.readable.firsts[span.Shard], v.freed[span.Shard])
		_, unheld := span.Split(v.keptStretches(span.Shard))
		h.Spans = append(h.Spans, unheld...)
	}
	p.Rescued = append(p.Rescued, h.Spans...)
	v.add(p.set, h)
	v.readable.note(p.set, h)
}

// is reports whether a held stretch's piece is this one, and so has events only once its stand-in is stored.
func (p *lostPiece) is(in setExtent) bool { return setExtent{p.set, p.Extent} == in }
