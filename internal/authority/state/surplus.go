package state

import "github.com/driftproof/driftproof/internal/pb"

// A session's surplus is how many more unapplied changes it has than shards. The limit on shards bounds the rest, so a fleet
// may be granted any number at once. The surplus of all the sessions of a key is bounded.
const (
	// From roomySurplus on, a session with any surplus must apply its changes before it asks for more.
	// From maxSurplus on, the others may add only fewChanges at a time, which take less memory than a session does.
	roomySurplus, maxSurplus = 1 << 19, 1 << 20
	fewChanges               = 4
)

func (s *session) surplus() int {
	n := len(s.log.changes)
	for i := 0; n > 0 && i < len(s.holdings); i++ {
		n -= len(s.holdings[i].shards)
	}
	return max(n, 0)
}

// countSurplus brings the sum of a session's key up to date.
func (ss *sessionTable) countSurplus(s *session) {
	if now := s.surplus(); now != s.countedSurplus {
		if ss.surplus[s.key] += now - s.countedSurplus; ss.surplus[s.key] == 0 {
			delete(ss.surplus, s.key)
		}
		s.countedSurplus = now
	}
}

// mayAdd returns the most that a request can add to the session's surplus.
func (s *session) mayAdd(r countedRequest) int {
	switch r := r.(type) {
	case *pb.AcquireRequest:
		return len(r.GetShards())
	case *pb.ReleaseRequest:
		return min(len(r.GetWithdraw()), s.places) + min(len(r.GetLeases()), len(s.log.changes))
	case *pb.JoinPoolRequest:
		return one(!r.GetLeave()) * maxChanges
	}
	return 0
}

// checkSurplus comes before a request is applied.
func (m *Machine) checkSurplus(s *session, r countedRequest) error {
	if !m.has(boundedSurplus) {
		return nil
	}
	own, adds := s.surplus(), s.mayAdd(r)
	switch all := m.surplus[s.key] - s.countedSurplus + own; {
	case all >= roomySurplus && own > 0 && adds > 0:
		return errUnapplied(s)
	case all >= maxSurplus && adds > fewChanges:
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "other sessions of this key have left %d changes unapplied: stop the client that opened them, or revoke the key", all)
	}
	return nil
}
