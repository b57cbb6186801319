package query

import (
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/prefix"
)

// A Stretch is a stream's events below a number. They are in a set, at or before a log index.
type Stretch struct {
	Shard  wire.ShardID
	Before wire.Seq
	Set    wire.SetID
	Index  uint64
}

// FirstAwaited returns the first of some stretches that the retention rules of a state keep for a reader, and that reader.
// The state must not change meanwhile. A reader with no kind stands for the pool that an inbox has yet to get.
func FirstAwaited(m *state.Machine, stretches []Stretch) (_ Stretch, _ Reader, found bool) {
	view := func(f func(*state.Machine) error) (uint64, error) { return 0, f(m) }
	needsOf, groups := map[string][]Need{}, map[string]*savedGroup{}
	for _, s := range stretches {
		rule := m.Retention(s.Shard)
		if latest, of := m.LatestSnapshot(s.Shard); of != "" && !rule.GetStrict() && wire.Seq(latest.First) < s.Before {
			return s, Reader{AState, string(m.AppendName(nil, s.Shard))}, true
		}
		if name, partition := m.InboxOf(s.Shard); name != "" && m.WaitsForPools(rule) {
			if needsOf[name] == nil {
				needsOf[name], _ = inboxNeeds(view, name) // which fails only if the view does
			}
			needs := needsOf[name]
			if len(needs) == 0 {
				return s, Reader{Name: name}, true
			} else if i := slices.IndexFunc(needs, func(n Need) bool { return n.From[partition] < s.Before }); i >= 0 {
				return s, needs[i].Reader, true
			}
		}
		for _, name := range rule.GetWaitFor() {
			if groups[name] == nil {
				g, _ := savedBy(view, name)
				groups[name] = &g
			}
			if g := groups[name]; prefix.Covers(prefix.Parse(g.Prefix), m.AppendName(nil, s.Shard)) && !g.passed(s) {
				return s, Reader{AGroup, name}, true
			}
		}
	}
	return Stretch{}, Reader{}, false
}
