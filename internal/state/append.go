package state

import "github.com/driftproof/driftproof/internal/wire"

// applyBundle fences and numbers a bundle's appends.
//
// Nearly every append misses the cache on its shard's record. The first loop does little besides
// that load, so the processor has many misses in flight at once, and the second finds the records
// at hand. Appends change no grant, so checking all the fences first gives the same answers.
func (m *Machine) applyBundle(body []byte) {
	out := m.out
	if out.Bundle.Parse(body) != nil {
		out.Bundle = wire.Bundle{}
		return
	}
	appends := out.Bundle.Appends
	for i := range appends {
		a, status := &appends[i], wire.Fenced
		if sh := m.shard(a.Shard); sh.token == a.Token && m.live(sh) && m.writers[sh.holder] == a.Secret {
			status = wire.Stored
		}
		out.Statuses = append(out.Statuses, status)
	}
	for i := range appends {
		if out.Statuses[i] == wire.Fenced {
			m.totals.Fenced++
		} else {
			out.Statuses[i] = m.number(&appends[i])
		}
	}
}

// number decides an append that has passed the fence.
func (m *Machine) number(a *wire.Append) wire.Status {
	sh, count := m.shard(a.Shard), wire.Seq(a.Count)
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
	if len(a.Cursor) > 0 {
		m.cursors.set(sh, a.Cursor)
	}
	m.totals.Appends++
	m.totals.Events += uint64(count)
	return wire.Stored
}
