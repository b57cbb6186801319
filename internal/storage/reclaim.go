package storage

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/wire"
)

// keptPerDeadWhenShort is how many bytes a disk that is too full to merge copies, to free one.
const keptPerDeadWhenShort = 15

const shrinkMargin = 64 << 20

// firstKept returns a stream's first kept number.
type firstKept = func(wire.ShardID) wire.Seq

// survey is what a walk through a run's index found.
type survey struct {
	lastTrim uint64 // as it was then
	// kept and dead estimate the bytes of the events in the run that are wanted and that are not.
	kept, dead uint64
	marks      uint64 // spans whose events have been left out
	indexBytes int64
	// partial says that the run was replaced meanwhile, or that trims were held back. Such a survey must not be kept.
	partial bool
}

// reclaim frees the space of trimmed events. It rewrites each run that is at least half trimmed, so
// all the rewrites of a run together write less than the run had. When space is short, a sixteenth is enough.
// Fully merged or archived runs that are left with little but the marks of trimmed spans are merged further, so that those do not pile up.
//
// Only the node that leads rewrites archived runs.
func (s *set) reclaim(ctx context.Context, trims Trims) error {
	mine := func(r catalog.Run) bool { return trims.Lead || !r.Archived }
	lastTrim := trims.Last
	keptPerDead := uint64(1)
	if !s.hasRoom(mergeReserve) {
		keptPerDead = keptPerDeadWhenShort
	}
	surveys := map[run.Info]survey{}
	var failure error
	for _, r := range s.settled() {
		v, known := s.surveys[r.Info]
		if !mine(r) || r.Events == 0 || lastTrim == 0 {
			continue
		}
		var err error
		if !known || v.lastTrim != lastTrim {
			v, err = s.survey(ctx, r, trims.First)
			v.lastTrim = lastTrim
		}
		if err == nil {
			if !v.partial {
				surveys[r.Info] = v
			}
			if v.dead > 0 && v.dead*keptPerDead >= v.kept {
				_, err = s.shrink(ctx, r, v, trims.First)
			}
		}
		if failure = cmp.Or(failure, err); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	s.surveys = surveys
	for group := range s.settled().Groups(s.cfg.FanIn) {
		var events, marks uint64
		for _, r := range group {
			events, marks = events+r.Events, marks+surveys[r.Info].marks
		}
		if (group[0].Level >= topLevel || group[0].Archived) && events <= marks && s.hasRoom(group.Bytes()+mergeReserve) &&
			!slices.ContainsFunc(group, func(r catalog.Run) bool { return !mine(r) }) {
			_, err := s.rewrite(ctx, group, group[0].Level+1, trims.First)
			failure = cmp.Or(failure, err)
		}
	}
	return s.problems.report(reclaiming, failure)
}

func (s *set) shrink(ctx context.Context, r catalog.Run, v survey, first firstKept) (run.Info, error) {
	kept := int64(float64(r.Bytes-v.indexBytes) * float64(v.kept) / float64(v.kept+v.dead))
	// A margin stays free for the log. But this is the way out of a full disk, so a run that keeps next to nothing needs less.
	need, margin := v.indexBytes+kept, min(16*kept, shrinkMargin)
	if !s.hasRoom(need + margin) {
		return run.Info{}, fmt.Errorf("the disk has no room for the %d MiB that run %s keeps: trim more, or add space", need>>20+1, r.Name())
	}
	return s.rewrite(ctx, catalog.Runs{r}, r.Level, first)
}

func (s *set) survey(ctx context.Context, r catalog.Run, firstOf firstKept) (v survey, _ error) {
	err := s.attempt(ctx, func(*layout) error {
		if v = (survey{partial: !s.catalog.Has(r)}); v.partial {
			return nil
		}
		c, err := s.seek(ctx, r, 0, 0)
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
				shard, first = span.Shard, firstOf(span.Shard)
				v.partial = v.partial || first == 0
			}
			count, gone := uint64(span.End-span.First), uint64(min(max(first, span.First), span.End)-span.First)
			size := span.Bytes/count + eventCost
			v.kept, v.dead = v.kept+(count-gone)*size, v.dead+gone*size
		}
		return c.Err()
	})
	return v, err
}
