package state

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
)

// Retention rules. There is one for each exact name, and one for each stem of a prefix: "scans" and "scans*" replace each other.

const maxRules = 10_000

type ruleBook struct {
	rules []*pb.RetentionRule // sorted by compareRules; the messages are immutable
	// rulesVersion changes whenever the rules do.
	rulesVersion uint64
	// waitingSince is the service time at which the cluster reached version 7.
	waitingSince time.Duration
}

// Rules returns the retention rules, which the caller must not change, and their version for a TrimMany.
func (rb *ruleBook) Rules() (rules []*pb.RetentionRule, version uint64) {
	return slices.Clone(rb.rules), rb.rulesVersion
}

// RulesVersion returns the version that Rules does.
func (rb *ruleBook) RulesVersion() uint64 { return rb.rulesVersion }

// CountsRules reports whether that version differs after every change of the rules.
func (m *Machine) CountsRules() bool { return m.has(countedRules) }

// scopeOf returns the names that a rule matches. For an exact name, it also has those under it, which no key tells apart.
func scopeOf(r *pb.RetentionRule) prefix.Prefix {
	if r.GetIsPrefix() {
		return prefix.Parse(r.GetName())
	}
	return prefix.Prefix{Stem: r.GetName(), Whole: true}
}

func stemOf(r *pb.RetentionRule) string { return scopeOf(r).Stem }

// compareRules puts exact names before prefixes.
func compareRules(a, b *pb.RetentionRule) int {
	return cmp.Or(one(a.GetIsPrefix())-one(b.GetIsPrefix()), strings.Compare(stemOf(a), stemOf(b)))
}

func isRemoval(r *pb.RetentionRule) bool { return r.GetMaxAgeMs() == 0 && r.GetMaxBytes() == 0 }

// below compares two limits, of which 0 is none.
func below(a, b uint64) bool { return a != 0 && (b == 0 || a < b) }

// keepsLess says whether a rule can delete an event that another would keep. A nil rule keeps everything.
func keepsLess(r, other *pb.RetentionRule) bool {
	return below(r.GetMaxAgeMs(), other.GetMaxAgeMs()) || below(r.GetMaxBytes(), other.GetMaxBytes()) || waitsLess(r, other)
}

// ruleCommand puts or removes a rule.
func (m *Machine) ruleCommand(r *pb.Request) adminCommand {
	put := r.GetPutRetention()
	rule := &pb.RetentionRule{Name: put.GetName(), IsPrefix: put.GetIsPrefix(), MaxAgeMs: put.GetMaxAgeMs(), MaxBytes: put.GetMaxBytes(), Strict: put.GetStrict()}
	rule.WaitFor = slices.Compact(slices.Sorted(slices.Values(put.GetWaitFor())))
	kind := "rule/false"
	if rule.IsPrefix {
		if kind = "rule/true"; !m.has(wholePrefixes) {
			inherit(rule)
		}
		rule.Name = scopeOf(rule).String()
	}
	return adminCommand{kind: kind, name: stemOf(rule),
		run: func() (*pb.Response, error) {
			mayBeLate := r.GetStampedByDoor() && m.stamps.about(kind, stemOf(rule)).GetDecided() != 0
			return nil, m.putRule(r, rule, mayBeLate)
		},
		confirm: func() (*pb.Response, error) { return nil, m.checkRule(r.GetKeyId(), rule) }}
}

func (kr *keyring) checkRule(key uint64, r *pb.RetentionRule) error {
	if err := kr.AuthorizePrefix(key, pb.Role_ROLE_ADMIN, scopeOf(r)); err != nil {
		return err
	}
	if r.GetIsPrefix() {
		return checkPrefix(scopeOf(r))
	}
	return checkName(r.GetName())
}

// putRule is told whether the command may be a late copy from before the rule's last change. Such a command may change nothing.
// Before version 4, it could still keep more.
func (m *Machine) putRule(r *pb.Request, rule *pb.RetentionRule, mayBeLate bool) error {
	key, stamp := r.GetKeyId(), r.GetStamp()
	if err := m.checkRule(key, rule); err != nil {
		return err
	}
	if err := cmp.Or(m.checkWaiting(key, rule), objectionTo(r)); err != nil {
		return err
	}
	var old *pb.RetentionRule
	i, found := slices.BinarySearchFunc(m.rules, rule, compareRules)
	if found {
		old = m.rules[i]
		if err := m.checkReplacing(key, old, rule); err != nil {
			return err
		}
	}
	for _, overridden := range m.overriddenBy(old, rule) {
		if err := m.checkWaitsKept(overridden, rule); err != nil && !r.GetPutRetention().GetForce() {
			return err
		}
	}
	switch remove := isRemoval(rule); {
	case remove && !found, proto.Equal(rule, old):
		return nil
	case mayBeLate && m.has(strictStamps):
		return needsStamp(fmt.Sprintf("this would override the last command about %q", rule.GetName()))
	case mayBeLate && m.deletesMore(old, rule):
		return needsStamp(fmt.Sprintf("this would delete more than the last command about %q does", rule.GetName()))
	case remove:
		m.rules = slices.Delete(m.rules, i, i+1)
	case !found && len(m.rules) >= maxRules:
		return invalid("the cluster has its limit of %d retention rules: use prefixes", maxRules)
	default:
		m.rules = slices.Replace(m.rules, i, i+one(found), rule)
	}
	if m.has(countedRules) { // one stamp may serve the commands about several rules
		stamp = m.rulesVersion + 1
	}
	m.rulesVersion = stamp
	return nil
}

// checkReplacing guards the streams that only the old rule matches, as when "scans" replaces "scans*". The command does not name them.
func (m *Machine) checkReplacing(key uint64, old, rule *pb.RetentionRule) error {
	if scopeOf(rule).Includes(scopeOf(old)) {
		return nil
	}
	if err := m.checkRule(key, old); err != nil {
		return err
	}
	if wider := m.ruleAround(old); keepsLess(wider, old) {
		return pb.Errorf(pb.Code_CODE_REFUSED, "the rule for %q also matches other streams than those of %q, and the rule for %q would delete more of them: "+
			"name it as %[1]q to change or remove it", old.GetName(), rule.GetName(), wider.GetName())
	}
	return nil
}

// deletesMore says whether some stream could lose events sooner once a rule has replaced the old one, which may be nil.
func (rb *ruleBook) deletesMore(old, rule *pb.RetentionRule) bool {
	wider := rb.ruleAround(rule)
	if isRemoval(rule) {
		return keepsLess(wider, old)
	}
	if old == nil || !scopeOf(old).Includes(scopeOf(rule)) {
		return keepsLess(rule, wider) || old != nil && keepsLess(rule, old)
	}
	return keepsLess(rule, old) || old.GetAmbiguous() && !scopeOf(rule).Whole
}

// overriddenBy returns the rules that a rule takes streams from: the one that it replaces, and the wider one unless that had none of them. Either may be nil.
func (rb *ruleBook) overriddenBy(old, rule *pb.RetentionRule) []*pb.RetentionRule {
	if old != nil && (isRemoval(rule) || scopeOf(old).Includes(scopeOf(rule)) && (!old.GetAmbiguous() || scopeOf(rule).Whole)) {
		return []*pb.RetentionRule{old}
	}
	return []*pb.RetentionRule{old, rb.ruleAround(rule)}
}

// ruleAround returns the rule that a rule's streams would have without it, or nil.
func (rb *ruleBook) ruleAround(r *pb.RetentionRule) *pb.RetentionRule {
	name := []byte(stemOf(r))
	return rb.prefixRule(name, len(name)-one(r.GetIsPrefix()))
}

// Retention returns the rule for a stream, or nil if it keeps everything. The caller must not change it.
func (m *Machine) Retention(id wire.ShardID) *pb.RetentionRule { return m.RetentionAmong(m.rules, id) }

// RetentionAmong is Retention by the rules that an earlier call of Rules has returned.
func (m *Machine) RetentionAmong(rules []*pb.RetentionRule, id wire.ShardID) *pb.RetentionRule {
	if len(rules) == 0 {
		return nil
	}
	var buf [wire.MaxNameBytes]byte
	name, book := m.AppendName(buf[:0], id), ruleBook{rules: rules}
	if r := lastRuleUpTo(rules[:book.exactRules()], name); r != nil && r.Name == string(name) {
		return r
	}
	return book.prefixRule(name, len(name))
}

func (rb *ruleBook) exactRules() int {
	return sort.Search(len(rb.rules), func(i int) bool { return rb.rules[i].IsPrefix })
}

// prefixRule returns the rule with the longest prefix that covers a name, among those whose stems are at most so long.
func (rb *ruleBook) prefixRule(name []byte, longest int) *pb.RetentionRule {
	// If the last rule up to the name does not cover it, any that does lies within what the two share.
	for rules := rb.rules[rb.exactRules():]; longest >= 0; {
		r := lastRuleUpTo(rules, name[:longest])
		scope := scopeOf(r)
		if r.GetAmbiguous() && prefix.Covers(scope, name) && !prefix.Covers(prefix.Parse(scope.Stem), name) {
			return deletedByBoth(r, rb.prefixRule(name, len(scope.Stem)-1))
		} else if r == nil || prefix.Covers(scope, name) {
			return r
		}
		shared := 0
		for shared < min(longest, len(scope.Stem)-1) && name[shared] == scope.Stem[shared] {
			shared++
		}
		longest = shared
	}
	return nil
}

func lastRuleUpTo(rules []*pb.RetentionRule, name []byte) *pb.RetentionRule {
	if i := sort.Search(len(rules), func(i int) bool { return stemOf(rules[i]) > string(name) }); i > 0 {
		return rules[i-1]
	}
	return nil
}

// listRetention returns the rules that can apply to a stream within the key's reach. They name no group beyond it.
func (m *Machine) listRetention(key uint64) (*pb.Response, error) {
	k, err := m.useKey(key, pb.Role_ROLE_READ)
	if err != nil {
		return nil, err
	}
	list := &pb.ListRetentionResponse{}
	for _, r := range m.rules {
		if reachOf(k).Includes(scopeOf(r)) || r.IsPrefix && scopeOf(r).Includes(reachOf(k)) {
			shown := proto.CloneOf(m.AsUpgraded(r))
			shown.WaitFor = slices.DeleteFunc(shown.WaitFor, func(group string) bool { return m.checkPoolAccess(key, pb.Role_ROLE_READ, group) != nil })
			list.Rules = append(list.Rules, shown)
		}
	}
	return &pb.Response{Body: &pb.Response_Retention{Retention: list}}, nil
}
