package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
)

// An age limit waits for readers. The leader works out how far they have come, and apply only makes sure that
// none has been moved back since. See journal/retention-waits.md.

// Each rule that names groups has a sweep of its own for each set.
const maxWaitingRules, maxAwaitedGroups = 32, 16

// keepRulesStrict lets the rules of an earlier version keep their meaning in a later one.
func (m *Machine) keepRulesStrict(to uint8) {
	if m.has(waitingRules) || applyRule(to) < waitingRules {
		return
	}
	for i, r := range m.rules {
		if r.GetMaxAgeMs() > 0 {
			m.rules[i] = proto.CloneOf(r)
			m.rules[i].Strict = true
		}
	}
}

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

// outdateTrims has the trims refused that are on their way, since a seek may have put a reader before them.
func (m *Machine) outdateTrims() {
	if slices.ContainsFunc(m.rules, func(r *pb.RetentionRule) bool { return m.WaitsForPools(r) || len(r.GetWaitFor()) > 0 }) {
		m.rulesVersion++
	}
}
