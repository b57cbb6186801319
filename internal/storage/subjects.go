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

// fewInRun takes the rest of a run on the node's disk.
func (p *pager) fewInRun(l *layout, r catalog.Run) error {
	if len(l.runs) > catalog.MaxOpen && len(l.runs.From(r.After)) > catalog.MaxOpen/2 {
		// Opening each would take ten times as long, and close the newest, which are in use.
		var lacks bool
		var h run.Header
		// A failure is met again below, where the run is read in full.
		_ = p.node.onDisk(p.ctx, func() (err error) {
			h, lacks, err = p.catalog.LacksSubject(r, p.Subject, !p.Fresh, nil)
			return err
		})
		if lacks {
			p.work += runWork / 8
			p.passRun(r, h.EndMilli)
			return nil
		}
	}
	h, err := p.hold(p.ctx, r)
	if err != nil {
		return err
	}
	defer h.Release()
	c := p.cursorIn(p.ctx, r, h, oneStream, 0, 0).FileCursor
	c.LookUp(p.Subject, !p.Fresh)
	return p.takeFew(c, r, h.Header().EndMilli)
}

// takeFew takes the rest of a run in the order of the log, and closes the cursor, which has looked up the subject. If the run has too many
// of the subject's events, or the feed must be told of some that are gone, it leaves it to the run's own order.
func (p *pager) takeFew(c *run.FileCursor, r catalog.Run, endMilli int64) error {
	defer c.Close()
	through := min(r.Through, p.Goal)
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
	p.passRun(r, endMilli)
	return nil
}

// passRun moves to the end of a run, or to the goal if that comes first.
func (p *pager) passRun(r catalog.Run, endMilli int64) {
	if r.Through > p.Goal {
		endMilli = 0
	}
	p.pass(min(r.Through, p.Goal), endMilli)
}

// gather copies out the events that the feed wants, and reports whether those are all.
func (p *pager) gather(c *run.FileCursor, through uint64) (found []rebuilt.Event, all bool, _ error) {
	if c.BlocksAbout() > fewBlocks {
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
