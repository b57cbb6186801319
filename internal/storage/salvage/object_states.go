package salvage

import (
	"context"
	"errors"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
)

// stateOfObject returns what a survey says of a run. A whole copy that differs from the committed run cannot be put back as its object.
func (s *Node) stateOfObject(ctx context.Context, r catalog.Run, archived catalog.Runs) (ObjectState, error) {
	if r.Archived {
		return s.stateOfIndex(ctx, r, archived)
	}
	if a, ok := archived.Next(r.After); ok && a.Extent == r.Extent && (a.Supersedes(r.Info) || a.Info != r.Info) {
		return s.objectState(ctx, s.Archiver.Find(ctx, a.Info))
	}
	return NotArchived, nil
}

// stateOfIndex is stateOfObject for an archived run. The node may have yet to fetch the index of the committed run that was written
// in its place. If that one's object is lost, the earlier object is only a copy to save its events from.
func (s *Node) stateOfIndex(ctx context.Context, r catalog.Run, archived catalog.Runs) (ObjectState, error) {
	state, err := s.objectState(ctx, s.Archiver.Reach(ctx, r))
	a, ok := archived.Next(r.After)
	if state != ObjectFound || !ok || a.Extent != r.Extent || !a.Supersedes(r.Info) {
		return state, err
	}
	if state, err = s.objectState(ctx, s.Archiver.Find(ctx, a.Info)); state == ObjectMissing {
		return CopyDamaged, nil
	}
	return ObjectFound, err
}

// isStale reports whether an index's object is not needed, since the archive has a committed run in its place. The node may have
// been unable to store that one's index. Such an index shows neither a loss nor a copy.
func (s *Node) isStale(ctx context.Context, r catalog.Run, state ObjectState, archived catalog.Runs) (bool, error) {
	a, ok := archived.Next(r.After)
	if !r.Archived || state == ObjectFound || !ok || !a.Supersedes(r.Info) {
		return false, nil
	}
	state, err := s.objectState(ctx, s.Archiver.Find(ctx, a.Info))
	return state == ObjectFound, err
}

// objectState turns the outcome of reading an object into its state. It fails unless the set's own archive has given a clear
// answer, and its listing agrees. An outage is not a loss.
func (s *Node) objectState(ctx context.Context, read error) (ObjectState, error) {
	if read == nil {
		return ObjectFound, nil
	}
	if missing, err := s.Archiver.ConfirmLoss(ctx, read); err != nil {
		return 0, err
	} else if missing {
		return ObjectMissing, nil
	}
	return ObjectDamaged, nil
}

// surveyUnfetched yields the runs that the ledger names, and of which both the object and this node's index are missing.
func (s *Node) surveyUnfetched(ctx context.Context, l Layout, yield func(Holding)) error {
	archived := archiver.Counting(l.State.GetArchived())
	for _, a := range archived {
		if l.Runs.Reach(a.After) >= a.Through {
			continue
		}
		if state, err := s.objectState(ctx, s.Archiver.Find(ctx, a.Info)); err != nil {
			return err
		} else if state != ObjectFound {
			yield(Holding{Extent: a.Extent, Object: ObjectAndIndexMissing})
		}
	}
	return nil
}

// forgetUnindexed drops the runs whose objects are lost, and of which neither the node nor the archive has the index. It has nothing of
// them but their names, so it is then like a node that has never fetched them.
func (s *Node) forgetUnindexed(ctx context.Context) error {
	unindexed := slices.DeleteFunc(slices.Clone(s.Set.Runs()), s.Catalog.HasIndex)
	if len(unindexed) == 0 {
		return nil
	}
	objects, err := s.Archiver.Objects(ctx)
	listed := map[string]bool{}
	for _, o := range objects {
		listed[o.Name] = true
	}
	for _, r := range unindexed {
		if err != nil || listed[s.Archiver.ObjectName(r.Info)] && s.Archiver.Failure(r) == nil {
			continue
		}
		var state ObjectState
		if state, err = s.objectState(ctx, s.Archiver.Find(ctx, r.Info)); err != nil || state == ObjectFound {
			continue
		} else if err = s.Archiver.RestoreIndex(ctx, r); errors.Is(err, archiver.ErrNoIndexCopy) {
			err = s.Set.Forget(r)
		}
	}
	return err
}
