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

// doubtEarlyGroups comes after beginWaiting, and before the cluster's version is raised. A group from before version 7 does not
// remember its seeks. It counts as moved unless the stamps show that it has had none, or all of it is at its beginning.
func (m *Machine) doubtEarlyGroups(to uint8) {
	if m.has(doubtedMoves) || applyRule(to) < doubtedMoves {
		return
	}
	hadSeek := func(name string) bool { return m.stamps.decided(&subject{seekKind, name}) != 0 }
	for _, p := range m.pools {
		if p.group == nil || !m.predatesMoves(p.group) {
			continue
		}
		sought, left := hadSeek(p.name), false
		for share := range p.size {
			cursor := m.Cursor(p.id(share))
			_, isStart := ParseStart(cursor)
			sought = sought || hadSeek(m.name(p.id(share))) || p.group.isMove(cursor)
			left = left || len(cursor) > 0 && !isStart || p.group.isMove(cursor)
		}
		p.group.moved = p.group.moved || sought && left
	}
}

func (m *Machine) predatesMoves(g *Group) bool {
	return !m.has(notedMoves) || m.waitingSince > 0 && g.Created <= m.waitingSince
}

// isMove reports whether a share's cursor is still that of a seek to a time or to the present.
func (g *Group) isMove(cursor []byte) bool {
	start, ok := ParseStart(cursor)
	return ok && start.Index != g.Index && (start.FromNow || start.SinceUnixMilli != 0)
}

// CheckEmptyPosition says why a share, which must exist, may not be read from its group's beginning. While the share has no
// cursor, a consumer that uses the group's positions asks for that too.
func (m *Machine) CheckEmptyPosition(group string, share uint32) error {
	p := m.poolsBy[group]
	cursor := m.Cursor(p.id(share))
	if !p.group.moved && !p.group.isMove(cursor) || len(cursor) == 0 {
		return nil
	}
	has := "has"
	if m.predatesMoves(p.group) && !p.group.isMove(cursor) {
		has = "may have"
	}
	return invalid("the group %q %s been moved by a seek, and an empty position of the consumer's own would give it all earlier events again: "+
		"if you want those, run `driftproof group seek %[1]s --start`, and otherwise give the consumer a new group with --from-now", group, has)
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
