package state

import (
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
)

// Before version 3, a prefix covered every name that started with it. The keys, rules and groups of that time keep
// their reach: their prefixes are rewritten in today's notation as they enter the state, so "scans" becomes "scans*".

// prefixOf reads a prefix in the entry being applied.
func (m *Machine) prefixOf(text string) prefix.Prefix {
	if !m.has(wholePrefixes) {
		return prefix.Partial(text)
	}
	return prefix.Parse(text)
}

// prefix reads a prefix in the snapshot being loaded, and returns it in today's notation.
func (d *decoder) prefix(text string) string {
	if d.version < 3 {
		return prefix.Partial(text).String()
	}
	return text
}

// inherit rewrites a rule for a prefix from before version 3. Nothing tells whether its "scans" was meant for "scans-hr/7" too.
// Either guess could delete events that nobody asked to delete, so such a stream keeps whatever either would keep.
func inherit(r *pb.RetentionRule) {
	wide := prefix.Partial(r.GetName())
	r.Name, r.Ambiguous = wide.String(), prefix.Parse(wide.Stem).Whole
}

// deletedByBoth returns a rule that deletes only what both of two would, or nil if that keeps everything. The second may be nil.
func deletedByBoth(a, b *pb.RetentionRule) *pb.RetentionRule {
	longer := func(x, y uint64) uint64 { return max(x, y) * uint64(one(x != 0 && y != 0)) }
	both := &pb.RetentionRule{Name: a.GetName(), IsPrefix: true, MaxAgeMs: longer(a.GetMaxAgeMs(), b.GetMaxAgeMs()), MaxBytes: longer(a.GetMaxBytes(), b.GetMaxBytes())}
	if both.Strict, both.WaitFor = a.GetStrict() && b.GetStrict(), b.GetWaitFor(); isRemoval(both) { // only b can be new enough to name groups
		return nil
	}
	return both
}

func checkPrefix(p prefix.Prefix) error {
	if p.Stem == "" {
		return nil
	}
	return checkName(p.Stem)
}

func reachOf(k *pb.Key) prefix.Prefix { return prefix.Parse(k.GetPrefix()) }

// shardPrefix covers the pool's shards.
func (p *pool) shardPrefix() prefix.Prefix { return prefix.Partial(p.name + "/") }

// setGroupPrefix takes the prefix of a group's spec. A group keeps the reach that its positions were saved with,
// but it can change between no prefix and "*", which read the same streams.
func (m *Machine) setGroupPrefix(g *Group, text string) {
	if reads := m.prefixOf(text); reads.Stem == "" {
		g.Prefix = text
	} else if g.Prefix == "" {
		g.Prefix = reads.String()
	}
}

// checkLending says why a key that may join a pool may not read through it. A group lends its streams to
// such keys, but one that was given no prefix would lend the whole cluster by an oversight.
func (kr *keyring) checkLending(key uint64, p *pool) error {
	if p.group == nil || p.group.Prefix != "" || kr.Authorize(key, pb.Role_ROLE_READ, "") == nil {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_DENIED, "the group %q has no prefix, so only keys that have none can consume it: "+
		`to lend it every stream, create it again with the prefix "*"`, p.name)
}
