package storage

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// An archived run's object is its only copy, so no peer can repair it. A node reports each one that has failed to read,
// from the failure until the same bytes read well or the run is replaced. See journal/archive-checks.md.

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

// unreadObjects has, for each archived run that has failed to read, the failure.
type unreadObjects struct {
	mu       sync.Mutex
	failures map[catalog.Run]*run.Error
}

func (u *unreadObjects) failure(r catalog.Run) *run.Error {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.failures[r]
}

func (ar *archiver) noteUnread(r catalog.Run, failed *run.Error) {
	u := &ar.unread
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.failures == nil {
		u.failures = map[catalog.Run]*run.Error{}
	}
	if u.failures[r] == nil || failed.InBlock {
		u.failures[r] = failed
	}
	_ = ar.set.problems.report(fetching, failed)
}

// retryUnread tries the objects that have failed, and stops at the first that fails again.
func (ar *archiver) retryUnread(ctx context.Context) {
	u := &ar.unread
	u.mu.Lock()
	tried := maps.Clone(u.failures)
	u.mu.Unlock()
	for _, r := range slices.SortedFunc(maps.Keys(tried), func(a, b catalog.Run) int { return run.Compare(a.Info, b.Info) }) {
		if err := ar.reach(ctx, r); err != nil {
			// Another caller may have found it sound meanwhile, and only a noted failure is ever tried again.
			failed, _ := errors.AsType[*run.Error](err)
			ar.noteUnread(r, cmp.Or(failed, tried[r]))
			return
		}
		u.mu.Lock()
		if u.failures[r] == tried[r] {
			delete(u.failures, r)
		}
		if len(u.failures) == 0 {
			_ = ar.set.problems.report(fetching, nil)
		}
		u.mu.Unlock()
	}
}

// reach checks that the object of a current, archived run is there, and reads the block that last failed, if any.
func (ar *archiver) reach(ctx context.Context, r catalog.Run) error {
	if current, _ := ar.set.runs().Next(r.After); !r.Archived || current != r {
		return nil
	}
	object := ar.object(ctx, r.Info, oneStream)
	_, err := run.Open(r.Info, object)
	if err == nil {
		ar.opened.add(r.Info)
	}
	failed := ar.unread.failure(r)
	if err != nil || failed == nil || !failed.InBlock {
		return err
	}
	h, err := ar.set.catalog.Hold(r)
	if err != nil {
		return err
	}
	defer h.Release()
	return h.VerifyBlock(object, failed.Offset)
}

// putBack uploads a committed run again, of which this node still has all the bytes. The object may be lost or
// damaged, or an earlier release may have put it where only one node can find it.
func (ar *archiver) putBack(ctx context.Context, r catalog.Run) error {
	if !ar.set.erasure.mayShare(ar.set.layout.Load().state.GetErasure().GetDisks(), r) {
		return nil
	}
	return ar.upload(ctx, r)
}

// putBackEmpty puts back an archived run that has failed to read, if it has no events. Its index is then all of it.
func (ar *archiver) putBackEmpty(ctx context.Context, r catalog.Run) error {
	if r.Events > 0 || ar.unread.failure(r) == nil {
		return nil
	}
	return ar.putBack(ctx, r)
}

// stateOfObject returns what a survey says of a run. A whole copy that differs from the committed run cannot be put back as its object.
func (ar *archiver) stateOfObject(ctx context.Context, r catalog.Run, archived catalog.Runs) (ObjectState, error) {
	if r.Archived {
		return ar.objectState(ctx, ar.reach(ctx, r))
	}
	if a, ok := archived.Next(r.After); ok && a.Extent == r.Extent && (a.Supersedes(r.Info) || a.Info != r.Info && ar.set.knowsUnread()) {
		return ar.objectState(ctx, ar.find(ctx, a.Info))
	}
	return NotArchived, nil
}

// isStale reports whether an index's object is not needed, since the archive has a committed run in its place. The node may have
// been unable to store that one's index. Such an index shows neither a loss nor a copy.
func (ar *archiver) isStale(ctx context.Context, r catalog.Run, state ObjectState, archived catalog.Runs) (bool, error) {
	a, ok := archived.Next(r.After)
	if !r.Archived || state == ObjectFound || !ok || !a.Supersedes(r.Info) {
		return false, nil
	}
	state, err := ar.objectState(ctx, ar.find(ctx, a.Info))
	return state == ObjectFound, err
}

func isObjectDamage(err error) bool {
	return errors.Is(err, run.ErrDamaged) || errors.Is(err, archive.ErrShort)
}

// objectState turns the outcome of reading an object into its state. It fails unless the set's own archive has given a clear
// answer, and its listing agrees. An outage is not a loss.
func (ar *archiver) objectState(ctx context.Context, read error) (ObjectState, error) {
	if read == nil {
		return ObjectFound, nil
	}
	failed, ofRun := errors.AsType[*run.Error](read)
	missing := errors.Is(read, fs.ErrNotExist)
	if !ofRun || ar.set.node.archive == nil || !missing && !isObjectDamage(read) {
		return 0, read
	}
	archived, _ := splitArchived(ar.set.layout.Load().state.GetArchived())
	names, err := ar.listOwnArchive(ctx, archived)
	switch listed := slices.Contains(names, ar.objectName(failed.Run)); {
	case err != nil:
		return 0, err
	case !listed:
		return ObjectMissing, nil
	case missing:
		return 0, unavailable(read)
	}
	return ObjectDamaged, nil
}

// surveyUnfetched yields the runs that the ledger names, and of which both the object and this node's index are missing.
func (ar *archiver) surveyUnfetched(ctx context.Context, l *layout, yield func(Holding)) error {
	archived, _ := splitArchived(l.state.GetArchived())
	for _, a := range archived {
		if l.runs.Reach(a.After) >= a.Through {
			continue
		}
		if state, err := ar.objectState(ctx, ar.find(ctx, a.Info)); err != nil {
			return err
		} else if state != ObjectFound {
			yield(Holding{Extent: a.Extent, Object: ObjectAndIndexMissing})
		}
	}
	return nil
}

// trustParts learns from the index of a run of this history where the node's own parts of it should end. The node then serves
// those, which may be the last copy of some events.
func (s *set) trustParts(index *catalog.Draft) {
	h, err := index.Hold()
	if err != nil {
		return // the next try may
	}
	defer h.Release()
	for _, cut := range h.Cuts() {
		if own, _ := s.catalog.Runs().Next(cut.Index - 1); own.Through == cut.Index && own.Digest == cut.Digest && cut.Digest != 0 {
			s.learn(cut)
		}
	}
}
