package storage

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A ready node has all that its ledger showed at some time within readyLag. The leader sends an update at every beat.
const readyLag = 3 * time.Second

// recentEnds remembers where a ledger ended at two recent updates, the older one first.
// The times are those of the clock that a pause cannot stop.
type recentEnds [2]struct {
	index uint64
	at    clock.Instant
	set   bool
}

func (r *recentEnds) note(index uint64, now clock.Instant) {
	if last := &r[1]; !last.set || now.Sub(last.at).Abs() >= readyLag/3 {
		r[0] = *last
		last.index, last.at, last.set = index, now, true
	}
}

// due returns the index that a ready node has reached. It fails if the ledger has had no update lately.
func (r *recentEnds) due(now clock.Instant) (index uint64, ok bool) {
	for _, end := range r {
		if end.set && now.Sub(end.at).Abs() < readyLag {
			return end.index, true
		}
	}
	return 0, false
}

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
		due, fed := s.recent.due(n.cfg.Clock.Boot())
		s.mu.Unlock()
		shown := n.shown.Load()
		switch _, held := s.completeThrough(); {
		case shown == nil || !n.current(known):
			return fmt.Sprintf("has not heard from the leader that it is a member of set %d", s.id)
		case !fed && !s.unlisted.Load():
			return fmt.Sprintf("has not heard from a leader lately, and may lack events of set %d", s.id)
		case held < max(sealed, shown.index), held < due && !s.unlisted.Load():
			return fmt.Sprintf("is copying the events of set %d that it lacks", s.id)
		}
	}
	return ""
}
