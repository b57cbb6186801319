package query

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
)

// TryRule says which readers a retention rule would pass if it were set, or removed. It counts those that the key does not reach, too.
func (a Call) TryRule(rule *pb.RetentionRule) (*pb.Response, error) {
	t := ruleTrial{Call: a, rule: rule}
	var groups, inboxes []string
	if _, err := a.server.View(func(m *state.Machine) (err error) {
		groups, _ = m.Readers()
		groups = slices.DeleteFunc(groups, func(name string) bool {
			g := m.GroupNamed(name)
			return g.SkipsEveryTrim() || !t.overlaps(g.Prefix)
		})
		inboxes = slices.DeleteFunc(m.Inboxes(), func(name string) bool { return !t.overlaps(name + "/") })
		if t.old, err = m.RuleReplacedBy(a.key, rule); t.old != nil { // to remove none changes nothing
			t.rule = m.RuleInEffect(rule)
		}
		return err
	}); err != nil {
		return nil, err
	}
	for _, name := range groups {
		if err := t.judge(Reader{AGroup, name}, func() (time.Duration, error) { return t.lagOf(name) }); err != nil {
			return nil, err
		}
	}
	for _, name := range inboxes {
		needs, err := inboxNeeds(a.server.View, name)
		for i := 0; i < len(needs) && err == nil; i++ {
			err = t.judge(needs[i].Reader, func() (time.Duration, error) { return t.ageOfOldest(name, needs[i].From) })
		}
		if err != nil {
			return nil, err
		}
	}
	if err := t.judgeSnapshots(); err != nil {
		return nil, err
	}
	return &pb.Response{Body: &pb.Response_Retention{Retention: &pb.ListRetentionResponse{WouldPass: t.would, MayPass: t.may}}}, nil
}

type ruleTrial struct {
	Call
	rule, old  *pb.RetentionRule
	would, may []string
}

func (t *ruleTrial) overlaps(streams string) bool {
	if t.rule.GetIsPrefix() {
		return prefix.Parse(t.rule.GetName()).Overlaps(prefix.Parse(streams))
	}
	return prefix.Covers(prefix.Parse(streams), t.rule.GetName())
}

func (t *ruleTrial) matches(stream string) bool {
	return stream == t.rule.GetName() || t.rule.GetIsPrefix() && prefix.Covers(prefix.Parse(t.rule.GetName()), stream)
}

// agePasses reports whether a rule has an age limit that does not wait for a reader.
func agePasses(rule *pb.RetentionRule, r Reader) bool {
	if r.Kind == AGroup {
		return rule.GetMaxAgeMs() > 0 && !slices.Contains(rule.GetWaitFor(), r.Name)
	}
	return rule.GetMaxAgeMs() > 0 && rule.GetStrict()
}

func (t *ruleTrial) judge(r Reader, howFarBehind func() (time.Duration, error)) error {
	name := t.describe(r)
	if !agePasses(t.rule, r) {
		if t.rule.GetMaxBytes() > 0 {
			t.may = append(t.may, name+" reads these streams, and stops if it falls behind the size limit")
		}
		return nil
	}
	if eases := agePasses(t.old, r) && t.old.MaxAge() <= t.rule.MaxAge(); !eases {
		if behind, err := howFarBehind(); err != nil {
			return err
		} else if behind > t.rule.MaxAge() {
			t.would = append(t.would, fmt.Sprintf("%s is up to %v behind", name, behind.Round(time.Second)))
			return nil
		}
	}
	t.may = append(t.may, name+" reads these streams, and stops if it falls behind the age limit")
	return nil
}

// judgeSnapshots names one stream whose latest snapshot the rule would no longer spare.
func (t *ruleTrial) judgeSnapshots() error {
	if !t.rule.GetStrict() || t.old.GetStrict() {
		return nil
	}
	found := false
	return eachSnapshot(t.server.View, func(_ *state.Machine, stream, _ string, _ inbox.Cursor) {
		if !found && t.matches(stream) {
			found, t.would = true, append(t.would, fmt.Sprintf("%q has a worker's latest snapshot, which a strict rule does not spare", stream))
		}
	})
}

// lagOf returns how far behind a group may be.
func (t *ruleTrial) lagOf(group string) (time.Duration, error) {
	var now time.Duration
	t.server.Peek(func(m *state.Machine) { now = m.ServiceTime() })
	lags, err := ShareLags(t.server.View, group)
	if err != nil {
		return 0, err
	}
	reached, err := trusted(t.server.View, now-time.Duration(slices.Max(append(lags, 0)))*time.Millisecond)
	return now - reached, err
}

// ageOfOldest returns that of the oldest event which a reader needs of the rule's partitions of an inbox.
func (t *ruleTrial) ageOfOldest(inboxName string, from []wire.Seq) (oldest time.Duration, err error) {
	for partition := 0; partition < len(from) && err == nil; partition++ {
		var s stream
		var now time.Duration
		name := fmt.Sprintf("%s/%d", inboxName, partition)
		t.server.Peek(func(m *state.Machine) {
			if id, ok := m.Lookup(name); ok && t.matches(name) {
				s, now = streamOf(m, id), m.ServiceTime()
			}
		})
		if next := max(from[partition], s.first); next < s.end {
			t.nodes.AwaitOwn(t.ctx, s.sources[0])
			err = t.admittedTo(s.sources).InTurn(responseRead, func(ctx context.Context) error {
				e, found, err := t.firstHeld(ctx, s, next, s.end)
				if found {
					oldest = max(oldest, now-time.Duration(e.ServiceMilli)*time.Millisecond)
				}
				return err
			})
		}
	}
	return oldest, err
}
