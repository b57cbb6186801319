package storage

import "github.com/driftproof/driftproof/internal/pb"

// A node keeps its ledger only in memory, and gets it from the leader. If it starts while nobody leads, it may borrow one
// from any server, so that stale reads work. It heeds a lender as it does a leader: see follow.go.

// loanWanted returns nil unless the node would borrow a ledger. It needs s.mu.
func (s *set) loanWanted() *pb.LedgerLoan {
	l := s.follower.seen.Load()
	if l == nil || s.state != nil && !s.borrowed {
		return nil
	}
	return &pb.LedgerLoan{Index: l.GetIndex(), Lineage: l.GetLineage(), Earlier: l.GetEarlier(), Known: s.chain.Known}
}

// mayBorrow reports whether the node still wants a lent update. It needs s.mu.
func (s *set) mayBorrow(u *pb.LedgerUpdate) bool {
	return s.loanWanted() != nil && u.GetState() != nil && u.GetAfter() == u.GetState().GetSealed() && u.GetAfter() >= s.chain.Sealed
}
