package state

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
	"github.com/driftproof/driftproof/internal/varint"
)

// An age limit waits for readers. The leader works out how far they have come, and apply only makes sure that
// none has been moved back since. See journal/retention-waits.md.

// Each rule that names groups has a sweep of its own for each set.
const maxWaitingRules, maxAwaitedGroups = 32, 16

// beginWaiting lets the rules of an earlier version keep their meaning in a later one.
func (m *Machine) beginWaiting(to uint8) {
	if m.has(waitingRules) || applyRule(to) < waitingRules {
		return
	}
	m.waitingSince = m.ServiceTime()
	for i, r := range m.rules {
		m.rules[i] = m.AsUpgraded(r)
	}
}

// AsUpgraded returns a rule as it must be shown and judged. Before version 7 an age limit waits for no pool, and it stays strict afterward.
func (m *Machine) AsUpgraded(r *pb.RetentionRule) *pb.RetentionRule {
	if !m.has(waitingRules) && r.GetMaxAgeMs() > 0 {
		r = proto.CloneOf(r)
		r.Strict = true
	}
	return r
}

// PositionTimesTrustedAfter returns the service time past which a feed has had all events before its position's time. Before version 7 that
// could run ahead of them, though not ahead of the cluster's, and later positions carry it on until they have passed it.
func (rb *ruleBook) PositionTimesTrustedAfter() time.Duration { return rb.waitingSince }

func (m *Machine) appendWaitingSince(b []byte) []byte {
	return varint.Append(b, uint64(m.waitingSince))
}

func (ld *loader) readWaitingSince() { ld.waitingSince = time.Duration(ld.from.upTo(math.MaxInt64)) }

// WaitsForPools reports whether a rule's age limit keeps an inbox's events until they have been handled.
func (m *Machine) WaitsForPools(r *pb.RetentionRule) bool {
	return m.has(waitingRules) && r.GetMaxAgeMs() > 0 && !r.GetStrict()
}

// waitsLess says whether a rule's age limit can pass a reader that another's waits for.
func waitsLess(r, other *pb.RetentionRule) bool {
	return r.GetMaxAgeMs() > 0 && (r.GetStrict() && !other.GetStrict() ||
		slices.ContainsFunc(other.GetWaitFor(), func(group string) bool { return !slices.Contains(r.GetWaitFor(), group) }))
}

// checkWaiting says why a rule cannot wait for the groups that it names.
func (m *Machine) checkWaiting(key uint64, rule *pb.RetentionRule) error {
	groups := rule.GetWaitFor()
	if len(groups) == 0 {
		return nil
	}
	others := 0
	for _, r := range m.rules {
		others += one(len(r.GetWaitFor()) > 0 && compareRules(r, rule) != 0)
	}
	if rule.GetMaxAgeMs() == 0 {
		return invalid("only an age limit waits for a group, and this rule has none")
	} else if len(groups) > maxAwaitedGroups || others >= maxWaitingRules {
		return invalid("at most %d rules may wait for groups, each for at most %d", maxWaitingRules, maxAwaitedGroups)
	}
	for _, name := range groups {
		if err := m.checkPoolAccess(key, pb.Role_ROLE_ADMIN, name); err != nil {
			return err
		} else if g := m.GroupNamed(name); g == nil {
			return pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no consumer group %q to wait for", name)
		} else if !prefix.Parse(g.Prefix).Overlaps(scopeOf(rule)) {
			return invalid("the group %q reads the prefix %q, and so none of the rule's streams", name, g.Prefix)
		}
	}
	return nil
}

// RulesWith returns the rules as they would be if one were set or removed, and the limits that its streams would then have.
// It fails unless the key may set that rule.
func (m *Machine) RulesWith(key uint64, rule *pb.RetentionRule) (rules []*pb.RetentionRule, inEffect *pb.RetentionRule, _ error) {
	i, found := slices.BinarySearchFunc(m.rules, rule, compareRules)
	rule = &pb.RetentionRule{Name: rule.GetName(), IsPrefix: rule.GetIsPrefix(), MaxAgeMs: rule.GetMaxAgeMs(), MaxBytes: rule.GetMaxBytes(), Strict: rule.GetStrict(), WaitFor: rule.GetWaitFor()}
	if rules, inEffect = slices.Delete(slices.Clone(m.rules), i, i+one(found)), rule; !isRemoval(rule) {
		rules = slices.Insert(rules, i, rule)
	} else if found {
		inEffect = m.ruleInEffect(rule)
	}
	return rules, inEffect, cmp.Or(m.checkRule(key, rule), m.checkWaiting(key, rule))
}

// DeletesMoreOf reports whether the age limit, or else the size limit, that other rules put on a stream can delete what its present rule keeps.
func (m *Machine) DeletesMoreOf(id wire.ShardID, rules []*pb.RetentionRule, bySize bool) bool {
	rule, old := m.RetentionAmong(rules, id), m.Retention(id)
	if bySize {
		return rule.GetMaxBytes() > 0 && (below(rule.GetMaxBytes(), old.GetMaxBytes()) || rule.GetStrict() && !old.GetStrict())
	}
	return below(rule.GetMaxAgeMs(), old.GetMaxAgeMs()) || waitsLess(rule, old)
}

// checkWaitsKept refuses a rule whose streams' age limit would no longer wait for a group. Its sender may be too old to know that it waits.
// old is the rule that it replaces, or else the wider one that it overrides. One with no age limit has ended no wait.
func (m *Machine) checkWaitsKept(old, rule *pb.RetentionRule) error {
	for old != nil && old.GetMaxAgeMs() == 0 {
		old = m.ruleAround(old)
	}
	rule = m.ruleInEffect(rule)
	for _, group := range old.GetWaitFor() {
		g := m.GroupNamed(group)
		if m.has(keptWaits) && rule.GetMaxAgeMs() > 0 && !slices.Contains(rule.GetWaitFor(), group) && g != nil && prefix.Parse(g.Prefix).Overlaps(scopeOf(rule)) {
			return refused("the rule for %q waits for a consumer group, and this would end that: name the group again, or set `force`, which the command line sends from release 0.8.0 on", old.GetName())
		}
	}
	return nil
}

// ruleInEffect returns the limits that a rule would put on its streams. For a removal, those are the next wider rule's, if any.
func (rb *ruleBook) ruleInEffect(rule *pb.RetentionRule) *pb.RetentionRule {
	around := rb.ruleAround(rule)
	if !isRemoval(rule) || around == nil {
		return rule
	}
	around = proto.CloneOf(around)
	around.Name, around.IsPrefix = rule.GetName(), rule.GetIsPrefix()
	return around
}

// SkipsEveryTrim reports whether no trim stops the group.
func (g *Group) SkipsEveryTrim() bool { return g.trimsSkipped == everyTrim }

// outdateTrims has the trims refused that are on their way, since a seek may have put a reader before them.
func (m *Machine) outdateTrims() {
	if slices.ContainsFunc(m.rules, func(r *pb.RetentionRule) bool { return m.WaitsForPools(r) || len(r.GetWaitFor()) > 0 }) {
		m.rulesVersion++
	}
}
