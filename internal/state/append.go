package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/wire"
)

// writer is what a session's appends must show. It is zero if the session may not append.
type writer struct{ secret, bound wire.Secret }

// sends returns the session's secret as it stands in entries of a version.
func (w writer) sends(version uint8) wire.Secret {
	if version == wire.FirstEntryVersion {
		return w.secret
	}
	return w.bound
}

// applyBundle fences and numbers a bundle's appends.
//
// Nearly every append misses the cache on its shard's record. The first loop does nothing but that
// load and has no branch on its result, so the processor has many misses in flight at once, and the
// second finds the records at hand. Appends change no token, so comparing them all first is sound.
func (m *Machine) applyBundle(version uint8, body []byte) {
	out := m.out
	if out.Bundle.Parse(body) != nil {
		out.Bundle = wire.Bundle{}
		return
	}
	appends := out.Bundle.Appends
	statuses := slices.Grow(out.Statuses, len(appends))[:len(appends)]
	for i := range appends {
		status := wire.Fenced
		if m.shard(appends[i].Shard).token == appends[i].Token {
			status = wire.Stored
		}
		statuses[i] = status
	}
	for i := range appends {
		a := &appends[i]
		if sh := m.shard(a.Shard); statuses[i] == wire.Stored && m.live(sh) && m.writers[sh.holder].sends(version) == a.Secret {
			statuses[i] = m.number(a, sh)
		} else {
			statuses[i] = wire.Fenced
			m.totals.Fenced++
		}
	}
	out.Statuses = statuses
}

// number decides an append that has passed the fence.
func (m *Machine) number(a *wire.Append, sh *shard) wire.Status {
	count := wire.Seq(a.Count)
	switch {
	case count == 0 || count > wire.MaxAppendEvents || len(a.Cursor) > wire.MaxCursorBytes:
		return wire.Conflict // doors let no such append through
	case a.Seq > sh.last+1:
		return wire.OutOfOrder
	case a.Seq > sh.before && a.Seq+count-1 <= sh.last:
		return wire.Repeated
	case a.Seq <= sh.last:
		return wire.Conflict
	case len(a.Cursor) == 0 && sh.cursorLen != 0:
		return wire.CursorRequired
	}
	sh = m.editShard(a.Shard)
	sh.last += count
	*m.appended.at(uint32(a.Shard)) = m.index
	if len(a.Cursor) > 0 {
		m.cursors.set(sh, a.Cursor)
	}
	m.totals.Appends++
	m.totals.Events += uint64(count)
	return wire.Stored
}
