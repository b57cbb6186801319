package state

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/wire"
)

const maxRules = 10_000

func (m *Machine) trimByName(key uint64, r *pb.TrimRequest) (*pb.Response, error) {
	id, err := m.findShard(key, pb.Role_ROLE_ADMIN, r.GetShard())
	if err != nil {
		return nil, err
	}
	// Cutting the request down to the stream's end would let a late copy delete newer events.
	if _, next := m.Bounds(id); wire.Seq(r.GetBefore()) > next {
		return nil, invalid("%q cannot be trimmed before %d, since its next number is %d", r.GetShard(), r.GetBefore(), next)
	}
	m.trim(id, wire.Seq(r.GetBefore()))
	return shardResponse(m.info(id)), nil
}

func (m *Machine) trimMany(r *pb.TrimMany) error {
	if len(r.GetShardIds()) != len(r.GetBefore()) {
		return invalid("a trim names %d shards and %d numbers", len(r.GetShardIds()), len(r.GetBefore()))
	}
	if r.RulesVersion != nil && r.GetRulesVersion() != m.rulesVersion {
		return pb.Errorf(pb.Code_CODE_SUPERSEDED, "the retention rules have changed since these trims were worked out")
	}
	for i, id := range r.GetShardIds() {
		m.trim(wire.ShardID(id), wire.Seq(r.GetBefore()[i]))
	}
	return nil
}

func (m *Machine) trim(id wire.ShardID, before wire.Seq) {
	if first, next := m.Bounds(id); first < before && before <= next {
		m.editShard(id).trimmed = before - 1
		m.noteTrim(id, m.index)
	}
}

func (m *Machine) noteTrim(id wire.ShardID, index uint64) {
	m.lastTrim, *m.trimmedAt.at(uint32(id)) = m.index, index
}

// recordedTrim is LastTrimOf as a snapshot holds it. Snapshots of version 1 lack it, so servers may differ
// about the trims of that version's entries, and all write 0 for those.
func (m *Machine) recordedTrim(id wire.ShardID) uint64 {
	if index := m.LastTrimOf(id); m.upgraded != 0 && index >= m.upgraded {
		return index
	}
	return 0
}

// loadTrim takes what recordedTrim gave. For 0, the latest index at which the trim can have been stands in.
func (m *Machine) loadTrim(id wire.ShardID, recorded uint64) {
	m.noteTrim(id, cmp.Or(recorded, max(m.upgraded, 1)-1, m.index))
}

// LastTrim returns the log index of the last trim, or zero if there never was one. After Load it
// may be too high: the snapshot's index stands in for it.
func (m *Machine) LastTrim() uint64 { return m.lastTrim }

// LastTrimOf returns the log index of a stream's last trim, or zero. It may be too high only for an entry of version 1.
func (m *Machine) LastTrimOf(id wire.ShardID) uint64 { return *m.trimmedAt.peek(uint32(id)) }

// Rules returns the retention rules, which the caller must not change, and their version for a TrimMany.
func (m *Machine) Rules() (rules []*pb.RetentionRule, version uint64) {
	return slices.Clone(m.rules), m.rulesVersion
}

// compareRules puts exact names before prefixes.
func compareRules(a, b *pb.RetentionRule) int {
	return cmp.Or(one(a.GetIsPrefix())-one(b.GetIsPrefix()), strings.Compare(a.GetName(), b.GetName()))
}

func (m *Machine) checkRule(key uint64, r *pb.RetentionRule) error {
	if err := m.Authorize(key, pb.Role_ROLE_ADMIN, r.GetName()); err != nil {
		return err
	}
	if r.GetIsPrefix() {
		return checkPrefix(r.GetName())
	}
	return checkName(r.GetName())
}

func (m *Machine) putRetention(key, stamp uint64, r *pb.RetentionRule) error {
	if err := m.checkRule(key, r); err != nil {
		return err
	}
	rule := &pb.RetentionRule{Name: r.GetName(), IsPrefix: r.GetIsPrefix(), MaxAgeMs: r.GetMaxAgeMs(), MaxBytes: r.GetMaxBytes()}
	i, found := slices.BinarySearchFunc(m.rules, rule, compareRules)
	switch remove := rule.MaxAgeMs == 0 && rule.MaxBytes == 0; {
	case remove && !found, found && proto.Equal(rule, m.rules[i]):
		return nil
	case remove:
		m.rules = slices.Delete(m.rules, i, i+1)
	case !found && len(m.rules) >= maxRules:
		return invalid("the cluster has its limit of %d retention rules: use prefixes", maxRules)
	default:
		m.rules = slices.Replace(m.rules, i, i+one(found), rule)
	}
	m.rulesVersion = stamp
	return nil
}

// Retention returns the rule for a stream, or nil if it keeps everything. The caller must not change it.
func (m *Machine) Retention(id wire.ShardID) *pb.RetentionRule {
	if len(m.rules) == 0 {
		return nil
	}
	var buf [wire.MaxNameBytes]byte
	name := m.AppendName(buf[:0], id)
	split := sort.Search(len(m.rules), func(i int) bool { return m.rules[i].IsPrefix })
	if r := lastRuleUpTo(m.rules[:split], name); r != nil && r.Name == string(name) {
		return r
	}
	// If the last rule up to the name is not its prefix, any that is lies within what the two share.
	for {
		r := lastRuleUpTo(m.rules[split:], name)
		if r == nil {
			return nil
		}
		shared := 0
		for shared < min(len(name), len(r.Name)) && name[shared] == r.Name[shared] {
			shared++
		}
		if shared == len(r.Name) {
			return r
		}
		name = name[:shared]
	}
}

func lastRuleUpTo(rules []*pb.RetentionRule, name []byte) *pb.RetentionRule {
	if i := sort.Search(len(rules), func(i int) bool { return rules[i].Name > string(name) }); i > 0 {
		return rules[i-1]
	}
	return nil
}

// listRetention returns the rules that can apply to a stream within the key's reach.
func (m *Machine) listRetention(key uint64) (*pb.Response, error) {
	k, err := m.keys.use(key, pb.Role_ROLE_READ)
	if err != nil {
		return nil, err
	}
	list := &pb.ListRetentionResponse{}
	for _, r := range m.rules {
		if strings.HasPrefix(r.Name, k.GetPrefix()) || (r.IsPrefix && strings.HasPrefix(k.GetPrefix(), r.Name)) {
			list.Rules = append(list.Rules, r)
		}
	}
	return &pb.Response{Body: &pb.Response_Retention{Retention: list}}, nil
}

func compareRuns(a, b *pb.ArchivedRun) int {
	return cmp.Or(cmp.Compare(a.GetSet(), b.GetSet()), strings.Compare(a.GetName(), b.GetName()))
}

// changeArchive removes and then adds. Adding a name again replaces its run.
func (m *Machine) changeArchive(c *pb.ArchiveChange) {
	if l := m.ledger(c.GetSet()); l != nil {
		m.editState(l, func(*pb.SetState) {}) // so that its nodes are told
	}
	for _, name := range c.GetRemove() {
		i, found := slices.BinarySearchFunc(m.archive, &pb.ArchivedRun{Name: name, Set: c.GetSet()}, compareRuns)
		m.archive = slices.Delete(m.archive, i, i+one(found))
	}
	for _, run := range c.GetAdd() {
		i, found := slices.BinarySearchFunc(m.archive, run, compareRuns)
		m.archive = slices.Replace(m.archive, i, i+one(found), run)
	}
}

// Archived returns the runs in object storage, sorted by set and name. The caller must not change them.
func (m *Machine) Archived() []*pb.ArchivedRun { return slices.Clone(m.archive) }
