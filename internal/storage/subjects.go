package storage

import (
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/rebuilt"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A feed of one subject gets a run's events in the order of the log, if they lie in about so many blocks and fit a page.
// A parcel that has gone from shard to shard thus comes in the order in which it was scanned.
const fewBlocks = 128

// fewInRun takes the rest of a run in the order of the log. If that has too many of the subject's events, or the
// feed must be told of some that are gone, it leaves it to the run's own order.
func (p *pager) fewInRun(l *layout, r catalog.Run) error {
	through := min(r.Through, p.Goal)
	if len(l.runs) > catalog.MaxOpen { // opening each would take ten times as long, and close those that are in use
		var lacks bool
		var h run.Header
		// A failure is met again below, where the run is read in full.
		_ = p.node.onDisk(p.ctx, func() (err error) {
			h, lacks, err = p.catalog.LacksSubject(r, p.Subject, !p.Fresh)
			return err
		})
		if lacks && through == r.Through {
			p.work += runWork / 8
			p.pass(through, h.EndMilli)
			return nil
		}
	}
	h, err := p.hold(p.ctx, r)
	if err != nil {
		return err
	}
	c := p.cursorIn(p.ctx, r, h, oneStream, 0, 0)
	defer c.Close()
	p.work += runWork
	found, all, err := p.gather(c, through)
	if err != nil {
		return err
	} else if !all {
		p.at.Through = through
		return nil
	}
	slices.SortStableFunc(found, func(a, b rebuilt.Event) int { return cmp.Compare(a.Index, b.Index) })
	for i, e := range found {
		if i == 0 || found[i-1].Index != e.Index {
			p.to.Stretch(e.Index-1, 0, e.ServiceMilli)
		}
		p.look(e.Shard)
		p.deliver(e.Shard, e.Event)
	}
	var endMilli int64
	if through == r.Through {
		endMilli = h.Header().EndMilli
	}
	p.pass(through, endMilli)
	return nil
}

// gather copies out the events that the feed wants, and reports whether those are all.
func (p *pager) gather(c runCursor, through uint64) (found []rebuilt.Event, all bool, _ error) {
	if c.LookUp(p.Subject, !p.Fresh); c.BlocksAbout() > fewBlocks {
		return nil, false, nil
	}
	for room := pageBytes; c.NextAbout(); {
		span := c.Span()
		if c.BeginsBlock() {
			p.work += runWork
		}
		if span.LastIndex <= p.at.After || span.Trimmed && !span.Gap && p.Fresh {
			continue
		} else if span.Trimmed {
			if p.look(span.Shard) {
				return nil, false, nil
			}
			continue
		}
		events, err := c.Events()
		if err != nil {
			return nil, false, err
		}
		for _, e := range events {
			if lost := e.Token == rebuilt.GoneToken; (lost || e.IsAbout(p.Subject) && p.at.After < e.Index && e.Index <= through) && p.look(span.Shard) {
				if room -= len(e.Data) + eventCost + wire.MaxNameBytes; lost || room < 0 {
					return nil, false, nil
				}
				e.Data = slices.Clone(e.Data)
				found = append(found, rebuilt.Event{Shard: span.Shard, Event: e})
			}
		}
	}
	return found, true, c.Err()
}
