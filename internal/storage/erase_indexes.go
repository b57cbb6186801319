package storage

import (
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// The indexes of archived runs have the hashes of their subjects, and stay on a node's disk until the archive has clean runs in their place.
// So from version 8 on an erasure has a last step, in which every node gets rid of those. See journal/erasure.md.

// indexesErasedFile has the index of the latest erasure whose last step has ended in the set's folder.
const indexesErasedFile = "erased-indexes"

// indexesEnded returns the latest erasure that has ended on this disk, if its last step has too.
func (e *erasure) indexesEnded() uint64 {
	if index := e.indexes.Load(); index == e.endedInLog() {
		return index
	}
	return 0
}

// eraseIndexes does a round of that step. Every run that the ledger counts is clean by now, unless its object is gone.
func (r round) eraseIndexes(index uint64) error {
	committed := r.archiver.Committed()
	archived := slices.DeleteFunc(slices.Clone(r.settled().Overlap(0, index)), func(in catalog.Run) bool { return !in.Archived || in.Events == 0 })
	if r.settled().Reach(catalog.Origin) < index || slices.ContainsFunc(archived, func(in catalog.Run) bool {
		a, _ := committed.Next(in.After)
		return a.Supersedes(in.Info)
	}) {
		return nil // the archiver has yet to replace it
	}
	trims := r.copyTrims()
	if trims == nil {
		return nil
	}
	for _, in := range archived {
		if stays, err := r.dropIndexOfGone(index, in, trims); stays || err != nil {
			return err
		}
	}
	return r.purgeIndexes(r.ctx, index)
}

// dropIndexOfGone rewrites a run that keeps no event and has lost its object, as in an archive that has taken no upload in its place.
// It reports whether such a run is still there.
func (r round) dropIndexOfGone(index uint64, in catalog.Run, trims *trimmedStreams) (stays bool, _ error) {
	if r.erasure.isClean(index, in.Info) || !r.catalog.HasIndex(in) {
		return false, nil
	}
	keeps := true
	if err := r.withIndex(r.ctx, in, func(h *catalog.Handle) (err error) {
		keeps, err = h.KeepsAny(trims.first)
		return err
	}); err != nil || keeps || r.archiver.Find(r.ctx, in.Info) == nil {
		return false, err
	}
	c := r.claimToErase(catalog.Runs{in})
	if c == nil {
		return true, nil
	}
	defer r.release(c)
	_, err := r.shrink(c, in, trims.first)
	return r.catalog.Has(in), err
}

// purgeIndexes removes what is left of the indexes that were replaced, unless a copy of one may be on its way.
func (s *set) purgeIndexes(ctx context.Context, index uint64) error {
	defer s.archiver.Pause()()
	s.erasure.refilling.Lock()
	defer s.erasure.refilling.Unlock()
	s.mu.Lock()
	busy := slices.ContainsFunc(s.busy, func(r *running) bool { return r.Run.After < index })
	s.mu.Unlock()
	if busy || s.repairer.Busy() {
		return nil
	}
	err := s.sweepRuns(index)
	if err == nil {
		err = s.removeReplaced(ctx, index) // more may have been set aside since the disks' step
	}
	if err == nil {
		err = disk.PurgeSpares(s.cfg.FS, func() error { return clock.Sleep(ctx, s.cfg.Clock, sparePause) })
	}
	if err == nil {
		err = disk.WriteNumber(s.fs, indexesErasedFile, index)
	}
	if err == nil {
		s.erasure.indexes.Store(index)
	}
	return err
}
