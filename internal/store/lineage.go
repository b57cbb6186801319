package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store/catalog"
)

// lineage keeps the runs of a history that was given up from passing for the current one.
//
// After a vouch the log may go on from an earlier index with other entries. A run says only which
// indexes it covers, so one that reaches past what this server has seen committed needs other evidence:
//
//   - At a start, runs past the end of the log have none, and are abandoned (Reconcile).
//   - A peer's run comes with the highest term of the log that it was made from. A history that replaces
//     another begins with a higher term, so such an entry inside the run's extent refutes it (Confirm).
//   - A snapshot skips entries, so the peers that it comes from are asked about such runs (askAboutRuns).
type lineage struct {
	committed atomic.Uint64 // runs through this index were known to be of this log at the start
	term      atomic.Uint64 // of the last entry since Resume, or zero
}

// LogEnd is where a server's log stands.
type LogEnd struct{ Commit, Last, Term uint64 }

func isAhead(m catalog.Mark) bool { return m.Kind == catalog.Ahead }

// Reconcile abandons the runs that the log does not account for. Call it at a start, before any
// Add and before peers are served. state describes the snapshot given to Resume, and is nil if there was none.
func (s *Store) Reconcile(log LogEnd, state StateAt) error {
	resumed, known := s.resumed.Load(), log.Last
	for _, m := range s.catalog.Marks() {
		if isAhead(m) && m.Term <= log.Term { // a log whose term went back may use that term again
			known = max(known, m.Index)
		}
	}
	if doubt, ok := s.catalog.FindMark(catalog.Doubt); ok {
		known = min(known, doubt.Index)
	}
	known = max(known, resumed)
	if _, ahead := s.catalog.FindMark(catalog.Ahead); !ahead {
		s.lineage.committed.Store(min(log.Commit, known))
	}
	// The log records a commit only with its next write, so its last entries could yet be replaced.
	for _, r := range s.catalog.Runs().From(log.Commit) {
		if r.Through > min(log.Last, known) {
			break
		}
		if err := s.markAhead(r.Through, log.Term); err != nil {
			return err
		}
	}
	lost := s.catalog.Runs().From(known)
	if len(lost) > 0 && log.Last > 0 { // an empty log cannot grow before a Fetch
		if err := s.catalog.AddMark(catalog.Mark{Kind: catalog.Doubt, Index: known}); err != nil {
			return err
		}
	}
	if state == nil {
		return nil
	}
	for _, r := range slices.Backward(lost) {
		if err := s.abandon(r, resumed, state); err != nil {
			return fmt.Errorf("the log ends at entry %d, and the run %s, which goes further, cannot be set aside: %w", known, r.Name(), err)
		}
		s.cfg.Logger.Warn("a run holds entries that the log has lost, and was set aside", "run", r.Name(), "log_ends", known, "folder", catalog.AbandonedDir)
	}
	if len(lost) > 0 {
		s.Resume(resumed)
	}
	// The doubt goes last, so that a crash leads here again.
	if err := s.catalog.RemoveMarks(func(m catalog.Mark) bool { return isAhead(m) && m.Index > known }); err != nil {
		return err
	}
	return s.catalog.RemoveMarks(func(m catalog.Mark) bool { return m.Kind == catalog.Doubt })
}

// Confirm must be called for each committed entry before it is applied. After an error the server
// must stop, and the next Reconcile mends the store.
func (s *Store) Confirm(index, term uint64) error {
	s.lineage.term.Store(term)
	marks := s.catalog.Marks()
	if len(marks) == 0 {
		return nil
	}
	if slices.ContainsFunc(marks, func(m catalog.Mark) bool { return isAhead(m) && index <= m.Index && term > m.Term }) {
		return errors.Join(errors.New("this server has runs of a history that was given up, as can happen after a vouch: "+
			"start it again, and it will set them aside"), s.catalog.AddMark(catalog.Mark{Kind: catalog.Doubt, Index: index - 1}))
	}
	_ = s.catalog.RemoveMarks(func(m catalog.Mark) bool { return isAhead(m) && m.Index <= index }) // or else the next entry does
	return nil
}

// confirmed returns the index through which runs are known to be of this server's log.
func (s *Store) confirmed() uint64 { return max(s.visible.index.Load(), s.lineage.committed.Load()) }

// markAhead keeps one mark for each term.
func (s *Store) markAhead(through, term uint64) error {
	if covering, ok := s.termAhead(through); ok && covering <= term {
		return nil
	}
	if err := s.catalog.AddMark(catalog.Mark{Kind: catalog.Ahead, Index: through, Term: term}); err != nil {
		return err
	}
	return s.catalog.RemoveMarks(func(m catalog.Mark) bool { return isAhead(m) && m.Term == term && m.Index < through })
}

// termAhead returns the lowest term of the marks that cover an index.
func (s *Store) termAhead(index uint64) (term uint64, ok bool) {
	for _, m := range s.catalog.Marks() {
		if isAhead(m) && index <= m.Index && (!ok || m.Term < term) {
			term, ok = m.Term, true
		}
	}
	return term, ok
}

func (s *Store) doubts(r catalog.Run) bool {
	doubt, ok := s.catalog.FindMark(catalog.Doubt)
	return ok && r.Through > doubt.Index
}

// termToOffer returns a term that no entry of a run is above, or why a peer must not have the run.
func (s *Store) termToOffer(r catalog.Run) (uint64, error) {
	if r.Through <= s.visible.index.Load() {
		return cmp.Or(s.lineage.term.Load(), s.cfg.Term()), nil
	}
	if term, ok := s.termAhead(r.Through); ok && !s.doubts(r) {
		return term, nil
	}
	if r.Through <= max(s.confirmed(), s.resumed.Load()) {
		return s.cfg.Term(), nil
	}
	return 0, fmt.Errorf("its log does not account for the run %s", r.Name())
}

// checkTerm refuses a peer that has not applied this server's term: it may be left with a history that was given up.
func (s *Store) checkTerm(offered uint64) error {
	if own := s.lineage.term.Load(); offered < own {
		return fmt.Errorf("it has applied the log only through term %d, and this server through %d", offered, own)
	}
	return nil
}

// accept must succeed before a peer's run is installed.
func (s *Store) accept(r catalog.Run, term uint64) error {
	if r.Through > s.visible.index.Load() {
		if err := s.markAhead(r.Through, term); err != nil {
			return err
		}
	}
	return s.checkTerm(term) // for the entries that Confirm passed before there was a mark
}

// askAboutRuns removes the unconfirmed runs that the peers do not confirm, before a snapshot at through is installed.
func (s *Store) askAboutRuns(ctx context.Context, peers []*pb.Member, through uint64) error {
	var kept catalog.Mark
	for _, r := range s.catalog.Runs().From(s.confirmed()) {
		theirs, term, err := s.askAny(ctx, peers, r.After)
		if err != nil && (r.After < through || ctx.Err() != nil) {
			return fmt.Errorf("checking the run %s: %w", r.Name(), err)
		}
		copiedIn, marked := s.termAhead(r.Through)
		if err == nil && (theirs.Info == r.Info || marked && term == copiedIn && !s.doubts(r)) {
			kept = catalog.Mark{Kind: catalog.Ahead, Index: r.Through, Term: max(kept.Term, term)}
		} else if r.Through > s.confirmed() {
			err := s.catalog.Remove(r)
			s.runsChanged()
			if s.repairs.wake.ring(); err != nil {
				return err
			}
		}
	}
	if kept.Index > 0 {
		if err := s.catalog.AddMark(kept); err != nil {
			return err
		}
	}
	return s.catalog.RemoveMarks(func(m catalog.Mark) bool { return m != kept && m.Kind != catalog.Shortened })
}
