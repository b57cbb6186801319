package plan

import "slices"

// Bytes between zones cost far more than the CPU to make them again, so each zone sorts a window for itself. Equal bytes
// do not show that sorting works, so each node then checks its own run. See journal/placement.md.

func isApart(peer Peer) bool { return peer.Apart }

func anySorts(peers []Peer, w Window) bool {
	return slices.ContainsFunc(peers, func(peer Peer) bool { return peer.Able && slices.Contains(peer.Sorting, w.Through) })
}

// sharers returns the peers that a node shares the work on a window with. A zone that has not begun it in time is short of
// CPU, and then takes turns with the others.
func (p *planner) sharers(w Window) []Peer {
	near := slices.DeleteFunc(slices.Clone(p.Peers), isApart)
	if w.Waited < stepIn || anySorts(near, w) {
		return near
	}
	return p.Peers
}
