package state

import (
	"iter"
	"slices"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
	"github.com/driftproof/driftproof/internal/varint"
)

// Only the blocks' cursors say that a pool reads an inbox. So a worker stores one before it reads the first event.

// InboxReadBy returns the name of the inbox that a pool reads, if it is known to read one.
func (m *Machine) InboxReadBy(pool string) string {
	for name := range m.InboxesReadBy(pool) {
		return name
	}
	return ""
}

// InboxesReadBy yields, perhaps more than once, each inbox that a pool's cursors name. They differ while it moves to another, or if a worker is set up wrongly.
func (m *Machine) InboxesReadBy(pool string) iter.Seq[string] {
	return func(yield func(string) bool) {
		p, last := m.poolsBy[pool], ""
		if p == nil || p.inner == nil {
			return
		}
		for block := range min(p.inner.size, maxBlock) {
			if name := m.inboxNamedBy(p, block); name != "" && name != last {
				if last = name; !yield(name) {
					return
				}
			}
		}
		if in := m.inboxSummed(p.soughtInbox); in != nil && last == "" {
			yield(in.name)
		}
	}
}

// inboxNamedBy returns the inbox that a block's cursor names, if the key that stored it reaches that inbox.
func (m *Machine) inboxNamedBy(p *pool, block uint32) string {
	c, _ := inbox.ParseCursor(m.Cursor(p.inner.id(block)))
	if !c.Names() {
		return ""
	}
	in := m.inboxSummed(c.Sum())
	if in == nil || int(block) < len(p.cursorWriters) && !reaches(p.cursorWriters[block], in.inbox.reach) {
		return ""
	}
	return in.name
}

func reaches(keysPrefix, name string) bool { return prefix.Covers(prefix.Parse(keysPrefix), name) }

// SurelyReads reports whether a key that reaches an inbox has stored a cursor of a pool that reads it. Nothing says who stored one
// before version 7. So such a cursor may hold a deletion back, but must not allow one.
func (m *Machine) SurelyReads(pool, name string) bool {
	return m.InboxReadBy(pool) == name &&
		slices.ContainsFunc(m.poolsBy[pool].cursorWriters, func(writer string) bool { return writer != "" && reaches(writer, name+"/") })
}

func (ps *poolTable) inboxSummed(sum uint64) *pool {
	for _, p := range ps.pools {
		if p.inbox != nil && p.inbox.sum == sum {
			return p
		}
	}
	return nil
}

// noteSoughtInbox comes before a seek replaces a shard's cursor.
func (m *Machine) noteSoughtInbox(id wire.ShardID) {
	if p, block := m.blockAt(id); m.has(soughtInboxes) && p != nil {
		if name := m.inboxNamedBy(p, block); name != "" {
			p.soughtInbox = inbox.SumOf(name)
		}
	}
}

func (m *Machine) appendSoughtInboxes(b []byte) []byte {
	for _, p := range m.pools {
		if p.inner != nil {
			b = varint.Append(b, p.soughtInbox)
			for _, writer := range p.cursorWriters {
				b = appendBytes(b, writer)
			}
		} else if p.inbox != nil {
			b = varint.Append(b, p.inbox.created)
		}
	}
	return b
}

func (ld *loader) readSoughtInboxes() {
	for _, p := range ld.pools {
		if p.inner != nil {
			p.soughtInbox = ld.from.any()
			for i := range p.cursorWriters {
				p.cursorWriters[i] = ld.from.text(wire.MaxNameBytes + 1) // which is the star
			}
		} else if p.inbox != nil {
			p.inbox.created = ld.from.upTo(ld.index)
		}
	}
}

// Inboxes returns their names.
func (ps *poolTable) Inboxes() (names []string) {
	for _, p := range ps.pools {
		if p.inbox != nil {
			names = append(names, p.name)
		}
	}
	return names
}

// InboxOf returns the inbox that a stream is a partition of, or "".
func (ps *poolTable) InboxOf(id wire.ShardID) (name string, partition int) {
	if p, index := ps.poolOf(id); p != nil && p.inbox != nil {
		return p.name, int(index)
	}
	return "", 0
}

// Readers returns the names of the consumer groups, and of the pools that have blocks and so may read an inbox. It leaves out retired ones.
func (ps *poolTable) Readers() (groups, pools []string) {
	for _, p := range ps.pools {
		switch {
		case p.dealt().state == pb.PoolState_POOL_STATE_RETIRED:
		case p.group != nil:
			groups = append(groups, p.name)
		case p.inner != nil:
			pools = append(pools, p.name)
		}
	}
	return groups, pools
}

// Partition is one of an inbox's, which keeps the numbers from First up to, not including, Next.
type Partition struct{ First, Next wire.Seq }

// Partitions returns those of an inbox.
func (m *Machine) Partitions(name string) (all []Partition) {
	if p := m.poolsBy[name]; p != nil && p.inbox != nil {
		all = make([]Partition, p.size)
		for i := range all {
			all[i].First, all[i].Next = m.Bounds(p.id(uint32(i)))
		}
	}
	return all
}

// BlockCursors returns those of a pool's first n blocks, or of all if it has fewer.
func (m *Machine) BlockCursors(pool string, n int) (cursors []string) {
	if p := m.poolsBy[pool]; p != nil && p.inner != nil {
		for block := range min(p.inner.size, uint32(n)) {
			cursors = append(cursors, string(m.Cursor(p.inner.id(block))))
		}
	}
	return cursors
}
