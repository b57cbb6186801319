package storage

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// This file is the only one that removes, replaces or moves a set's events, which the linter enforces. Each function
// names the committed fact that allows it, and asks allow at the last moment, since the work before it may have been long.
//
// A node that has just started replays old ledgers, in which its sealed runs are unsealed and its merged ones unknown.
// So a fact counts only if the ledger is current. See journal/deletion-gate.md.

var errNotAllowed = unavailable(errors.New("its ledger does not allow it to remove files yet"))

// allow fails unless the ledger is current, and shows a fact.
func (s *set) allow(fact func(*layout) bool) error {
	if l := s.layout.Load(); !l.chain.Current || !s.node.current(l.chain.Known) || !fact(l) {
		return errNotAllowed
	}
	return nil
}

func (s *set) allowIfCurrent() error { return s.allow(func(*layout) bool { return true }) }

// settled returns the runs that may be rewritten or archived: the sealed ones.
func (s *set) settled() (runs catalog.Runs) {
	_ = s.allow(func(l *layout) bool { // or else there are none
		runs = l.runs.Overlap(catalog.Origin, l.chain.Sealed)
		runs = runs[:len(runs)-len(runs.From(l.chain.Sealed))]
		return true
	})
	return runs
}

// install makes drafts current. They are synced, and lack only events whose trim is committed.
// The catalog deletes a run that they replace only if their digests show that it is a part of them.
func (s *set) install(drafts ...*catalog.Draft) error {
	defer s.runsChanged()
	if err := cmp.Or(s.allowIndexes(drafts), s.saveBegan()); err != nil {
		discard(drafts)
		return err
	}
	if replaced := s.catalog.Runs().Overlap(drafts[0].After, drafts[len(drafts)-1].Through); len(replaced) > 0 {
		if err := s.allowIfCurrent(); err != nil {
			discard(drafts)
			return err
		}
	}
	return s.catalog.Install(drafts...)
}

// freeTrimmed frees the first bytes of a sealed run that holds only events whose trim is committed.
func (s *set) freeTrimmed(r catalog.Run, end int64) error {
	if err := s.allow(func(l *layout) bool { return r.Through <= l.chain.Sealed && slices.Contains(l.runs, r) }); err != nil {
		return err
	}
	return s.catalog.Punch(r, end)
}

// allowIndexes fails if an index would take the place of events on this disk that the archive is not shown to hold.
// That the run is committed, or that a peer has only its index, shows no more than that the archive held them once.
func (s *set) allowIndexes(drafts []*catalog.Draft) error {
	hasEvents := func(r catalog.Run) bool { return !r.Archived && r.Events > 0 }
	for _, d := range drafts {
		if d.Archived && d.Events > 0 && slices.ContainsFunc(s.catalog.Runs().Overlap(d.After, d.Through), hasEvents) {
			if err := s.archiver.CheckHolds(s.ctx, d.Info); err != nil {
				s.trustParts(d)
				return err
			}
			s.noteReadBack(d.Info)
		}
	}
	return nil
}

// evictIndex empties the index of an archived run, once two copies in the archive have read back sound.
func (s *set) evictIndex(ctx context.Context, r catalog.Run) error {
	err := s.archiver.KeepIndexTwice(ctx, r.Info)
	if err = cmp.Or(err, s.allow(func(l *layout) bool { return r.Through <= l.chain.Sealed })); err != nil {
		return err
	}
	return s.catalog.Evict(r)
}

// forgetUnindexed removes an empty file, which is all that the node has of a run whose object is lost.
func (s *set) forgetUnindexed(r catalog.Run) error {
	defer s.runsChanged()
	if err := s.allow(func(*layout) bool { return !s.catalog.HasIndex(r) }); err != nil {
		return err
	}
	s.catalog.NoteLost(r.Info)
	return s.catalog.Remove(r)
}

// setAsideWrong moves a run that differs from its window's bundles to the folder of abandoned runs. A sealed run has
// passed that check at a majority, and may differ because it has been trimmed since.
func (s *set) setAsideWrong(r catalog.Run) error {
	if err := s.allow(func(l *layout) bool { return r.After >= l.chain.Sealed }); err != nil {
		return err
	}
	return s.catalog.Reject(r)
}

// setAsideLost moves a run that reaches into entries that the log has lost. The parts, which do not, take its place.
func (s *set) setAsideLost(r catalog.Run, parts []*catalog.Draft) error {
	if err := s.allow(func(l *layout) bool { own, _ := l.runs.Next(r.After); return own != r }); err != nil {
		discard(parts)
		return err
	}
	return s.catalog.Abandon(r, parts...)
}

// dropBundles frees the bundles that name a window below the given one. That window is sealed, so apply refuses them for good.
func (s *set) dropBundles(below uint64, keepSpares bool) error {
	if s.allow(func(l *layout) bool { return below < l.state.GetSealedWindows() }) != nil {
		below = 0 // spares, which hold no bundle, may still go
	}
	return s.log.Drop(below, keepSpares)
}

// allowErasure asks for a committed erasure. A node that has left the set gets no ledger, so eraseLeft judges its state.
func (s *set) allowErasure(index uint64) error {
	s.mu.Lock()
	leaving := s.erasure.leaving
	s.mu.Unlock()
	if leaving {
		return nil
	}
	return s.allow(func(l *layout) bool { return l.state.GetErasure().GetIndex() >= index })
}

// purgeFiles removes, for an erasure, the bundles that name a window below the given one, those that can never count,
// and the runs that are not current.
func (s *set) purgeFiles(ctx context.Context, e *pb.ErasureState, below uint64) error {
	index := e.GetIndex()
	if err := s.allowErasure(index); err != nil {
		return err
	}
	defer s.damaged.Store(true) // so that a bundle that was not moved is fetched again, if it is needed after all
	if err := s.log.Purge(ctx, below, s.neededBundles(e)); err != nil {
		return err
	}
	return s.catalog.Sweep(index)
}

// sweepRuns removes, for an erasure, the files of the runs that are not current.
func (s *set) sweepRuns(index uint64) error {
	if err := s.allowErasure(index); err != nil {
		return err
	}
	return s.catalog.Sweep(index)
}

// removeReplaced deletes, for an erasure, the runs that were set aside only because those in their place could not be read then.
// Any index that was set aside goes too. It has the hashes of subjects, and no event.
func (s *set) removeReplaced(ctx context.Context, index uint64) error {
	aside, err := s.catalog.Abandoned()
	for _, r := range aside {
		if err == nil && (r.Archived || s.isReplaced(ctx, r)) {
			if err = s.allowErasure(index); err == nil {
				err = s.catalog.RemoveAbandoned(r)
			}
		}
	}
	return err
}

// removeLeftRuns removes, for an erasure, the runs of a set that this node has left, but for some later ones. The set's members have their events.
// A run that reaches beyond the log is of a lost history and may be a last copy, so it is only set aside.
func (s *set) removeLeftRuns(state *pb.SetState, later catalog.Runs) error {
	err := s.allowErasure(state.GetErasure().GetIndex())
	for _, r := range s.catalog.Runs() {
		switch {
		case err != nil || slices.Contains(later, r):
		case r.Through > state.GetAsOf():
			err = s.catalog.Abandon(r)
		default:
			err = s.catalog.Remove(r)
		}
	}
	return err
}

// trustParts learns from the index of a run of this history where the node's own parts of it should end. The node then serves
// those, which may be the last copy of some events.
func (s *set) trustParts(index *catalog.Draft) {
	h, err := index.Hold()
	if err != nil {
		return // the next try may
	}
	defer h.Release()
	s.trustCuts(h.Cuts())
}

func (s *set) trustCuts(cuts []run.Cut) {
	for _, cut := range cuts {
		if own, _ := s.catalog.Runs().Next(cut.Index - 1); own.Through == cut.Index && own.Digest == cut.Digest && cut.Digest != 0 {
			s.learn(cut)
		}
	}
}
