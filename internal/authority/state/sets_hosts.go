package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// A removed set keeps its number, its ledger and its runs, and only its members change: they become the servers,
// or the nodes of another set, its host. They then follow the host's, also if the host is removed in its turn.
// See journal/retiring-sets.md.

// removed reports whether a set has no nodes of its own, or is giving them up. That includes set 0.
func (l *ledger) removed() bool { return l.OnServers || l.Host != 0 }

// livingSets counts set 0 and those that have nodes of their own.
func (m *Machine) livingSets() int {
	living := 1
	for _, l := range m.ledgers[1:] {
		living += one(!l.removed() || m.removing(l) || !m.has(uncountedSets))
	}
	return living
}

// holder returns the set whose nodes hold a set, or are to. That is set 0 for the servers.
func (ts *setTable) holder(l *ledger) *ledger {
	for l.Host != 0 {
		l = ts.ledgers[l.Host]
	}
	if l.OnServers {
		return ts.ledgers[0]
	}
	return l
}

func (ts *setTable) removing(l *ledger) bool {
	return sets.Removing(l.removed(), l.State, ts.holder(l).State)
}

// followHosts comes after anything that may have changed a set's members.
func (m *Machine) followHosts() {
	for _, l := range m.ledgers {
		if l.Host != 0 {
			m.beginChange(l, sets.Target(m.holder(l).State))
		}
		if l.removed() && !m.removing(l) {
			l.forgetDrained()
		}
	}
}

func (m *Machine) removeSet(l *ledger, r *pb.SetRequest) error {
	host := m.ledger(r.GetInto())
	arriving := slices.IndexFunc(m.ledgers, func(guest *ledger) bool { return guest.Host == r.GetSet() && m.removing(guest) })
	switch {
	case r.GetSet() == 0:
		return invalid("set 0 is the servers themselves: it can be drained, but not removed")
	case !l.Drained:
		return invalid("set %d still takes appends: drain it first", r.GetSet())
	case l.removed() && r.GetInto() != 0 && r.GetInto() != l.Host:
		return invalid("set %d has been removed into set %d: while that is under way, `driftproof set cancel %[1]d` undoes it", r.GetSet(), l.Host)
	case l.Host != 0:
		return nil
	case l.OnServers:
	case host == nil || host == l || r.GetInto() != 0 && host.removed():
		return invalid("set %d can be removed only into another set that has nodes of its own, and set %d is not that", r.GetSet(), r.GetInto())
	case arriving >= 0:
		return invalid("set %d is still being removed into set %d: wait for that, or cancel it", arriving, r.GetSet())
	}
	l.OnServers, l.Host = r.GetInto() == 0, r.GetInto()
	m.beginChange(l, sets.Target(host.State))
	return nil
}

func (m *Machine) cancelChange(l *ledger, set uint32) error {
	switch {
	case l.OnServers && !m.removing(l):
		return invalid("the servers hold set %d, so there is no replacement or removal to cancel", set)
	case l.Host != 0 && (!m.removing(l) || !m.hasOwnNodes(l)):
		return invalid("set %d has been removed into set %d, so it has no replacement or removal to cancel", set, l.Host)
	}
	l.OnServers, l.Host = false, 0
	m.beginChange(l, l.State.Members)
	return nil
}

// hasOwnNodes reports whether a removed set's members are still those that it had before. They are not if it is
// following its host, or coming back from the host's cancelled removal.
func (ts *setTable) hasOwnNodes(l *ledger) bool {
	return !ts.ledgers[l.Host].removed() && !slices.ContainsFunc(ts.ledgers, func(other *ledger) bool {
		return ts.holder(other) == other && sets.Find(sets.Nodes(other.State), l.State.Members[0].GetId()) != nil
	})
}

// hostsEnd reports whether each set's chain of hosts has an end.
func (ts *setTable) hostsEnd() bool {
	for _, l := range ts.ledgers {
		for steps := 0; l.Host != 0; steps++ {
			if l = ts.ledger(l.Host); l == nil || steps == len(ts.ledgers) {
				return false
			}
		}
	}
	return true
}
