package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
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

// appender applies the entries that bring appends. Those of different sets may work at once, so each writes only
// its own fields, its set's ledger, and the shards whose appends that set takes. See batch.go.
type appender struct {
	m *Machine
	*step
	totals   Totals // not yet added to the machine's
	heads    wire.Heads
	numbered []byte // the Parts of the entry's verdict
	touched  uint64 // keeps the compiler from dropping loads that fetch records early
}

func (ap *appender) apply(e wire.Entry) {
	if ap.numbered = ap.numbered[:0]; e.Kind == wire.KindHeads {
		ap.applyHeads(e)
	} else {
		ap.applyLogged(e)
	}
}

func (ap *appender) addTotals() {
	all, own := &ap.m.totals, ap.totals
	all.Appends, all.Fenced, all.Events = all.Appends+own.Appends, all.Fenced+own.Fenced, all.Events+own.Events
	ap.totals = Totals{}
}

func (ap *appender) editShard(id wire.ShardID) *shard { return ap.m.editShardIn(ap.step, id) }

// applyLogged takes a bundle of set 0, whose events are in the log entry. The log keeps it until it is sealed: see LogNeededAfter.
func (ap *appender) applyLogged(e wire.Entry) {
	m := ap.m
	b, l := &ap.out.Bundle, m.ledgers[0]
	switch {
	case b.Parse(e.Body) != nil || !b.HasEvents() || !b.HasSecrets():
		*b = wire.Bundle{}
	case !l.hasRoom():
		ap.refuseBundle(l)
	default:
		ap.applyBundle(e.Version, 0)
		if v := ap.recordAppends(l, b.EventBytes()); v != nil && !m.has(eventsInLog) {
			v.Body = e.Body // earlier releases kept the events in the state
		} else if v != nil {
			v.Name, v.Sum = wire.LoggedName(l.window().Number, ap.index).AppendTo(v.Name), wire.BundleSum(e.Body)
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
func (ap *appender) applyHeads(e wire.Entry) {
	m := ap.m
	h := &ap.heads
	if h.Parse(e.Body) != nil || ap.out.Bundle.Parse(h.Bundle) != nil {
		ap.out.Bundle = wire.Bundle{}
		return
	}
	l := m.ledger(uint32(h.Set))
	if l != nil {
		m.noteAge(l, h.Name.Window)
	}
	if l == nil || !l.quorum.Met(h.Receipts) || !l.window().Accepts(h.Name.Window) || !l.hasRoom() {
		ap.refuseBundle(l)
	} else {
		ap.applyBundle(e.Version, h.Set)
		if v := ap.recordAppends(l, h.EventBytes); v != nil {
			v.Name, v.Sum = h.Name.AppendTo(v.Name), h.Sum
			m.noteReceipts(l, h.Receipts)
			return
		}
	}
	if l != nil && l.window().Accepts(h.Name.Window) { // an older one needs no further cut to be dropped
		ap.weighWaste(l, h.EventBytes+len(h.Bundle))
	}
}

// refuseBundle turns back a bundle of a set, which is nil if it does not exist. Busy slows a client's whole
// connection, so a full set among several answers as a stopped one does.
func (ap *appender) refuseBundle(l *ledger) {
	m := ap.m
	status := wire.Busy
	if l != nil && len(m.ledgers) > 1 && !l.hasRoom() {
		status = wire.SetStopped
	}
	for range ap.out.Bundle.Appends {
		ap.out.Statuses = append(ap.out.Statuses, status)
	}
}

// applyBundle fences and numbers the appends of a set's bundle.
//
// Nearly every append misses the cache on its shard's record. The loops in the middle do nothing but load, and have no
// branch on what they load, so the processor has many misses in flight at once, and the last finds the records at hand.
//
// Another set's appender may be changing a shard that is not this set's. Of such a shard, only what no append
// changes is read: its phase, its holder and, if it is held, its token. The streams of blocks are never held.
func (ap *appender) applyBundle(version uint8, set wire.SetID) {
	m, appends := ap.m, ap.out.Bundle.Appends
	prechecked := version < 3 && !ap.out.Bundle.HasSecrets() // a leader of version 2 checked them, and left them out of the log
	statuses := slices.Grow(ap.out.Statuses, len(appends))[:len(appends)]
	route, touched := m.router(), uint64(0)
	for i := range appends {
		if statuses[i] = wire.Stored; route.setOf(appends[i].Shard) != set {
			statuses[i] = wire.Busy // the door has yet to hear that the slot has moved
		}
	}
	for i := range appends {
		touched += uint64(m.shard(appends[i].Shard).holder)
	}
	for i := range appends {
		touched += uint64(m.writers[m.shard(appends[i].Shard).holder].secret)
	}
	for i := range appends {
		a := &appends[i]
		switch sh := m.shard(a.Shard); {
		case m.fences(a, sh, version, prechecked):
			if p := m.inboxOf(a); p == nil {
				statuses[i] = wire.Fenced
				ap.totals.Fenced++
			} else if statuses[i] != wire.Busy {
				statuses[i] = ap.publish(p, a, i)
			}
		case statuses[i] == wire.Busy:
		case a.IsSave() && version > wire.FirstEntryVersion:
			statuses[i] = ap.save(a, sh, i)
		default:
			statuses[i] = ap.number(a, sh)
		}
	}
	ap.out.Statuses, ap.touched = statuses, touched
}

func (m *Machine) fences(a *wire.Append, sh *shard, version uint8, prechecked bool) bool {
	return !m.live(sh) || sh.token != a.Token || !prechecked && m.writers[sh.holder].sends(version) != a.Secret
}

// number decides an append that has passed the fence.
func (ap *appender) number(a *wire.Append, sh *shard) wire.Status {
	m := ap.m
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
	case inbox.MayBeSnapshotCursor(a.Cursor) && m.checkSnapshotCursor(m.sessions[sh.holder].key, a.Shard, a.Cursor) != nil:
		return wire.Conflict
	}
	sh = ap.editShard(a.Shard)
	sh.last, sh.appended = sh.last+count, ap.index
	if len(a.Cursor) > 0 {
		m.setCursor(a.Shard, sh, a.Cursor)
	}
	ap.totals.Appends++
	ap.totals.Events += uint64(count)
	return wire.Stored
}
