package replica

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/state"
	"github.com/driftproof/driftproof/internal/storage"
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

// startUpkeep starts the work on a node's history that needs the state machine or the log. The node reports
// each job's failures, and the next round tries again.
func (r *Replica) startUpkeep(ctx context.Context, n *storageNode) {
	r.tasks.Go(func() { r.tellTails(ctx, n) })
	r.sweep(ctx, func() bool { return r.awaitsErasure(ctx, n) }, func() {
		r.eachSet(n, func(_ *standing, set wire.SetID, lead bool) {
			trims := storage.Trims{First: r.firstToKeep, Erase: r.erasure().GetIndex(), Lead: lead}
			if r.keepTrimmed.Load() == 0 {
				trims.Last = r.lastTrim.Load()
			}
			_ = n.Set(set).Tidy(ctx, trims)
		})
	})
	r.tasks.Go(func() {
		clock.Every(ctx, r.cfg.Clock, upkeepPause, func() {
			r.eachSet(n, func(s *standing, set wire.SetID, lead bool) {
				for r.archive(ctx, s, n, set, lead) {
					continue
				}
			})
		})
	})
}

// eachSet calls work for each set that lists a node, and says whether the node leads that set's work on object storage.
// The leader picks its own node, or else the first that is well.
func (r *Replica) eachSet(n *storageNode, work func(_ *standing, _ wire.SetID, lead bool)) {
	s := r.standing.Load()
	views, _ := r.viewSets(s)
	for _, v := range views {
		if !lists(v, n.id) {
			continue
		}
		lead := s.Leading && n == r.nodes.own
		if s.Leading && !lists(v, r.cfg.ID) {
			i := slices.IndexFunc(v.GetMembers(), func(m *pb.SetMember) bool {
				report := r.storageNode(m).report.Load()
				return report != nil && report.Of(v.ID).GetHeld() >= v.Due
			})
			lead = i >= 0 && v.GetMembers()[i].GetId() == n.id
		}
		work(s, v.ID, lead)
	}
}

// holdTrimmed keeps the events that are trimmed from now on, until release is called. The caller holds r.mu.
func (r *Replica) holdTrimmed() (release func()) {
	r.keepTrimmed.Add(1)
	return func() { r.keepTrimmed.Add(-1) }
}

// firstToKeep reads the count last, so that it sees every hold that began before the trim.
func (r *Replica) firstToKeep(id wire.ShardID) wire.Seq {
	if first := r.firstKept(id); r.keepTrimmed.Load() == 0 {
		return first
	}
	return 0
}

// sweep does some work over and over, and rests in between. A long rest ends once urgent, unless that is nil, says so.
func (r *Replica) sweep(ctx context.Context, urgent func() bool, sweep func()) {
	r.tasks.Go(func() {
		for rest := time.Duration(0); clock.Sleep(ctx, r.cfg.Clock, upkeepPause) == nil; {
			if rest -= upkeepPause; rest > 0 && (urgent == nil || !urgent()) {
				continue
			}
			began := r.cfg.Clock.Now()
			sweep()
			rest = min(upkeepRest*r.cfg.Clock.Now().Sub(began), maxUpkeepPause)
		}
	})
}

func limitOf(rule *pb.RetentionRule) storage.Limit {
	limit := storage.Limit{Bytes: rule.GetMaxBytes()}
	if ms := rule.GetMaxAgeMs(); ms > 0 {
		// An event's service time is that of the tick before it, which makes it seem older than it is.
		limit.Age = time.Duration(min(ms, math.MaxInt64/2/uint64(time.Millisecond)))*time.Millisecond + wire.TickCap
	}
	return limit
}

// expire commits, if this server leads, the trims that the retention rules call for.
func (r *Replica) expire() {
	s := r.standing.Load()
	var rules storage.Retention
	var applied []*pb.RetentionRule
	var version uint64
	var sources []source
	if _, err := r.viewAs(s, func(m *state.Machine) error {
		if s.Leading {
			applied, version = m.Rules()
		}
		sources, rules.Now, rules.First = allSources(m), m.ServiceTime(), r.firstKept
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
	rules.Limit = func(id wire.ShardID) storage.Limit {
		r.mu.RLock()
		defer r.mu.RUnlock()
		if int(id) >= r.machine.Shards() {
			return storage.Limit{}
		}
		limit := limitOf(r.machine.Retention(id))
		limit.Moved = limit.Bytes > 0 && hasMoved(r.machine, id)
		return limit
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
	if len(applied) > 0 {
		r.expireSets(s.ctx, sources, rules)
	} else {
		for _, src := range sources {
			r.clearExpiry(s, src, rules)
		}
	}
	if s.ctx.Err() == nil {
		_ = commit()
	}
}

// clearExpiry tells the nodes that this server feeds that there are no rules to apply. A node reports its last
// failure to apply them until it is next asked.
func (r *Replica) clearExpiry(s *standing, src source, none storage.Retention) {
	for _, n := range *r.nodes.fed.Load() {
		report := n.report.Load()
		if n == r.nodes.own || report != nil && report.Of(src.set).GetProblem() != "" {
			_ = n.Set(src.set).Expire(s.ctx, storage.At{}, none)
		}
	}
}

// archive does a round of a node's work for object storage, and reports whether there may be more.
func (r *Replica) archive(ctx context.Context, s *standing, n *storageNode, set wire.SetID, lead bool) (more bool) {
	change, _ := n.Set(set).Archive(ctx, lead)
	if change == nil {
		return false
	}
	change.Set = uint32(set)
	for _, run := range change.GetAdd() {
		run.Set = change.Set
	}
	err := r.submit(ctx, s, &pb.Request{Body: &pb.Request_Archive{Archive: change}})
	r.feedNode(n, false)
	return err == nil
}
