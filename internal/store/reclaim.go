package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/store/run"
	"github.com/driftproof/driftproof/internal/wire"
)

// keptPerDeadWhenShort is how many bytes a disk that is too full to merge copies, to free one.
const keptPerDeadWhenShort = 15

// survey is what a walk through a run's index found.
type survey struct {
	lastTrim uint64 // as it was then
	// kept and dead estimate the bytes of the events in the run that are wanted and that are not.
	kept, dead uint64
	marks      uint64 // spans whose events have been left out
	indexBytes int64
}

// Reclaim frees the space of trimmed events. It rewrites each run that is at least half trimmed, so
// all the rewrites of a run together write less than the run had. When space is short, a sixteenth is enough.
// Fully merged runs that are left with little but the marks of trimmed spans are merged further, so that those do not pile up.
//
// Only the leader rewrites archived runs. One goroutine calls Reclaim.
func (s *Store) Reclaim(ctx context.Context, leading bool) error {
	mine := func(r catalog.Run) bool {
		return r.Through <= s.visible.index.Load() && (leading || !r.Archived) && s.keepTrimmed.Load() == 0
	}
	lastTrim := s.cfg.LastTrim()
	keptPerDead := uint64(1)
	if !s.hasRoom(0, mergeReserve) {
		keptPerDead = keptPerDeadWhenShort
	}
	surveys := map[run.Info]survey{}
	var failure error
	for _, r := range s.catalog.Runs() {
		v, known := s.surveys[r.Info]
		if !mine(r) || r.Events == 0 || lastTrim == 0 {
			continue
		}
		var err error
		if !known || v.lastTrim != lastTrim {
			v, err = s.survey(ctx, r)
			v.lastTrim = lastTrim
		}
		if err == nil {
			surveys[r.Info] = v
			if v.dead > 0 && v.dead*keptPerDead >= v.kept {
				err = s.shrink(ctx, r, v)
			}
		}
		if failure = cmp.Or(failure, err); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	s.surveys = surveys
	for group := range s.catalog.Runs().Groups(s.cfg.FanIn) {
		var events, marks uint64
		for _, r := range group {
			events, marks = events+r.Events, marks+surveys[r.Info].marks
		}
		if group[0].Level >= topLevel && events <= marks && s.hasRoom(group.Bytes(), mergeReserve) &&
			!slices.ContainsFunc(group, func(r catalog.Run) bool { return !mine(r) }) {
			failure = cmp.Or(failure, s.rewrite(ctx, group, group[0].Level+1))
		}
	}
	return s.problems.report(reclaiming, failure)
}

func (s *Store) shrink(ctx context.Context, r catalog.Run, v survey) error {
	kept := int64(float64(r.Bytes-v.indexBytes) * float64(v.kept) / float64(v.kept+v.dead))
	// A window's worth stays free for the log. But this is the way out of a full disk, so a run that keeps next to nothing needs less.
	need, margin := v.indexBytes+kept, min(16*kept, int64(s.cfg.WindowBytes))
	if !s.hasRoom(need+margin, 0) {
		return fmt.Errorf("the disk has no room for the %d MiB that run %s keeps: trim more, or add space", need>>20+1, r.Name())
	}
	return s.rewrite(ctx, catalog.Runs{r}, r.Level)
}

func (s *Store) survey(ctx context.Context, r catalog.Run) (v survey, _ error) {
	err := s.attempt(ctx, func() error {
		if v = (survey{}); !s.catalog.Has(r) {
			return nil
		}
		c, err := s.seek(ctx, r, scan, 0, 0)
		if err != nil {
			return err
		}
		defer c.Close()
		v.indexBytes = r.Bytes - c.handle.IndexOffset()
		var shard wire.ShardID
		for first := wire.Seq(0); c.Next(); {
			span := c.Span()
			if span.Trimmed {
				v.marks++
				continue
			}
			if first == 0 || span.Shard != shard {
				shard, first = span.Shard, s.first(span.Shard)
			}
			count, gone := uint64(span.End-span.First), uint64(min(max(first, span.First), span.End)-span.First)
			size := span.Bytes/count + eventCost
			v.kept, v.dead = v.kept+(count-gone)*size, v.dead+gone*size
		}
		return c.Err()
	})
	return v, err
}
