package state

import (
	"cmp"

	"github.com/driftproof/driftproof/internal/inbox"
)

// A producer has no running checksum if it has published before version 6, or with no epoch. Its events may then have gone with a
// loss that left no note. See journal/bugs/events-that-were-lost-before-version-6-pass-for-repeats.md.

// doubtUnsummed goes before the cluster's version is raised. From then on, an inbox confirms no repeat of what such a producer has
// published so far. Only an issued id is spared, if its inbox has all the events that it ever had, since others do not reuse it.
func (m *Machine) doubtUnsummed(to uint8) {
	if m.has(summedPublishes) || applyRule(to) < summedPublishes {
		return
	}
	for _, p := range m.pools {
		if p.inbox == nil {
			continue
		}
		whole := m.isWhole(p)
		for i := 1; i < len(p.inbox.records); i++ {
			if r := &p.inbox.records[i]; r.sum == 0 && (r.id.Birth == 0 || !whole) {
				r.doubted = r.next
			}
		}
	}
}

// isWhole reports whether none of an inbox's events can be gone. The state does not say which streams have gaps, so any counts.
func (m *Machine) isWhole(p *pool) bool {
	for partition := range p.size {
		if first, _ := m.Bounds(p.id(partition)); first > 1 {
			return false
		}
	}
	return m.lastGap <= m.notedFrom
}

// beginSum goes before advance, and gives a running checksum to a producer that has none. It is the sender's if that knows one, since any
// other would stop it. Otherwise any value serves, because later senders take it from the inbox.
func (ps *producers) beginSum(h *inbox.Head) {
	if place := ps.places[h.Producer]; place != 0 && ps.records[place].sum == 0 {
		ps.records[place].sum = cmp.Or(h.Before, inbox.EmptySum)
	}
}
