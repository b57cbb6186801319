package store

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/store/run"
)

// Every append passes through the leader, and merging is a server's largest cost. So the leader
// borrows: it copies the run that a follower has merged from the same stretch of the log.
const (
	borrowRetry = 500 * time.Millisecond
	// The leader stops waiting for the followers once this many groups of a level wait.
	borrowGroups = 3
	// A copy goes at up to 128 MiB/s, or it would crowd the log on the network and the disk.
	borrowPause = 2 * time.Millisecond
)

var (
	errNotMerged = errors.New("it has not merged those runs yet")
	errDiffers   = errors.New("its run holds other events")
)

// borrow replaces a group by a follower's merged run. It returns false if this server should merge it.
func (s *Store) borrow(group catalog.Runs) bool {
	level := group[0].Level
	for s.cfg.Leading() && s.merges.waiting[level].Load() < borrowGroups {
		peers, worthWaiting := s.cfg.Peers(), false
		for _, i := range rand.Perm(len(peers)) {
			draft, err := s.download(s.ctx, peers[i], order{group[0].After, borrowPause, func(r catalog.Run) error { return checkMerged(r, group) }})
			if err == nil {
				return s.install(draft) == nil
			}
			worthWaiting = worthWaiting || errors.Is(err, errNotMerged)
		}
		if !worthWaiting || clock.Sleep(s.ctx, s.cfg.Clock, borrowRetry) != nil {
			break
		}
	}
	return false
}

// checkMerged says why r is not the whole of a group. A run that has lost trimmed events is not,
// since a backup at this server may still need them.
func checkMerged(r catalog.Run, group catalog.Runs) error {
	extent := run.Extent{After: group[0].After, Through: group[len(group)-1].Through, Level: group[0].Level + 1}
	var events uint64
	for _, part := range group {
		events += part.Events
	}
	switch {
	case r.Level < extent.Level:
		return errNotMerged
	case r.Extent != extent || r.Events != events || r.Archived:
		return errDiffers
	}
	return nil
}
