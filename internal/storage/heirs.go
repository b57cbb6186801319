package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Entries that the log has lost may have replaced an archived run by a rewritten one, its heir, and deleted the object that
// the log names. The heir still has every event that those entries did not trim, so it is committed again.
// See journal/bugs/accept-loss-overlooks-a-rewritten-object-after-a-vouch.md.

// heirSearch says when the archive need not be listed.
type heirSearch struct {
	// doneAt is the node's incarnation at the last listing that found no heir, or zero. A log that goes back changes it.
	doneAt atomic.Uint64
}

// commitHeir returns the change that commits an heir, if there is one.
func (s *set) commitHeir(ctx context.Context) (*pb.ArchiveChange, error) {
	defer s.archiver.Pause()()
	incarnation := s.node.incarnation.Load()
	if s.heirs.doneAt.Load() == incarnation || s.allowIfCurrent() != nil {
		return nil, nil
	}
	heir, found, err := s.findHeir(ctx)
	if err == nil && !found {
		s.heirs.doneAt.Store(incarnation)
	} else if err == nil {
		err = s.archiver.CheckHolds(ctx, heir)
	}
	if err != nil || !found {
		return nil, err
	}
	s.problems.logger.Warn("an archived run's object is gone, and a rewritten one takes its place", "run", heir.Name())
	return &pb.ArchiveChange{Add: []*pb.ArchivedRun{{Name: heir.Name()}}}, nil
}

// noHeirWaits keeps a survey from taking an object for lost while it has an heir.
func (s *set) noHeirWaits(ctx context.Context) error {
	s.heirs.doneAt.Store(0)
	heir, found, err := s.findHeir(ctx)
	if found {
		return fmt.Errorf("the archive has the run %s in place of one that is gone, and the set has yet to take it: try again", heir.Name())
	}
	return err
}

// findHeir returns a sound object of this history that supersedes a committed run whose own object is gone.
func (s *set) findHeir(ctx context.Context) (heir run.Info, found bool, _ error) {
	ar := s.archiver
	archived := archiver.Counting(s.layout.Load().state.GetArchived())
	if !s.node.archive.Any() || len(archived) == 0 {
		return heir, false, nil
	}
	names, err := ar.List(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return heir, false, nil
	} else if err != nil {
		return heir, false, err
	}
	var objects []run.Info
	listed := map[run.Info]bool{}
	for _, name := range names {
		if info, ours := ar.ParseObject(name); ours && name == ar.ObjectName(info) {
			objects, listed[info] = append(objects, info), true
		}
	}
	slices.SortFunc(objects, func(a, b run.Info) int { return run.Compare(b, a) }) // those that keep the most come first
	for _, info := range objects {
		if !slices.ContainsFunc(archived.Overlap(info.After, info.Through), func(a catalog.Run) bool { return !listed[a.Info] && s.inherits(info, a.Info) }) {
			continue
		}
		object := ar.Object(ctx, info, true)
		stored, err := run.Open(info, object)
		if err == nil {
			err = stored.Verify(ctx, object)
		}
		if !errors.Is(err, run.ErrDamaged) {
			return info, err == nil, err
		}
	}
	return heir, false, nil
}

// inherits reports whether an object may take the place of a committed run. A node that has all of that run puts it back instead.
func (s *set) inherits(object, gone run.Info) bool {
	if own, _ := s.runs().Next(gone.After); own.Info == gone && !own.Archived {
		return false
	}
	return object.Supersedes(gone) && (object.Extent == gone.Extent || s.archiver.IsOfThisHistory(object))
}
