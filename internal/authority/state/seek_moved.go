package state

import (
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// An empty position of a consumer's own means the group's beginning. After a seek, it may instead have been dropped so that the
// consumer would follow the seek. See journal/bugs/dropped-position-ignores-the-seek-and-applies-events-twice.md.

// noteMove follows a seek that has moved a shard.
func (m *Machine) noteMove(id wire.ShardID, r *pb.SeekRequest, wholeGroup bool) {
	if p, _ := m.poolOf(id); m.has(notedMoves) && p != nil && p.group != nil {
		p.group.moved = r.GetStart() == nil || p.group.moved && !wholeGroup
	}
}

// CheckEmptyPosition says why a share, which must exist, may not be read from its group's beginning. While the share has no
// cursor, a consumer that uses the group's positions asks for that too.
func (m *Machine) CheckEmptyPosition(group string, share uint32) error {
	p := m.poolsBy[group]
	cursor := m.Cursor(p.id(share))
	// The cursor is all that tells of a seek from before version 7.
	start, sought := ParseStart(cursor)
	if sought = sought && start.Index != p.group.Index && (start.FromNow || start.SinceUnixMilli != 0); !p.group.moved && !sought || len(cursor) == 0 {
		return nil
	}
	return invalid("the group %q has been moved by a seek, and an empty position of the consumer's own would give it all earlier events again: "+
		"if you want those, run `driftproof group seek %[1]s --start`, and otherwise give the consumer a new group with --from-now", group)
}

func (ps *poolTable) appendGroupMoves(b []byte) []byte {
	for _, p := range ps.pools {
		if p.group != nil {
			b = varint.Append(b, uint64(one(p.group.moved)))
		}
	}
	return b
}

func (ld *loader) readGroupMoves() {
	for _, p := range ld.pools {
		if p.group != nil {
			p.group.moved = ld.from.bool()
		}
	}
}
