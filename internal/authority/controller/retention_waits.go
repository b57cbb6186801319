package controller

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// An age limit waits for readers in two ways. A group's position has a time, so its rule's sweep goes by a clock that is held back.
// A block's cursor has a number, so the trims of an inbox are kept until the cursors have reached them. Every trim names the rules'
// version from before the readers were looked at, which a seek changes. See journal/retention-waits.md.

func (c *Controller) viewer(s *RaftView) query.Viewer {
	return func(f func(*state.Machine) error) (uint64, error) { return c.server.ViewAs(s, f) }
}

// latestFor returns the latest time by which a sweep may go that must not pass a group. Events with the very time that it has reached may be unread.
func (t *retention) latestFor(rule *pb.RetentionRule, group string) (time.Duration, error) {
	reached, err := query.GroupReached(t.viewer(t.leading), group)
	return reached + t.ageOf(rule) - time.Millisecond, err
}

// waitForGroups makes this the sweep of a rule, which may be nil.
func (s *sweep) waitForGroups(rule *pb.RetentionRule) error {
	s.waiting = rule
	for _, group := range rule.GetWaitFor() {
		latest, err := s.latestFor(rule, group)
		if s.Now = min(s.Now, latest); err != nil {
			return err
		}
	}
	return nil
}

// checkGroupsAhead fails if a group has gone back since the sweep began.
func (s *sweep) checkGroupsAhead() error {
	for _, group := range s.waiting.GetWaitFor() {
		if latest, err := s.latestFor(s.waiting, group); err != nil {
			return err
		} else if latest < s.Now {
			return errors.New("a group has gone back during a sweep")
		}
	}
	return nil
}

// spareSnapshots keeps the latest whole snapshot of each worker's state from all but strict rules. Unfinished ones could push it past any size limit.
func spareSnapshots(m *state.Machine, due *pb.TrimMany) {
	due.Before = slices.Clone(due.Before)
	for i, id := range due.ShardIds {
		if latest, of := m.LatestSnapshot(wire.ShardID(id)); of != "" && !m.Retention(wire.ShardID(id)).GetStrict() {
			due.Before[i] = min(due.Before[i], latest.First)
		}
	}
}

// overdue has the trims of inboxes that are due by age. Each new leader's first sweep finds them again, and so does that of new rules.
type overdue struct {
	mu    sync.Mutex
	trims map[wire.ShardID]overdueTrim
	// awaited are the readers that the last try left trims for.
	awaited []query.Reader
}

type overdueTrim struct {
	before wire.Seq
	// found is what the sweep went by. The trim holds until a recovery, or a change of the stream's age limit.
	// If the rule waits for groups, any change of the rules' version may be a seek, and ends it too.
	found *retention
}

func (t overdueTrim) holds(m *state.Machine, id wire.ShardID) bool {
	if first, _ := m.Bounds(id); first >= t.before || t.found.floor != m.RecoveryFloor() {
		return false
	}
	then, now := m.RetentionAmong(t.found.rules, id), m.Retention(id)
	return m.WaitsForPools(now) && then.GetMaxAgeMs() == now.GetMaxAgeMs() && (len(now.GetWaitFor()) == 0 || t.found.version == m.RulesVersion())
}

// take moves here those of a sweep's trims that must wait for an inbox's readers.
func (o *overdue) take(m *state.Machine, found *retention, due *pb.TrimMany) {
	o.mu.Lock()
	defer o.mu.Unlock()
	ids, before := due.ShardIds, due.Before
	due.ShardIds, due.Before = nil, nil
	for i, id := range ids {
		id := wire.ShardID(id)
		if inbox, _ := m.InboxOf(id); inbox == "" || !m.WaitsForPools(m.Retention(id)) {
			due.ShardIds, due.Before = append(due.ShardIds, uint32(id)), append(due.Before, before[i])
		} else if old := o.trims[id]; !old.holds(m, id) || old.before <= wire.Seq(before[i]) {
			o.trims[id] = overdueTrim{wire.Seq(before[i]), found}
		}
	}
}

// partitionTrim is an overdue trim, as far as the readers allow that have been looked at.
type partitionTrim struct {
	id            wire.ShardID
	partition     int
	first, before wire.Seq
}

// byInbox forgets the trims that no longer hold, and returns the others.
func (o *overdue) byInbox(m *state.Machine) map[string][]partitionTrim {
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.trims, func(id wire.ShardID, t overdueTrim) bool { return int(id) >= m.Shards() || !t.holds(m, id) })
	all := map[string][]partitionTrim{}
	for _, id := range slices.Sorted(maps.Keys(o.trims)) {
		inbox, partition := m.InboxOf(id)
		first, _ := m.Bounds(id)
		all[inbox] = append(all[inbox], partitionTrim{id, partition, first, o.trims[id].before})
	}
	return all
}

// keepTrimmingOverdue works for at most a fiftieth of the time.
func (c *Controller) keepTrimmingOverdue() {
	for rest := UpkeepPause; clock.Sleep(c.ctx, c.cfg.Clock, rest) == nil; {
		worked := c.trimOverdue()
		rest = min(max(50*worked, UpkeepPause), time.Minute)
	}
}

// trimOverdue commits them as far as the readers have come. If that fails, the next call tries again.
func (c *Controller) trimOverdue() (worked time.Duration) {
	s, began := c.server.Raft(), c.cfg.Clock.Now()
	var due map[string][]partitionTrim
	var version uint64
	_, _ = c.server.ViewAs(s, func(m *state.Machine) error {
		if s.Leading {
			due, version = c.overdue.byInbox(m), m.RulesVersion()
		}
		return nil
	})
	var awaited []query.Reader
	var allowed []partitionTrim
	if needs, err := query.NeedsOf(s.Ctx, c.viewer(s), func(inbox string) bool { return due[inbox] != nil }); err == nil {
		for _, inbox := range slices.Sorted(maps.Keys(needs.OfInbox)) {
			trims, readers := allowedBy(needs.OfInbox[inbox], due[inbox])
			allowed, awaited = append(allowed, trims...), append(awaited, readers...)
		}
	}
	worked = c.cfg.Clock.Now().Sub(began)
	c.overdue.mu.Lock()
	c.overdue.awaited = awaited
	c.overdue.mu.Unlock()
	for batch := range slices.Chunk(allowed, trimBatch) {
		trims := &pb.TrimMany{RulesVersion: &version}
		for _, t := range batch {
			trims.ShardIds, trims.Before = append(trims.ShardIds, uint32(t.id)), append(trims.Before, uint64(t.before))
		}
		_ = c.server.Submit(s.Ctx, s, &pb.Request{Body: &pb.Request_TrimMany{TrimMany: trims}})
	}
	return worked
}

// allowedBy cuts an inbox's trims down to what no reader needs.
func allowedBy(needs []query.Need, trims []partitionTrim) (allowed []partitionTrim, awaited []query.Reader) {
	for _, need := range needs {
		holds := false
		for i, t := range trims {
			trims[i].before = min(t.before, need.From(t.partition))
			holds = holds || trims[i].before < t.before
		}
		if holds {
			awaited = append(awaited, need.Reader)
		}
		trims = slices.DeleteFunc(trims, func(t partitionTrim) bool { return t.before <= t.first })
	}
	return trims, awaited
}

// Awaited describes the readers that hold an age limit back, if this server leads.
func (c *Controller) Awaited() (notes []query.Note) {
	s := c.server.Raft()
	t := retention{Controller: c, leading: s}
	var now time.Duration
	if _, err := c.server.ViewAs(s, func(m *state.Machine) error {
		t.rules, _ = m.Rules()
		t.driftPPM, now = m.DriftPPM(), m.ServiceTime()
		return nil
	}); err != nil || !s.Leading {
		return nil
	}
	c.overdue.mu.Lock()
	readers := slices.Clone(c.overdue.awaited)
	c.overdue.mu.Unlock()
	for _, rule := range t.rules {
		for _, name := range rule.GetWaitFor() {
			group := query.Reader{Kind: query.AGroup, Name: name}
			if latest, err := t.latestFor(rule, name); err == nil && latest < now && !slices.Contains(readers, group) {
				readers = append(readers, group)
			}
		}
	}
	for _, r := range readers {
		text := fmt.Sprintf("Retention waits for %v, which is further behind than the age limit", r)
		if r.Kind == query.NoPool {
			text = fmt.Sprintf("Retention waits for %v. If none will, set its rule again with --strict", r)
		}
		if r.Kind == query.AStray {
			text += ". It needs every partition, since its name does not end in a slash and its block's index"
		}
		notes = append(notes, query.Note{Name: r.Name, Text: text})
	}
	return notes
}
