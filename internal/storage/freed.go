package storage

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Entries that the log has lost may have trimmed events that it still counts, and the runs have freed those. Nothing is
// missing then that a node would notice. So once in each incarnation it holds its runs' trimmed spans against the state.
// It does so again for an archived run that takes another's place, since that may be an heir which those entries wrote.
// See journal/bugs/backup-hides-events-lost-with-a-vouched-trim.md.

const (
	// A round reads no further index after this long.
	freedSearchLasts = 100 * time.Millisecond
	// A peer's run may show a trim before the caller's state does, but not for this long.
	freedGrace = 5 * time.Second
)

// freedSearch goes through the runs that hold the entries through limit.
type freedSearch struct {
	incarnation, reached, limit uint64
	// ends has where each stream's trimmed spans end, until the state is seen to have trimmed as much.
	ends map[wire.ShardID]freedEnd
	// read has the runs whose spans have been noted.
	read map[run.Info]bool
}

type freedEnd struct {
	seq   wire.Seq
	since clock.Instant
}

// findFreed reports the streams that lack events which the state keeps.
func (r round) findFreed() {
	runs, f, began := r.settled(), &r.freed, r.cfg.Clock.Now()
	if len(runs) == 0 || r.First == nil {
		return
	} else if f.incarnation != r.incarnation {
		*f = freedSearch{incarnation: r.incarnation, reached: catalog.Origin, limit: r.known(), ends: map[wire.ShardID]freedEnd{}, read: map[run.Info]bool{}}
	}
	for _, in := range runs.Overlap(f.reached, f.limit) {
		if f.reached >= f.limit || in.After > f.reached {
			break // a hole is reported by itself
		} else if r.cfg.Clock.Now().Sub(began) >= freedSearchLasts || r.noteFreed(in) != nil {
			return
		}
		f.reached = in.Through
	}
	for _, in := range runs.Overlap(catalog.Origin, min(f.reached, f.limit)) {
		if in.Archived && !f.read[in.Info] && r.cfg.Clock.Now().Sub(began) < freedSearchLasts {
			_ = r.noteFreed(in) // or else the next round tries again
		}
	}
	if len(f.read) > 2*len(runs) {
		maps.DeleteFunc(f.read, func(info run.Info, _ bool) bool {
			in, _ := runs.Next(info.After)
			return in.Info != info
		})
	}
	heldBack, overdue, now := false, false, r.cfg.Clock.Now()
	maps.DeleteFunc(f.ends, func(id wire.ShardID, end freedEnd) bool {
		first := r.First(id)
		heldBack, overdue = heldBack || first == 0, overdue || end.seq > first && now.Sub(end.since) >= freedGrace
		return end.seq <= first
	})
	if len(f.ends) == 0 {
		f.ends = map[wire.ShardID]freedEnd{} // a map does not shrink
		_ = r.problems.report(findingFreed, nil)
	} else if !heldBack && overdue {
		id := slices.Min(slices.Collect(maps.Keys(f.ends)))
		_ = r.problems.report(findingFreed, fmt.Errorf("events of stream %d below %d were freed for a trim that the log has lost (such streams: %d): see `driftproof set accept-loss`",
			id, f.ends[id].seq, len(f.ends)))
	}
}

func (r round) noteFreed(in catalog.Run) error {
	spans, err := r.seek(r.ctx, in, 0, 0)
	if err != nil {
		return err
	}
	defer spans.Close()
	now := r.cfg.Clock.Now()
	for spans.Next() && r.ctx.Err() == nil {
		if span := spans.Span(); span.Trimmed && !span.Gap && span.End > r.freed.ends[span.Shard].seq {
			r.freed.ends[span.Shard] = freedEnd{span.End, now}
		}
	}
	err = cmp.Or(spans.Err(), r.ctx.Err())
	r.freed.read[in.Info] = err == nil
	return err
}
