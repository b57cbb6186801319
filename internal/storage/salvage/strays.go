package salvage

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A removal that was cancelled, or a change of members that the log has lost, leaves files on nodes that the set does not list.
// They may be the last copy. See journal/bugs/accept-loss-ignores-copies-on-nodes-of-another-set.md.

// TakeCopies copies from such a node whatever this one lacks or cannot read, and reports whether there was any. It passes over
// a copy that is damaged, and fails if it cannot tell. The other node has entered this epoch, so its runs are of this history.
func (s *Node) TakeCopies(ctx context.Context, from *pb.Member) (took bool, _ error) {
	theirs, err := s.Set.ListAll(ctx, from)
	if err == nil {
		theirs, err = s.Set.Unrefuted(theirs, 0)
	}
	if err != nil {
		return false, err
	}
	for _, wanted := range s.wanted(theirs) {
		drafts, err := s.Repairer.CopyStretch(ctx, from, wanted, theirs.Overlap(wanted.After, wanted.Through))
		if errors.Is(err, run.ErrDamaged) {
			continue
		} else if err != nil {
			return took, err
		}
		last := drafts[len(drafts)-1]
		s.Set.Learn(run.Cut{Index: last.Through, Digest: last.Digest})
		if err := s.Set.Install(drafts...); err != nil {
			return took, err
		}
		took = true
	}
	s.Repairer.Wake()
	l := s.Set.Layout()
	for _, v := range l.verdicts(l.State.GetSealed(), math.MaxUint64) {
		// The node has just answered, so a failure says that it lacks the bundle too. The next survey asks again.
		if _, inRun := l.Runs.Next(v.GetIndex() - 1); !inRun && !s.Set.Holds(v) && s.Set.CopyBundle(ctx, from, v) == nil {
			took = true
		}
	}
	return took, ctx.Err()
}

// wanted returns the stretches to copy: the other node's runs that fill a hole, and own unreadable ones that it has whole.
func (s *Node) wanted(theirs catalog.Runs) (wanted catalog.Runs) {
	own := s.Catalog.Runs()
	for _, r := range theirs {
		if own.Reach(r.After) < r.Through && !slices.ContainsFunc(own.Overlap(r.After, r.Through), func(o catalog.Run) bool { return !r.Covers(o.Extent) }) {
			wanted = append(wanted, r)
		}
	}
	for _, r := range own {
		unread := s.Repairer.Suspects(r) || r.Archived && s.Archiver.Failure(r) != nil
		if unread && theirs.Reach(r.After) >= r.Through && !slices.ContainsFunc(theirs.Overlap(r.After, r.Through), func(o catalog.Run) bool { return o.Archived && o.Events > 0 }) {
			wanted = append(wanted, r)
		}
	}
	return wanted
}
