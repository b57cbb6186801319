package storage

import (
	"context"

	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
)

// ObjectState says what a node knows of the object of a run.
type ObjectState uint8

// The states of an object.
const (
	// NotArchived says that the node has the whole run or bundle on its disk.
	NotArchived ObjectState = iota
	ObjectFound
	ObjectMissing
	ObjectDamaged
	// ObjectAndIndexMissing says that the ledger names the run, and that the node has nothing of it.
	ObjectAndIndexMissing
)

// stateOfObject returns what a survey says of a run. A whole copy that differs from the committed run cannot be put back as its object.
func (s *set) stateOfObject(ctx context.Context, r catalog.Run, archived catalog.Runs) (ObjectState, error) {
	if r.Archived {
		return s.objectState(ctx, s.archiver.Reach(ctx, r))
	}
	if a, ok := archived.Next(r.After); ok && a.Extent == r.Extent && (a.Supersedes(r.Info) || a.Info != r.Info) {
		return s.objectState(ctx, s.archiver.Find(ctx, a.Info))
	}
	return NotArchived, nil
}

// isStale reports whether an index's object is not needed, since the archive has a committed run in its place. The node may have
// been unable to store that one's index. Such an index shows neither a loss nor a copy.
func (s *set) isStale(ctx context.Context, r catalog.Run, state ObjectState, archived catalog.Runs) (bool, error) {
	a, ok := archived.Next(r.After)
	if !r.Archived || state == ObjectFound || !ok || !a.Supersedes(r.Info) {
		return false, nil
	}
	state, err := s.objectState(ctx, s.archiver.Find(ctx, a.Info))
	return state == ObjectFound, err
}

// objectState turns the outcome of reading an object into its state. It fails unless the set's own archive has given a clear
// answer, and its listing agrees. An outage is not a loss.
func (s *set) objectState(ctx context.Context, read error) (ObjectState, error) {
	if read == nil {
		return ObjectFound, nil
	}
	if missing, err := s.archiver.ConfirmLoss(ctx, read); err != nil {
		return 0, err
	} else if missing {
		return ObjectMissing, nil
	}
	return ObjectDamaged, nil
}

// surveyUnfetched yields the runs that the ledger names, and of which both the object and this node's index are missing.
func (s *set) surveyUnfetched(ctx context.Context, l *layout, yield func(Holding)) error {
	archived := archiver.Counting(l.state.GetArchived())
	for _, a := range archived {
		if l.runs.Reach(a.After) >= a.Through {
			continue
		}
		if state, err := s.objectState(ctx, s.archiver.Find(ctx, a.Info)); err != nil {
			return err
		} else if state != ObjectFound {
			yield(Holding{Extent: a.Extent, Object: ObjectAndIndexMissing})
		}
	}
	return nil
}
