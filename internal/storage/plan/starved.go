package plan

import "slices"

// One full follower stops no appends. Its log must go on, so that it learns of trims. So it makes no runs that the others
// can seal without it, lets go of their windows, and copies the runs once it has room.

// standsAside reports whether the node leaves a window's run to its peers. If they do not seal it in time, it steps in after all.
func (p *planner) standsAside(w Window) bool {
	return p.Starved && w.Digest != 0 && w.Waited < disputeFor && len(p.Joining) == 0 &&
		p.isMajority(func(id uint64) bool {
			return slices.ContainsFunc(p.Peers, func(peer Peer) bool { return peer.ID == id && peer.Able })
		})
}

// leavesToPeers reports whether the node may let go of a sealed window that it has no run of, since a majority offers one.
func (p *planner) leavesToPeers(w Window) bool {
	return p.Starved && p.Current && p.isMajority(func(id uint64) bool {
		return slices.ContainsFunc(p.offers, func(o Task) bool { return o.From == id && o.Run.Covers(w.Extent) })
	})
}

// SealedElsewhere returns the index through which enough other members to make a majority have sealed runs, or 0.
func (v *View) SealedElsewhere() (through uint64) {
	reach := func(p Peer) uint64 { return min(p.Sealed, p.Runs.Reach(p.After)) }
	for _, one := range v.Peers {
		if v.isMajority(func(id uint64) bool {
			return slices.ContainsFunc(v.Peers, func(p Peer) bool { return p.ID == id && reach(p) >= reach(one) })
		}) {
			through = max(through, reach(one))
		}
	}
	return through
}

// isMajority reports whether enough other members to make a majority by themselves pass a test.
func (v *View) isMajority(passes func(id uint64) bool) bool {
	count := 0
	for _, id := range v.Members {
		if id != v.Self && passes(id) {
			count++
		}
	}
	return count > len(v.Members)/2
}
