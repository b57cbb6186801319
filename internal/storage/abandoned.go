package storage

import (
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// isReplaced reports whether a run that was set aside is of this history, and sealed runs that read back sound have taken its place.
func (s *set) isReplaced(ctx context.Context, r catalog.Run) bool {
	current := s.settled().Overlap(r.After, r.Through)
	if current.Reach(r.After) < r.Through || !s.catalog.IsPartOf(r, current[len(current)-1]) {
		return false
	}
	return !slices.ContainsFunc(current, func(c catalog.Run) bool {
		if s.catalog.Verify(ctx, c, nil) != nil {
			s.repairer.Suspect(&run.Error{Run: c.Info})
			return true
		}
		return c.Archived && c.Events > 0 && s.archiver.Verify(ctx, c.Info) != nil
	})
}

// abandonedCleanFile has a log index. Every erasure that was asked for through there had ended on the disk before its last cut.
const abandonedCleanFile = "abandoned-erased"

// noneAbandoned holds an erasure up while the disk has abandoned runs or bundles. They may be last copies, and they may be copies of
// erased events. A lost history gave its streams ids and numbers of its own, so only an operator can tell.
func (s *set) noneAbandoned(askedAt uint64) error {
	if clean, err := disk.ReadNumber(s.fs, abandonedCleanFile); err != nil || askedAt <= clean {
		return err
	}
	count, err := s.catalog.CountAbandoned()
	if err == nil && count > 0 {
		err = fmt.Errorf("its folder %q has files (%d) that may hold both erased events and the last copy of others: move them off this disk, or delete them", catalog.AbandonedDir, count)
	}
	return err
}
