package state

import "github.com/driftproof/driftproof/internal/net/wire"

// Screen returns the status that apply would give to an append that can never be stored, and that may hold trimmed events.
// For any other it returns 0. It changes nothing.
func (m *Machine) Screen(a *wire.Append) wire.Status {
	if p := m.inboxOf(a); p != nil {
		return m.screenPublish(p, a)
	}
	sh := m.shard(a.Shard)
	fenced := m.fences(a, sh, wire.EntryVersion, false)
	if !a.IsSave() {
		switch first, _ := m.Bounds(a.Shard); {
		case a.Seq == 0 || a.Seq >= first:
			return 0
		case fenced:
			return wire.Fenced
		}
		return (&appender{m: m}).number(a, sh) // which only reads, since the first number is taken
	}
	// The state does not say which numbers a save's parts got, so every repeat may hold trimmed events.
	switch s, err := a.Save(); {
	case err != nil || !s.HasParts():
		return 0
	case fenced:
		return wire.Fenced
	case s.Number > m.saves.peek(uint32(a.Shard)).number:
		return 0
	}
	return (&appender{m: m}).save(a, sh, 0) // which only reads, since the save's number is taken
}
