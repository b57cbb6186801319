package storage

import (
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// While the archive is down, a node that lacks archived runs gets what its peers have of them, so that it can vote and count as a copy.
// It copies each index or whole run that one of them has. Where all have evicted the index, for which the archive had to have it twice,
// it takes the name alone. See journal/local-work-first.md.

const outageLookEvery = time.Second

// doWithoutArchive does not wait for the archiver's rounds, which take minutes while the archive is silent.
func (s *set) doWithoutArchive() {
	clock.Every(s.ctx, s.cfg.Clock, outageLookEvery, func() {
		l, committed := s.layout.Load(), s.archiver.Committed()
		if len(committed) == 0 || l.listing.Reach() >= committed[len(committed)-1].Through || s.allowIfCurrent() != nil {
			return
		}
		lacking := slices.DeleteFunc(archiver.Unmatched(committed, s.catalog.Runs()), func(r catalog.Run) bool { return !s.mayRecord(r) })
		if len(lacking) > 0 && (s.recordFails.Load() || s.archiver.CheckAnswersSoon(s.ctx) != nil) {
			if err := s.recordEvicted(s.ctx, lacking); err != nil {
				_ = s.problems.report(copying, err) // until the planner has nothing more to copy
			}
		}
	})
}

// recordEvicted takes those of some runs of which the peers that answer have only the name, and leaves the others to be copied.
func (s *set) recordEvicted(ctx context.Context, lacking catalog.Runs) error {
	s.mu.Lock()
	peers := slices.DeleteFunc(s.peers(), func(peer *pb.Member) bool { return !s.watcher.answers(peer.GetId()) })
	s.mu.Unlock()
	for batch := range slices.Chunk(lacking, recordedAtOnce) {
		evicted := slices.DeleteFunc(slices.Clone(batch), func(r catalog.Run) bool { return !s.isOnlyNamedAt(ctx, peers, r) })
		if len(evicted) > 0 {
			if err := s.recordArchived(evicted); err != nil {
				return err
			}
		}
	}
	s.recorded.Store(lacking[len(lacking)-1].Through)
	return nil
}
