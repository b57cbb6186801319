package storage

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// digestOf reads all the set's history on this node's disk. It also checks the archive, which has the only copy of the rest.
func (s *set) digestOf(ctx context.Context, at Checkpoint) (Digest, error) {
	archived := archiver.Counting(at.Archived)
	d := digester{ctx: ctx, at: at, Digest: Digest{Archived: archived.Reach(catalog.Origin)}}
	objects := run.Extent{After: catalog.Origin, Through: math.MaxUint64}
	if d.after = catalog.Origin; len(at.Within) >= 2 {
		var err error
		if objects, err = s.stretchWithin(ctx, at.Within[0], at.Within[1]); err != nil {
			return Digest{}, err
		} else if len(at.Within) > 2 {
			objects.Through = s.pastLabel(ctx, objects.Through, at.Within[2])
		}
		d.after = d.Archived // the ranges that ended before that are in the objects, which all nodes share
	}
	// This may take hours, during which runs are merged. So each step takes whatever then holds the next index.
	for d.after < at.Index {
		before := d
		err := s.attempt(ctx, func(l *layout) error {
			d = before
			ss, err := l.sources(d.after, d.after+1)
			if err != nil {
				return err
			}
			defer ss.release()
			if ss.through = min(at.Index, ss.list[0].run.Through); ss.list[0].window != nil {
				_, end := l.window(d.after)
				ss.through = min(at.Index, end)
			}
			c, err := s.open(ctx, ss, 0, 0, 0)
			if err != nil {
				return err
			}
			defer c.Spans.Close()
			err = errors.Join(d.addEvents(c), d.addEnded(c))
			d.after = ss.through
			return err
		})
		if err != nil {
			return Digest{}, err
		}
	}
	return d.Digest, s.checkObjects(ctx, objects)
}

// stretchWithin returns the stretch of the log whose runs reach in between two service times. It opens only a few of them.
func (s *set) stretchWithin(ctx context.Context, from, until int64) (within run.Extent, _ error) {
	err := s.attempt(ctx, func(l *layout) (err error) {
		find := func(isPast func(run.Header) bool) uint64 {
			i := sort.Search(len(l.runs), func(i int) bool {
				h, failed := s.header(l.runs[i])
				err = cmp.Or(err, failed)
				return err != nil || isPast(h)
			})
			if i == len(l.runs) {
				return math.MaxUint64
			}
			return l.runs[i].After
		}
		within.After = find(func(h run.Header) bool { return h.EndMilli >= from })
		within.Through = find(func(h run.Header) bool { return h.StartMilli > until })
		return err
	})
	return within, err
}

// pastLabel moves a log index on past the runs whose events may have a time label up to some time. A run that cannot tell counts as one.
func (s *set) pastLabel(ctx context.Context, index uint64, unixMilli int64) uint64 {
	runs := slices.DeleteFunc(slices.Clone(s.runs().From(index)), func(r catalog.Run) bool { return r.Events == 0 })
	isLater := func(i int) bool {
		spans, err := s.seek(ctx, runs[i], 0, 0)
		if err != nil {
			return false
		}
		defer spans.Close()
		for spans.Next() {
			if !spans.Span().Trimmed {
				events, err := spans.Events()
				return err == nil && events[0].UnixMilli > unixMilli
			}
		}
		return false
	}
	if len(runs) == 0 {
		return index
	} else if isLater(0) {
		return runs[0].Through // its other events may be earlier
	}
	return runs[min(sort.Search(len(runs), isLater), len(runs)-1)].Through
}

// checkObjects opens the object of each archived run in a stretch, and reads this node's share of them through. That may take hours,
// so it looks at the ledger afresh for each, and passes over the failure of one that has been replaced meanwhile.
func (s *set) checkObjects(ctx context.Context, within run.Extent) error {
	next := func(after uint64) (catalog.Run, bool) {
		if later := s.archiver.Committed().Overlap(after, within.Through); len(later) > 0 {
			return later[0], true
		}
		return catalog.Run{}, false
	}
	members := s.layout.Load().state.GetMembers()
	for r, ok := next(within.After); ok; {
		var err error
		if r.Events > 0 {
			err = s.archiver.Reach(ctx, r)
			if err == nil && (len(members) == 0 || members[hash(r.After)%uint64(len(members))].GetId() == s.cfg.ID) {
				if err = s.archiver.Verify(ctx, r.Info); err == nil && s.catalog.Has(r) {
					err = s.archiver.CheckIndexCopy(ctx, r)
				}
			}
		}
		if now, _ := next(r.After); err == nil {
			r, ok = next(r.Through)
		} else if now == r || now == (catalog.Run{}) {
			return err
		} else {
			r = now
		}
	}
	return nil
}

type digester struct {
	Digest
	ctx context.Context
	at  Checkpoint
	// after is the index through which everything has been added.
	after uint64
}

func (d *digester) addEvents(c run.Contents) error {
	after := max(d.after, d.Archived)
	for c.Through > after && d.ctx.Err() == nil && c.Spans.Next() {
		span := c.Spans.Span()
		_, first := d.at.Stream(span.Shard)
		if first == 0 || span.Gap || span.End <= first || span.LastIndex <= after {
			continue
		}
		if span.Trimmed {
			return fmt.Errorf("event %d of stream %d was trimmed away after log index %d: verify again", span.End-1, span.Shard, d.at.Index)
		}
		events, err := c.Spans.Events()
		if err != nil {
			return err
		}
		for i := range events {
			if e := &events[i]; e.Seq >= first && after < e.Index && e.Index <= d.at.Index {
				d.Events++
				d.Stretches[(e.Index-d.Archived-1)*digestStretches/(d.at.Index-d.Archived)] += hashEvent(span.Shard, e)
			}
		}
	}
	return errors.Join(c.Spans.Err(), d.ctx.Err())
}

func (d *digester) addEnded(c run.Contents) error {
	if c.After < d.after && c.Digest == 0 {
		return fmt.Errorf("the runs up to log index %d were merged meanwhile: verify again", c.Through)
	}
	for r, err := range c.Ended {
		if err != nil {
			return err
		}
		// A range is recorded when the shard's next token is granted.
		if token, _ := d.at.Stream(r.Shard); r.Token < token && (r.Index == 0 || r.Index > d.after) {
			d.Ended += hash(uint64(r.Shard), uint64(r.Token), uint64(r.First), uint64(r.End), r.Saves)
		}
	}
	return nil
}

// hash takes at most 7 numbers.
func hash(numbers ...uint64) uint64 {
	var b [7 * 8]byte
	for i, n := range numbers {
		binary.LittleEndian.PutUint64(b[8*i:], n)
	}
	return xxhash.Sum64(b[:8*len(numbers)])
}

func hashEvent(id wire.ShardID, e *Event) uint64 {
	return hash(uint64(id), uint64(e.Seq), uint64(e.Token), uint64(e.UnixMilli), e.Index, uint64(e.ServiceMilli), wire.EventSum(e.Data, e.SubjectLen))
}
