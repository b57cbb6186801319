package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/sets"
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

// applyLogged takes a bundle of set 0, whose events are in the log entry. The log keeps it until it is sealed: see LogNeededAfter.
func (m *Machine) applyLogged(e wire.Entry) {
	b, l := &m.out.Bundle, m.ledgers[0]
	switch {
	case b.Parse(e.Body) != nil || !b.HasEvents() || !b.HasSecrets():
		*b = wire.Bundle{}
	case !l.hasRoom():
		m.refuseBundle(l)
	default:
		m.applyBundle(e.Version, 0)
		if v := m.recordAppends(l, b.EventBytes()); v != nil && m.version < 3 {
			v.Body = e.Body // earlier releases kept the events in the state
		} else if v != nil {
			v.Name, v.Sum = wire.LoggedName(l.window().Number, m.index).AppendTo(v.Name), wire.BundleSum(e.Body)
		}
	}
}

// LogNeededAfter returns an index through which no log entry holds events that are not yet sealed.
func (m *Machine) LogNeededAfter() uint64 {
	for _, v := range m.ledgers[0].verdicts {
		if name, _, _ := wire.ParseBundleName(v.Name); name.Logged() != 0 {
			return v.Index - 1
		}
	}
	return m.index
}

// applyHeads takes a bundle that a set has stored. It gets numbers only if the nodes that have it are, as they now
// run, a majority, and if none of them may have dropped it.
func (m *Machine) applyHeads(e wire.Entry) {
	h := &m.heads
	if h.Parse(e.Body) != nil || m.out.Bundle.Parse(h.Bundle) != nil {
		m.out.Bundle = wire.Bundle{}
		return
	}
	l := m.ledger(uint32(h.Set))
	if l != nil {
		m.noteAge(l, h.Name.Window)
	}
	if l == nil || !l.quorum.Met(h.Receipts) || !l.window().Accepts(h.Name.Window) || !l.hasRoom() {
		m.refuseBundle(l)
	} else {
		m.applyBundle(e.Version, h.Set)
		if v := m.recordAppends(l, h.EventBytes); v != nil {
			v.Name, v.Sum = h.Name.AppendTo(v.Name), h.Sum
			return
		}
	}
	if l != nil && l.window().Accepts(h.Name.Window) { // an older one needs no further cut to be dropped
		m.weighWaste(l, h.EventBytes+len(h.Bundle))
	}
}

// refuseBundle turns back a bundle of a set, which is nil if it does not exist. Busy slows a client's whole
// connection, so a full set among several answers as a stopped one does.
func (m *Machine) refuseBundle(l *ledger) {
	status := wire.Busy
	if l != nil && len(m.ledgers) > 1 && !l.hasRoom() {
		status = wire.SetStopped
	}
	for range m.out.Bundle.Appends {
		m.out.Statuses = append(m.out.Statuses, status)
	}
}

// Vouches reports whether apply can do without the appends' secrets: each is that of its token's holder, or its
// token has ended. Neither can ever change, so it does not matter how far the log has moved on by then.
func (m *Machine) Vouches(appends []wire.Append) bool {
	known := 0
	for i := range appends { // only loads, as in applyBundle
		known += one(m.shard(appends[i].Shard).token >= appends[i].Token)
	}
	for i := range appends {
		a := &appends[i]
		if sh := m.shard(a.Shard); sh.token == a.Token && m.live(sh) && m.writers[sh.holder].bound != a.Secret {
			return false
		}
	}
	return known == len(appends)
}

// applyBundle fences and numbers the appends of a set's bundle.
//
// Nearly every append misses the cache on its shard's record. The first loop does nothing but that
// load and has no branch on its result, so the processor has many misses in flight at once, and the
// last finds the records at hand. Appends change no token, so comparing them all first is sound.
func (m *Machine) applyBundle(version uint8, set wire.SetID) {
	out := m.out
	vouched := !out.Bundle.HasSecrets()
	appends := out.Bundle.Appends
	statuses := slices.Grow(out.Statuses, len(appends))[:len(appends)]
	for i := range appends {
		status := wire.Fenced
		if m.shard(appends[i].Shard).token == appends[i].Token {
			status = wire.Stored
		}
		statuses[i] = status
	}
	for i := range appends { // only loads, of the two other places that an append misses on
		id := appends[i].Shard
		m.touched += uint64(m.writers[m.shard(id).holder].secret) + *m.appended.peek(uint32(id))
	}
	owners, near := m.slotOwners(), sets.Extent{}
	for i := range appends {
		a := &appends[i]
		switch sh := m.shard(a.Shard); {
		case statuses[i] != wire.Stored || !m.live(sh) || !vouched && m.writers[sh.holder].sends(version) != a.Secret:
			statuses[i] = wire.Fenced
			m.totals.Fenced++
		case owners != nil && wire.SetID(owners[m.slotNear(&near, a.Shard)]) != set && (set != 0 || !m.savesOnServers(m.extentOf(a.Shard))):
			statuses[i] = wire.Busy // the door has yet to hear that the slot has moved
		case a.IsSave() && version > wire.FirstEntryVersion:
			statuses[i] = m.save(a, sh, i)
		default:
			statuses[i] = m.number(a, sh)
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
	case sh.last == 0 && m.holdsNoEvents(a.Shard):
		return wire.Misplaced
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
