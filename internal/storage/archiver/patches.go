package archiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// An erasure has the store make a run's successor from the run's own object. That is then committed, adopted and collected like any
// upload. One that a leader leaves uncommitted is a stray. See models/patch.pml and journal/erasing-by-patches.md.

const (
	// So many objects may be in the archive beside their patches, whatever their size.
	patchesOfAnySize = 16
	// For so long after a store has made an object, its checksum of that counts as reading it back.
	checksumLasts = 10 * time.Minute
)

// patch is an object that this node has had made.
type patch struct {
	old, made run.Info
	checksum  uint32
	// at is when the store made it, or zero if it was there already. Its checksum then says nothing of how it is now.
	at clock.Instant
}

// patches are those whose old runs the ledger still names.
type patches struct {
	mu   sync.Mutex
	list []patch
}

func (ps *patches) all() []patch {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return slices.Clone(ps.list)
}

func (ps *patches) add(p patch) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.list = append(ps.list, p)
}

func (ps *patches) forget(p patch) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.list = slices.DeleteFunc(ps.list, func(other patch) bool { return other == p })
}

// IsPatched reports whether a run's patch is on its way to take the run's place.
func (ar *Archiver) IsPatched(old run.Info) bool {
	ar.patches.mu.Lock()
	defer ar.patches.mu.Unlock()
	return slices.ContainsFunc(ar.patches.list, func(p patch) bool { return p.old == old })
}

// TakesPatches is false while the node does not lead, or has enough of them on their way, and those have so many bytes.
// Each waits for its old object's grace, so a count alone would hold small ones to sixteen a minute.
func (ar *Archiver) TakesPatches(bytes int64) bool {
	pending := ar.patches.all()
	for _, p := range pending {
		bytes -= p.made.Bytes
	}
	return ar.Leads() && (len(pending) < patchesOfAnySize || bytes > 0)
}

// MayPatch reports whether a run counts in the ledger, and its object lies where uploads go.
func (ar *Archiver) MayPatch(old run.Info) bool {
	a, _ := ar.Committed().Next(old.After)
	return a.Info == old && ar.cfg.Places.Known() != nil && !ar.cfg.Places.moving()
}

// PutPatch stores a checked patch, which is clean for an erasure. The next round commits it.
func (ar *Archiver) PutPatch(ctx context.Context, erasure uint64, old run.Info, made *run.Patch) error {
	to, err := ar.cfg.Places.current()
	if err != nil {
		return err
	} else if err := errors.Join(ar.checkUploadsGo(ctx, to), ar.checkShared(ctx)); err != nil {
		return err
	}
	p := patch{old: old, made: made.Info, checksum: made.Checksum}
	if ar.Find(ctx, p.made) != nil {
		bytes := ar.guardUpload(ctx, made.Over(ar.Object(ctx, old, oneStream)), func(erased uint64) bool { return erased <= erasure })
		began := ar.cfg.Clock.Boot()
		if err := to.PutLike(ctx, ar.ObjectName(p.made), io.NewSectionReader(bytes, 0, made.Bytes), archive.Original{Name: ar.ObjectName(old), Has: made.Unchanged},
			openName(to.ArchivePlace), to.checkListed(ctx, ar.cfg.Clock, to.checkOpen)); err == nil {
			p.at = began
		} else if !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	if err := ar.checkStays(ctx, p.made, func() error { return ar.verifyPatch(ctx, p) }); err != nil {
		return fmt.Errorf("the patch of %s: %w", old.Name(), err)
	}
	ar.patches.add(p)
	return nil
}

// checkStays is checkHoldsBy for an object that may be a patch, before it is committed. Another leader's upload of that name may be
// spoiled, and a store may let it replace this one. Those that have begun are aborted first, and a later one finds the object and stops.
func (ar *Archiver) checkStays(ctx context.Context, info run.Info, verify func() error) error {
	return ar.checkHoldsBy(ctx, info, func() error {
		at, err := ar.cfg.Places.current()
		if err == nil {
			err = at.AbortUploadsOf(ctx, ar.ObjectName(info))
		}
		if err != nil {
			return err
		}
		return verify()
	})
}

// verifyPatch is Verify, unless the store's checksum of the whole is the one that follows from the index.
func (ar *Archiver) verifyPatch(ctx context.Context, p patch) error {
	at, err := ar.cfg.Places.current()
	if err == nil && p.at != 0 && ar.cfg.Clock.Boot().Sub(p.at).Abs() < checksumLasts && !ar.cfg.Places.moving() &&
		ar.unread.failure(catalog.Run{Info: p.made, Archived: true}) == nil {
		if sum, known := at.Checksum(ctx, ar.ObjectName(p.made)); known && sum == p.checksum {
			return nil
		}
	}
	return ar.Verify(ctx, p.made)
}

// checkReplaces is CheckHolds for an object that is to take the place of older objects, and of nothing on a disk.
func (ar *Archiver) checkReplaces(ctx context.Context, info run.Info) error {
	for _, p := range ar.patches.all() {
		if p.made == info {
			err := ar.checkHoldsBy(ctx, info, func() error { return ar.verifyPatch(ctx, p) })
			if errors.Is(err, errUnsound) {
				ar.patches.forget(p)
			}
			return err
		}
	}
	return ar.CheckHolds(ctx, info)
}

// patchesToCommit follows a round's adoptions. It forgets each patch that has ended or gone wrong, so that the erasure looks at its run again.
func (ar *Archiver) patchesToCommit(ctx context.Context, ledger ledgerRuns, lead bool) (add []*pb.ArchivedRun) {
	for _, p := range ar.patches.all() {
		counts, _ := ledger.counting.Next(p.old.After)
		own, _ := ar.set.Runs().Next(p.old.After)
		if lead && counts.Info == p.old && ar.Find(ctx, p.made) == nil {
			add = append(add, &pb.ArchivedRun{Name: p.made.Name()})
		} else if !lead || counts.Info != p.made || own.Info != p.made || !slices.Contains(ledger.superseded, p.old.Name()) {
			ar.patches.forget(p)
		}
	}
	return add
}
