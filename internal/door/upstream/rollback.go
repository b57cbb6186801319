package upstream

import "slices"

// A door follows only the leader of the highest term that it has heard of. But servers that are vouched for on old
// disks go on from an old term, and a gateway that has run all the while would never follow them.

// followRollback has the door start again from the term of a leader whose cluster has gone back.
func (u *Upstream) followRollback() {
	u.mu.Lock()
	leader := u.rolledBack()
	var term uint64
	if leader != nil {
		term = leader.topology.GetTerm()
	}
	u.mu.Unlock()
	if leader == nil {
		return
	}
	u.events.RolledBack(term)

	u.mu.Lock()
	defer u.mu.Unlock()
	if u.rolledBack() == leader {
		u.cfg.Logger.Warn("the servers have gone back to an earlier term, as can happen after a vouch", "from", u.term, "to", term)
		u.term, u.leader = term, nil
		leader.hangUp() // it greets the next link with its topology
	}
}

// rolledBack returns a leader of an earlier term if a majority of its voters is sure of its disks, and has said so
// in an earlier term since the door heard of the present one. A majority voted in that, so only a vouch can explain it.
func (u *Upstream) rolledBack() *link {
	wentBack := func(l *link) bool {
		return l.dialledIn == u.term && l.topology.GetServing() && l.topology.GetTerm() < u.term
	}
	for _, leader := range u.links {
		if !leader.topology.GetLeading() || !wentBack(leader) {
			continue
		}
		voters, back := 0, 0
		for _, m := range leader.topology.GetMembers() {
			if m.GetLearner() {
				continue
			}
			if voters++; slices.ContainsFunc(u.links, func(l *link) bool { return l.leadsTo(m) && wentBack(l) }) {
				back++
			}
		}
		if 2*back > voters {
			return leader
		}
	}
	return nil
}
