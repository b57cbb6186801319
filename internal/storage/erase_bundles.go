package storage

import (
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/rebuilt"
)

// neededBundles returns the test for the bundles that an earlier incarnation stored. Such a bundle may be of a lost history,
// whose windows have the same numbers as this one's. Its receipt is void, so a current ledger has every verdict that relied on it.
//
// An erasure that has ended elsewhere takes none of them, since they may be later than it. A node that has left needs none.
func (s *set) neededBundles(e *pb.ErasureState) func(wire.BundleName) (bool, error) {
	incarnation, named, through := s.node.incarnation.Load(), map[wire.BundleName]bool{}, uint64(0)
	return func(name wire.BundleName) (bool, error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.erasure.leaving {
			return false, nil
		} else if e.GetDisks() == e.GetIndex() {
			return true, nil
		} else if !s.node.current(s.chain.Known) || s.node.incarnation.Load() != incarnation {
			return true, errNotAllowed
		}
		for _, w := range s.windows {
			for _, v := range w.Verdicts(through, s.chain.Known) {
				named[nameOf(v)], named[rebuilt.Name(v)] = true, true
			}
		}
		through = s.chain.Known
		return named[name], nil
	}
}
