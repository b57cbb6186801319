package storage

import (
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// isReplaced reports whether a run that was set aside is of this history, and sealed runs that read back sound have taken its place.
func (s *set) isReplaced(ctx context.Context, r catalog.Run) bool {
	current := s.settled().Overlap(r.After, r.Through)
	if current.Reach(r.After) < r.Through || !s.catalog.IsPartOf(r, current[len(current)-1]) {
		return false
	}
	return !slices.ContainsFunc(current, func(c catalog.Run) bool {
		if s.catalog.Verify(ctx, c, nil) != nil {
			s.repairer.suspect(&run.Error{Run: c.Info})
			return true
		}
		return c.Archived && c.Events > 0 && s.archiver.Verify(ctx, c.Info) != nil
	})
}

// noneAbandoned holds an erasure up while the disk has runs of a lost history. They may be last copies, and they may be copies of
// erased events. That history gave its streams ids and numbers of its own, so only an operator can tell.
//
// A log that has gone back may also show an erasure from before the histories parted. The lost one has seen to that.
func (s *set) noneAbandoned(index uint64) error {
	endedSince := s.erasure.ended.Load() > index
	if endedSince && s.layout.Load().state.GetErasure().GetDisks() == index {
		return nil
	}
	runs, err := s.catalog.Abandoned()
	if err != nil {
		return err
	}
	s.mu.Lock()
	staleLedger := s.erasure.disowned // it may be the lost history's own
	s.mu.Unlock()
	cleanEnds, count := map[At]bool{}, 0
	for _, r := range runs {
		knewOfIt := slices.ContainsFunc(r.Cuts, func(c run.Cut) bool {
			at := At{Index: c.Index, Digest: c.Digest}
			return c.Index >= index && c.Digest != 0 && (cleanEnds[at] || !staleLedger && s.hasCut(at))
		})
		if knewOfIt && (endedSince || r.After >= index) {
			cleanEnds[At{Index: r.Through, Digest: r.Digest}] = true
		} else if r.Events > 0 && !r.Archived {
			count++
		}
	}
	if count > 0 {
		return fmt.Errorf("its folder %q has runs (%d) that may hold both erased events and the last copy of others: move them off this disk, or delete them", catalog.AbandonedDir, count)
	}
	return nil
}
