package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// An archived run's object is its only copy, so no peer can repair it. A node reports each one that has failed to read,
// from the failure until the same bytes read well or the run is replaced. See journal/archive-checks.md.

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

func (u *unreadObjects) runs() catalog.Runs {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.SortedFunc(maps.Keys(u.failures), func(a, b catalog.Run) int { return run.Compare(a.Info, b.Info) })
}

// NoteUnread reports an object until it reads well again.
func (ar *Archiver) NoteUnread(r catalog.Run, failed *run.Error) {
	u := &ar.unread
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.failures == nil {
		u.failures = map[catalog.Run]*run.Error{}
	}
	if noted := u.failures[r]; noted == nil || failed.InBlock || IsDamage(failed) && !IsDamage(noted) {
		u.failures[r] = failed
	}
	var problem error = failed
	if failed.InBlock && IsDamage(failed) { // a damaged index is mended, and a missing object may be only out of reach
		problem = fmt.Errorf("%w: put a sound copy of its object back, or run `driftproof set accept-loss`", failed)
	}
	ar.set.ReportFetching(problem)
}

// RetryUnread tries the objects that have failed, and stops at the first that fails again.
func (ar *Archiver) RetryUnread(ctx context.Context) {
	u := &ar.unread
	u.mu.Lock()
	tried := maps.Clone(u.failures)
	u.mu.Unlock()
	for _, r := range slices.SortedFunc(maps.Keys(tried), func(a, b catalog.Run) int { return run.Compare(a.Info, b.Info) }) {
		if err := ar.Reach(ctx, r); err != nil {
			// Another caller may have found it sound meanwhile, and only a noted failure is ever tried again.
			failed, _ := errors.AsType[*run.Error](err)
			ar.NoteUnread(r, cmp.Or(failed, tried[r]))
			return
		}
		u.mu.Lock()
		if u.failures[r] == tried[r] {
			delete(u.failures, r)
		}
		if len(u.failures) == 0 {
			ar.set.ReportFetching(nil)
		}
		u.mu.Unlock()
	}
}

// Reach checks that the object of a current, archived run is there, and reads the block or the index that last failed, if any.
func (ar *Archiver) Reach(ctx context.Context, r catalog.Run) error {
	if current, _ := ar.set.Runs().Next(r.After); !r.Archived || current != r {
		return nil
	}
	object := ar.Object(ctx, r.Info, oneStream)
	_, err := run.Open(r.Info, object)
	if ar.noteIfInIndex(err); err == nil {
		ar.opened.add(r.Info)
	}
	failed := ar.unread.failure(r)
	if err == nil && isInIndex(failed) {
		ar.cfg.Places.Forget() // another node may have mended it
		return ar.verifyIndex(ctx, r.Info)
	} else if err != nil || failed == nil || !failed.InBlock {
		return err
	}
	h, err := ar.cfg.Catalog.Hold(r)
	if err != nil {
		return err
	}
	defer h.Release()
	return h.VerifyBlock(object, failed.Offset)
}

func isInIndex(failed *run.Error) bool { return failed != nil && !failed.InBlock && IsDamage(failed) }

func (ar *Archiver) verifyIndex(ctx context.Context, info run.Info) error {
	index, err := run.Open(info, ar.Bulk(ctx, info))
	if err != nil {
		return err
	}
	return index.Verify(ctx, nil)
}

// CheckIndex notes any damage in an object's own index. No read of its events finds that, since those use the node's copy.
func (ar *Archiver) CheckIndex(ctx context.Context, r catalog.Run) {
	ar.noteIfInIndex(ar.verifyIndex(ctx, r.Info))
}

func (ar *Archiver) noteIfInIndex(read error) {
	if failed, _ := errors.AsType[*run.Error](read); isInIndex(failed) {
		if r := (catalog.Run{Info: failed.Run, Archived: true}); ar.cfg.Catalog.Has(r) {
			ar.NoteUnread(r, failed)
		}
	}
}

// DamagedInIndex returns the committed runs whose objects are known to be damaged there, and not in a block.
func (ar *Archiver) DamagedInIndex() catalog.Runs {
	return slices.DeleteFunc(ar.unread.runs(), func(r catalog.Run) bool {
		a, _ := ar.Committed().Next(r.After)
		return a != r || !isInIndex(ar.unread.failure(r))
	})
}

// putBack uploads a committed run again, of which this node still has all the bytes. The object may be lost or
// damaged, or an earlier release may have put it where only one node can find it.
func (ar *Archiver) putBack(ctx context.Context, r catalog.Run) error {
	if !ar.set.MayShare(ar.state().GetErasure().GetDisks(), r) {
		return nil
	}
	return ar.Upload(ctx, r)
}

// replaceLost uploads this node's whole copy of a run whose object is lost, if that has other bytes and so another name: it may have been
// written again by a later release, or hold more trimmed events. It returns the change that swaps the two, or nil.
func (ar *Archiver) replaceLost(ctx context.Context, lost run.Info) *pb.ArchiveChange {
	r, _ := ar.set.Settled().Next(lost.After)
	if r.Archived || r.Extent != lost.Extent || r.Info == lost || !ar.set.MayShare(ar.state().GetErasure().GetDisks(), r) {
		return nil
	}
	bytes := ar.Bulk(ctx, lost)
	index, read := run.Open(lost, bytes)
	if read == nil {
		read = index.Verify(ctx, bytes)
	}
	if _, err := ar.ConfirmLoss(ctx, read); read == nil || err != nil || ar.Upload(ctx, r) != nil {
		return nil // the round reports the lost object
	}
	return &pb.ArchiveChange{Add: []*pb.ArchivedRun{{Name: r.Name()}}, Remove: []string{lost.Name()}}
}

// isSwappedFor reports whether a committed run has so taken the place of one of which this node has the index.
func (ar *Archiver) isSwappedFor(own catalog.Run, committed run.Info) bool {
	return own.Extent == committed.Extent && ar.unread.failure(own) != nil && ar.allowIfCurrent() == nil
}

// putBackEmpty puts back the committed runs that have failed to read, if they have no events. The index of such a run is all of it.
func (ar *Archiver) putBackEmpty(ctx context.Context, committed catalog.Runs) (err error) {
	for _, r := range ar.unread.runs() {
		a, _ := committed.Next(r.After)
		if own, _ := ar.set.Runs().Next(r.After); r.Events == 0 && a == r && own == r {
			err = cmp.Or(err, ar.putBack(ctx, r))
		}
	}
	return err
}

// IsDamage reports whether a read has failed for the bytes that an object holds.
func IsDamage(err error) bool {
	return errors.Is(err, run.ErrDamaged) || errors.Is(err, archive.ErrShort)
}

// ConfirmLoss takes the failure of a read of an object, and tells whether that is missing or else damaged. It fails unless the set's own
// archive has given a clear answer, and its listing agrees. An outage is not a loss.
func (ar *Archiver) ConfirmLoss(ctx context.Context, read error) (missing bool, _ error) {
	failed, ofRun := errors.AsType[*run.Error](read)
	absent := errors.Is(read, fs.ErrNotExist)
	if !ofRun || !absent && !IsDamage(read) {
		return false, read
	}
	names, err := ar.listOwn(ctx)
	if err != nil {
		return false, err
	}
	listed := slices.Contains(names, ar.ObjectName(failed.Run))
	if listed && absent {
		return false, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "this node cannot read that history now: %v", read)
	}
	return !listed, nil
}

// Unread returns the archived runs whose objects have failed to read.
func (ar *Archiver) Unread() catalog.Runs { return ar.unread.runs() }

// Failure returns why the object of an archived run has failed to read, or nil.
func (ar *Archiver) Failure(r catalog.Run) *run.Error { return ar.unread.failure(r) }
