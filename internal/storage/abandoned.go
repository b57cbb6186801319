package storage

import (
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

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
	cleanEnds, count := map[At]bool{}, 0
	for _, r := range runs {
		knewOfIt := slices.ContainsFunc(r.Cuts, func(c run.Cut) bool {
			at := At{Index: c.Index, Digest: c.Digest}
			return c.Index >= index && c.Digest != 0 && (cleanEnds[at] || s.hasCut(at))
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
