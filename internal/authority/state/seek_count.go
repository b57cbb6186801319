package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/prefix"
	"github.com/driftproof/driftproof/internal/varint"
)

// What a guard has said of a trim holds until a command places a reader of that stream, as a seek or a group's creation does.
// See journal/bugs/trim-passes-a-group-whose-creation-came-first.md.

// Seeks counts those commands from version 8 on.
func (m *Machine) Seeks() uint64 { return m.seeks }

func (m *Machine) noteSeekOf(id wire.ShardID, ofSnapshots bool) {
	switch p, _ := m.poolOf(id); {
	case p != nil && p.group != nil:
		m.notePlaced(p)
	case p != nil && p.outer != nil:
		m.notePlaced(p.outer)
	case ofSnapshots: // its block may now need its whole partition
		for _, p := range m.pools {
			if p.inner != nil {
				m.notePlaced(p)
			}
		}
	}
}

// notePlaced takes the group or pool that a command has placed.
func (m *Machine) notePlaced(p *pool) {
	if m.has(notedSeeks) {
		m.seeks++
		p.placedAt = m.seeks
	}
}

// readerPlacedSince takes an earlier result of Seeks.
func (m *Machine) readerPlacedSince(seen uint64, id wire.ShardID) bool {
	if seen >= m.seeks {
		return seen > m.seeks // which is of a history that was given up
	}
	stream := m.AppendName(nil, id)
	inbox, _ := m.InboxOf(id)
	return slices.ContainsFunc(m.pools, func(p *pool) bool {
		switch {
		case p.placedAt <= seen:
			return false
		case p.group != nil:
			return prefix.Covers(prefix.Parse(p.group.Prefix), stream)
		}
		return inbox != "" && slices.Contains(slices.Collect(m.InboxesReadBy(p.name)), inbox)
	})
}

func (m *Machine) appendSeeks(b []byte) []byte {
	b = varint.Append(b, m.seeks)
	for _, p := range m.pools {
		if p.group != nil || p.inner != nil {
			b = varint.Append(b, p.placedAt)
		}
	}
	return b
}

func (ld *loader) readSeeks() {
	ld.seeks = ld.from.any()
	for _, p := range ld.pools {
		if p.group != nil || p.inner != nil {
			p.placedAt = ld.from.any()
		}
	}
}
