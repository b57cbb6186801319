package storage

import (
	"fmt"
	"maps"
	"slices"
)

// Lack says what keeps the node from being a whole copy of the sets that it has files of, or returns "".
// Files of a set that has dropped the node, as after a cancelled removal, count only if it has no others.
func (n *Node) Lack() string {
	n.mu.RLock()
	sets := slices.Collect(maps.Values(n.sets))
	n.mu.RUnlock()
	if listed := slices.DeleteFunc(slices.Clone(sets), func(s *set) bool { return s.unlisted.Load() }); len(listed) > 0 {
		sets = listed
	}
	for _, s := range sets {
		s.mu.Lock()
		known, sealed := s.chain.Known, s.chain.Sealed
		s.mu.Unlock()
		shown := n.shown.Load()
		switch _, held := s.completeThrough(); {
		case shown == nil || !n.current(known):
			return fmt.Sprintf("has not heard from the leader that it is a member of set %d", s.id)
		case held < max(sealed, shown.index):
			return fmt.Sprintf("is copying the events of set %d that it lacks", s.id)
		}
	}
	return ""
}
