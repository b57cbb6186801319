package storage

import "slices"

// A follower whose log has filled its disk cannot take the entry that seals a window, and so would keep that window's entries
// for ever. Its peers tell it of the seal instead. See journal/bugs/follower-whose-log-fills-its-disk-stays-stuck.md.

// LeaveToPeers returns the index through which a majority of set 0 has sealed runs, or 0 if the node's own ledger says as much.
// The node fetches no more bundles through there, and copies the runs once it has room.
// It stops short of entries that may be the last copy, and has their objects read.
// The caller must know that its log is a beginning of the peers'.
func (n *Node) LeaveToPeers() uint64 {
	s, err := n.serving(0)
	if err != nil {
		return 0
	}
	_, last := s.cfg.RaftLog.Bounds()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state == nil || s.keptThrough < s.chain.Sealed || slices.ContainsFunc(s.lastCopies, func(c lastCopies) bool { return !c.rescued }) {
		return 0
	}
	through := s.view(s.cfg.Clock.Now(), true).SealedElsewhere()
	if s.peersReadBack() && min(through, last) > s.chain.Sealed { // before that, the state keeps no verdicts for the entries
		s.unsaved = lastCopies{after: s.chain.Sealed, through: min(through, last)}
		through = min(through, s.replacedThrough(s.chain.Sealed, through, s.presentOffers()))
	}
	if through <= s.chain.Sealed {
		return 0
	}
	s.leftToPeers.Store(max(s.leftToPeers.Load(), through))
	return through
}
