package controller

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// A sweep rests as long as it worked. One by size, or one that failed, rests this many times as long. None rests longer than
	// maxSweepRest, since a clock that jumps makes any sweep seem long.
	sweepRest    = 4
	maxSweepRest = 10 * time.Minute
	// sizeAppliesIn is how long a stream may be over its size limit.
	sizeAppliesIn = 10 * time.Minute
	// A sweep by age may have waited for the archive, which is no work. So it rests for at most a part of its limit, or else leastRestCap.
	restsPerAge, leastRestCap = 32, 5 * time.Second
	// Each age limit has a sweep of its own, so that one which falls in the archive holds up no other. Past this many, they share.
	maxAgeSweeps = 8
	// trimBatch streams take the state machine about 100 µs. A sweep has so many batches on their way at once.
	trimBatch, trimsAtOnce = 2048, 4
)

// retention is a leader's sweeps for one version of the rules. Each set has some by age and one by size, and one more
// compares the sizes of streams that lie in several sets. None waits for another, and new rules start them all afresh.
// The sweeps of one earlier version run to their ends, or rules that change often would let none do so.
type retention struct {
	*Controller
	leading *RaftView
	ctx     context.Context
	stop    context.CancelFunc
	rules   []*pb.RetentionRule
	version uint64
	// floor changes with a recovery.
	floor wire.Token
	// counted says that no other rules have this version, so that a change cannot go unnoticed.
	counted  bool
	driftPPM uint64

	// Once repeating has ended, no sweep begins again. running counts those that may, or are under way.
	repeating context.Context
	finish    context.CancelFunc
	running   atomic.Int32
	// earlier, unless nil, is the version whose sweeps may still be running to their ends. It belongs to updateSweeps.
	earlier *retention

	sets int // how many have their sweeps
	// failing counts each set's sweeps whose last try failed.
	failing [sets.Max]atomic.Int32
}

// updateSweeps starts the sweeps that the rules call for, if this server leads, and ends the others.
func (c *Controller) updateSweeps() {
	s := c.server.Raft()
	var rules []*pb.RetentionRule
	var version, driftPPM uint64
	var floor wire.Token
	var counted bool
	var sources []query.Source
	if _, err := c.server.ViewAs(s, func(m *state.Machine) error {
		if sources, floor, counted = query.AllSources(m), m.RecoveryFloor(), m.CountsRules(); s.Leading {
			rules, version = m.Rules()
			driftPPM = m.DriftPPM()
		}
		return nil
	}); err != nil {
		return
	}
	var earlier *retention
	if t := c.retention; t != nil && (t.ctx.Err() != nil || t.version != version || !slices.Equal(t.rules, rules)) {
		if c.retention, earlier = nil, t.giveWay(); len(rules) == 0 || !earlier.counted {
			earlier.stop()
		}
	}
	if c.retention == nil && len(rules) > 0 {
		c.retention = &retention{Controller: c, leading: s, rules: rules, version: version, floor: floor, counted: counted, driftPPM: driftPPM, earlier: earlier}
		c.retention.ctx, c.retention.stop = context.WithCancel(s.Ctx)
		c.retention.repeating, c.retention.finish = context.WithCancel(c.retention.ctx)
	}
	for _, src := range sources {
		if c.retention == nil || c.retention.failing[src.Set].Load() == 0 {
			c.clearExpiry(s, src.Set)
		}
	}
	if c.retention != nil {
		c.retention.start(len(sources))
	}
}

// giveWay returns the version whose sweeps run to their ends: the earlier one if it is still at work, and otherwise this one. It stops the other.
func (t *retention) giveWay() *retention {
	earlier := t.earlier
	if t.earlier = nil; earlier != nil && earlier.running.Load() > 0 {
		t.stop()
		return earlier
	} else if earlier != nil {
		earlier.stop()
	}
	t.finish()
	return t
}

// clearExpiry ends the failures to apply the rules that the managed nodes report. A node reports its last one until it is next asked.
func (c *Controller) clearExpiry(s *RaftView, set wire.SetID) {
	for _, n := range *c.managed.Load() {
		if report := n.report.Load(); n == c.Nodes.own || report != nil && report.Of(set).GetProblem() != "" {
			_ = n.Set(set).Expire(s.Ctx, storage.At{}, storage.Retention{})
		}
	}
}

func (t *retention) start(sets int) {
	bySize := slices.ContainsFunc(t.rules, func(rule *pb.RetentionRule) bool { return rule.GetMaxBytes() > 0 })
	for ; t.sets < sets; t.sets++ {
		set := wire.SetID(t.sets)
		for _, ages := range t.ageGroups() {
			t.repeatByAge(set, ages, nil)
		}
		for _, rule := range t.rules {
			if len(rule.GetWaitFor()) > 0 {
				t.repeatByAge(set, []time.Duration{t.ageOf(rule)}, rule)
			}
		}
		if bySize {
			t.repeat(&t.failing[set], true, maxSweepRest, func(s *sweep) error { return s.bySize(set) })
		}
		if bySize && set == 1 {
			t.repeat(new(atomic.Int32), true, maxSweepRest, (*sweep).acrossSets)
		}
	}
}

// repeatByAge sweeps the streams of one rule that waits for groups, or if that is nil, those of all other rules with some age limits.
func (t *retention) repeatByAge(set wire.SetID, ages []time.Duration, waiting *pb.RetentionRule) {
	t.repeat(&t.failing[set], false, min(max(ages[0]/restsPerAge, leastRestCap), maxSweepRest), func(s *sweep) error {
		if err := s.waitForGroups(waiting); err != nil {
			return err
		}
		return s.byAge(set, ages)
	})
}

// ageGroups returns the age limits of each sweep, in order. The longest share, since they are the likeliest to fall in the archive.
func (t *retention) ageGroups() (groups [][]time.Duration) {
	var ages []time.Duration
	for _, rule := range t.rules {
		if age := t.ageOf(rule); age > 0 && len(rule.GetWaitFor()) == 0 {
			ages = append(ages, age)
		}
	}
	slices.Sort(ages)
	for i, age := range slices.Compact(ages) {
		if i < maxAgeSweeps {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], age)
	}
	return groups
}

// sweep is one try at applying the rules, as of one state.
type sweep struct {
	*retention
	storage.Retention
	ctx     context.Context
	sources []query.Source
	// A trial looks only at some streams, by id, and asks only the sets that hold them.
	only  []bool
	asked []query.Source
	// since is the log index of the state at the last sweep of this kind that was whole, or zero.
	since uint64
	// ofSizes says that it applies size limits, which wait for no reader.
	ofSizes bool
	// waiting is the one rule that it applies, if that waits for groups.
	waiting *pb.RetentionRule

	batching sync.Mutex
	batch    *pb.TrimMany
	commits  *errgroup.Group
}

// repeat sweeps over and over. A sweep passes over what the last whole one has seen to.
func (t *retention) repeat(failing *atomic.Int32, bySize bool, longestRest time.Duration, do func(*sweep) error) {
	t.running.Add(1)
	t.tasks.Go(func() {
		defer t.running.Add(-1)
		var since uint64
		var sinceTime time.Duration
		failed := false
		for rest := time.Duration(0); clock.Sleep(t.repeating, t.cfg.Clock, rest) == nil; {
			began, s := t.cfg.Clock.Now(), &sweep{retention: t, since: since, ofSizes: bySize, batch: new(pb.TrimMany)}
			s.commits, s.ctx = errgroup.WithContext(t.ctx)
			s.commits.SetLimit(trimsAtOnce)
			index, err := t.server.ViewAs(t.leading, func(m *state.Machine) error {
				s.sources = query.AllSources(m)
				s.asked = s.sources
				s.Retention = storage.Retention{Streams: m.Shards(), Now: m.ServiceTime(), Since: sinceTime, First: t.server.FirstKept, Trim: s.trim}
				return nil
			})
			if err == nil {
				err = do(s)
			}
			s.commit()
			if err = errors.Join(err, s.commits.Wait()); err == nil {
				since, sinceTime = index, s.Now
			}
			if failed != (err != nil) {
				if failed = !failed; failed {
					failing.Add(1)
				} else {
					failing.Add(-1)
				}
			}
			rest = min(restAfter(t.cfg.Clock.Now().Sub(began), bySize, failed), longestRest)
		}
	})
}

// restAfter returns the rest that follows a sweep. An append that a sweep by size has just missed waits for that sweep, the
// rest and the next sweep, which may take twice as long.
func restAfter(took time.Duration, bySize, failed bool) time.Duration {
	rest := took
	if bySize {
		rest = min(sweepRest*took, sizeAppliesIn-3*took)
	} else if failed {
		rest = sweepRest * took
	}
	return max(rest, UpkeepPause)
}

func (s *sweep) trim(id wire.ShardID, before wire.Seq) error {
	s.batching.Lock()
	defer s.batching.Unlock()
	if s.batch.ShardIds, s.batch.Before = append(s.batch.ShardIds, uint32(id)), append(s.batch.Before, uint64(before)); len(s.batch.ShardIds) == trimBatch {
		s.commit()
	}
	return s.ctx.Err()
}

func (s *sweep) commit() {
	if trims := s.batch; len(trims.ShardIds) > 0 {
		s.batch = new(pb.TrimMany)
		s.commits.Go(func() error { return s.submit(trims) })
	}
}

// submit commits those of some trims that still hold. The state machine refuses them if the rules change on their way.
func (s *sweep) submit(found *pb.TrimMany) error {
	for s.ctx.Err() == nil {
		var trims *pb.TrimMany
		if _, err := s.server.ViewAs(s.leading, func(m *state.Machine) error {
			trims = s.stillDue(m, found)
			if spareSnapshots(m, trims); !s.ofSizes {
				s.overdue.take(m, s.retention, trims)
			}
			return nil
		}); err != nil || len(trims.GetShardIds()) == 0 {
			return err
		}
		if err := s.checkGroupsAhead(); err != nil {
			return err
		}
		if err := s.server.Submit(s.ctx, s.leading, &pb.Request{Body: &pb.Request_TrimMany{TrimMany: trims}}); pb.CodeOf(err) != pb.Code_CODE_SUPERSEDED {
			return err
		}
	}
	return s.ctx.Err()
}

// stillDue leaves out the streams whose limits have changed. A sweep may be long, and an operator who has lifted a rule
// must not see it go on deleting. After a recovery it leaves out all, since the numbers may be those of other events.
func (t *retention) stillDue(m *state.Machine, found *pb.TrimMany) *pb.TrimMany {
	due := &pb.TrimMany{RulesVersion: new(m.RulesVersion())}
	if m.RulesVersion() == t.version {
		due.ShardIds, due.Before = found.ShardIds, found.Before
	} else if m.RecoveryFloor() == t.floor {
		for i, id := range found.ShardIds {
			then, now := m.RetentionAmong(t.rules, wire.ShardID(id)), m.Retention(wire.ShardID(id))
			if then.GetMaxAgeMs() == now.GetMaxAgeMs() && then.GetMaxBytes() == now.GetMaxBytes() && slices.Equal(then.GetWaitFor(), now.GetWaitFor()) {
				due.ShardIds, due.Before = append(due.ShardIds, id), append(due.Before, found.Before[i])
			}
		}
	}
	return due
}

// ageOf returns the service time after which an event is sure to have reached a rule's age, or zero if the rule has none.
func (t *retention) ageOf(rule *pb.RetentionRule) time.Duration {
	if rule.GetMaxAgeMs() == 0 {
		return 0
	}
	age := time.Duration(min(rule.GetMaxAgeMs(), math.MaxInt64/2/uint64(time.Millisecond))) * time.Millisecond
	return consensus.MostCounted(age, t.driftPPM)
}

// limits returns the sweep's Retention for a set. Only the streams that keep events, and that the set may hold, have a limit.
func (s *sweep) limits(set wire.SetID, limit func(*state.Machine, wire.ShardID) storage.Limit) storage.Retention {
	rules := s.Retention
	rules.Limit = func(id wire.ShardID) storage.Limit {
		if s.only != nil && (int(id) >= len(s.only) || !s.only[id]) { // a remote node asks for whole blocks of ids
			return storage.Limit{}
		}
		m, _ := s.server.RLock()
		defer s.server.RUnlock()
		if int(id) >= m.Shards() {
			return storage.Limit{}
		}
		if first, next := m.Bounds(id); first < next {
			if l := limit(m, id); l != (storage.Limit{}) && (m.SetCount() == 1 || slices.Contains(m.Holders(id), set)) {
				return l
			}
		}
		return storage.Limit{}
	}
	return rules
}

// expire has one of a set's nodes work out the trims.
func (s *sweep) expire(set wire.SetID, rules storage.Retention) error {
	return s.Nodes.Ask(s.ctx, s.sources[set], false, func(h storage.History) error { return h.Expire(s.ctx, s.sources[set].At, rules) })
}

func (s *sweep) byAge(set wire.SetID, ages []time.Duration) error {
	if !slices.ContainsFunc(ages, s.Due) {
		return nil
	}
	return s.expire(set, s.limits(set, func(m *state.Machine, id wire.ShardID) storage.Limit {
		rule := m.RetentionAmong(s.rules, id)
		if age := s.ageOf(rule); slices.Contains(ages, age) && (rule == s.waiting || s.waiting == nil && len(rule.GetWaitFor()) == 0) {
			return storage.Limit{Age: age}
		}
		return storage.Limit{}
	}))
}

// bySize holds each stream to its limit by what this set alone has of it.
func (s *sweep) bySize(set wire.SetID) error {
	if !s.hasGrown(set) {
		return nil
	}
	return s.expire(set, s.limits(set, func(m *state.Machine, id wire.ShardID) storage.Limit {
		return storage.Limit{Bytes: s.sizeOf(m, id)}
	}))
}

func (s *sweep) hasGrown(set wire.SetID) bool { return s.sources[set].At.Index > s.since }

// sizeOf returns a stream's size limit, or zero if it has not grown since it was last held to that.
func (s *sweep) sizeOf(m *state.Machine, id wire.ShardID) uint64 {
	if s.since > 0 && m.LastAppend(id) <= s.since {
		return 0
	}
	return m.RetentionAmong(s.rules, id).GetMaxBytes()
}
