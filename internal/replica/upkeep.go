package replica

import (
	"context"
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/state"
	"github.com/driftproof/driftproof/internal/store"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	upkeepPause = time.Second
	// A sweep through the history rests this many times as long as it worked, but no longer than
	// maxUpkeepPause, since a clock that jumps makes any sweep seem long.
	upkeepRest     = 4
	maxUpkeepPause = 10 * time.Minute
	// trimBatch streams take the state machine about 100 µs.
	trimBatch = 2048
)

// startUpkeep starts the work on history that needs the state machine or the log. The store reports
// each job's failures in its status, and the next round tries again.
func (r *Replica) startUpkeep() {
	r.sweepForEver(r.expire)
	r.sweepForEver(func() { _ = r.store.Reclaim(r.ctx, r.standing.Load().Leading) })
	r.tasks.Go(func() {
		clock.Every(r.ctx, r.cfg.Clock, upkeepPause, func() {
			for r.archive() {
				continue
			}
		})
	})
}

func (r *Replica) sweepForEver(sweep func()) {
	r.tasks.Go(func() {
		for pause := upkeepPause; clock.Sleep(r.ctx, r.cfg.Clock, pause) == nil; {
			began := r.cfg.Clock.Now()
			sweep()
			pause = min(max(upkeepPause, upkeepRest*r.cfg.Clock.Now().Sub(began)), maxUpkeepPause)
		}
	})
}

func limitOf(rule *pb.RetentionRule) store.Limit {
	limit := store.Limit{Bytes: rule.GetMaxBytes()}
	if ms := rule.GetMaxAgeMs(); ms > 0 {
		// An event's service time is that of the tick before it, which makes it seem older than it is.
		limit.Age = time.Duration(min(ms, math.MaxInt64/2/uint64(time.Millisecond)))*time.Millisecond + wire.TickCap
	}
	return limit
}

// expire commits, if this server leads, the trims that the retention rules call for.
func (r *Replica) expire() {
	s := r.standing.Load()
	var rules store.Retention
	var applied []*pb.RetentionRule
	var version uint64
	if _, err := r.viewAs(s, func(m *state.Machine) error {
		if s.Leading {
			applied, version = m.Rules()
		}
		return nil
	}); err != nil {
		return
	}
	for _, rule := range applied {
		limit := limitOf(rule)
		if rules.BySize = rules.BySize || limit.Bytes > 0; limit.Age > 0 && (rules.MinAge == 0 || limit.Age < rules.MinAge) {
			rules.MinAge = limit.Age
		}
	}
	rules.Limit = func(id wire.ShardID) store.Limit {
		r.mu.RLock()
		defer r.mu.RUnlock()
		return limitOf(r.machine.Retention(id))
	}
	batch := new(pb.TrimMany)
	commit := func() error {
		trims := batch
		batch = new(pb.TrimMany)
		if len(trims.ShardIds) == 0 {
			return nil
		}
		// A sweep may be long, and an operator who has lifted a rule must not see it go on deleting.
		trims.RulesVersion = &version
		err := r.submit(s.ctx, s, &pb.Request{Body: &pb.Request_TrimMany{TrimMany: trims}})
		if pb.CodeOf(err) == pb.Code_CODE_SUPERSEDED {
			return nil // no failure: the next sweep has the new rules
		}
		return err
	}
	rules.Trim = func(id wire.ShardID, before wire.Seq) error {
		batch.ShardIds, batch.Before = append(batch.ShardIds, uint32(id)), append(batch.Before, uint64(before))
		if len(batch.ShardIds) < trimBatch {
			return nil
		}
		return commit()
	}
	_ = r.store.Expire(s.ctx, rules)
	if s.ctx.Err() == nil {
		_ = commit()
	}
}

// archive does a round of the work for object storage, and reports whether there may be more.
func (r *Replica) archive() (more bool) {
	s := r.standing.Load()
	var ledger store.Ledger
	if _, err := r.viewAs(s, func(m *state.Machine) error {
		ledger.Runs = archivedRuns(m)
		return nil
	}); err != nil {
		return false
	}
	if s.Leading {
		ledger.Commit = func(ctx context.Context, add, remove []string) error {
			change := &pb.ArchiveChange{Remove: remove}
			for _, name := range add {
				change.Add = append(change.Add, &pb.ArchivedRun{Name: name})
			}
			return r.submit(ctx, s, &pb.Request{Body: &pb.Request_Archive{Archive: change}})
		}
	}
	more, _ = r.store.Archive(r.ctx, ledger)
	return more
}

func archivedRuns(m *state.Machine) (names []string) {
	for _, run := range m.Archived() {
		names = append(names, run.GetName())
	}
	return names
}
