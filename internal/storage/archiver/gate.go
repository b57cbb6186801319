package archiver

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// This file is the only one that deletes objects from the archive, which the linter enforces. It follows the rules of the
// set's own gate: each function names the committed fact that allows it. See journal/deletion-gate.md.

func (ar *Archiver) allowIfCurrent() error {
	return ar.set.Allow(func(*pb.SetState) bool { return true })
}

// deleteObject deletes an object from every place, unless it is that of a committed run that no other supersedes.
// The caller has found that it is superseded, or that it is left over from a broken upload. A probe holds nothing.
// The copy of an index stays for as long as its run counts and has a kept event.
func (ar *Archiver) deleteObject(ctx context.Context, name string, checked successors) error {
	info, ours := ar.ParseObject(name)
	needless := func(state *pb.SetState) bool {
		a, covered := ar.ledger.of(state).counting.Next(info.After)
		if isIndexCopy(name) && covered && a.Info == info {
			return ours && ar.isAllTrimmed(info)
		}
		return ours && (isProbe(info) || name != ar.ObjectName(info) || covered && a.Supersedes(info))
	}
	return ar.deleteIf(ctx, name, func() error {
		if err := ar.checkSuccessor(ctx, name, checked); err != nil {
			return fmt.Errorf("%s may have the last copy of some events: %w", name, err)
		}
		return ar.set.Allow(needless)
	})
}

// successors has the outcome of CheckHolds for the committed runs that one pass has looked at.
type successors map[run.Info]error

// checkSuccessor fails unless the kept events of an object are safe elsewhere. A commit shows only that they were once.
// Even an unfinished upload may be the last copy, if a power cut has undone its rename. A pass reads each successor through once,
// but looks for it again before each deletion. See journal/bugs/collector-trusts-an-earlier-look-at-the-successor.md.
func (ar *Archiver) checkSuccessor(ctx context.Context, name string, checked successors) error {
	info, _ := ar.ParseObject(name)
	a, covered := ar.Committed().Next(info.After)
	if !covered || a.Events == 0 || isProbe(info) || name != ar.ObjectName(info) && (info.Events == 0 || ar.holdsLocally(info)) {
		return nil
	}
	// An object with no events holds nothing. But if the successor is lost, its name may be all that shows the objects before it to be of this history.
	if info.Events > 0 {
		if _, seen := checked[a.Info]; !seen {
			checked[a.Info] = ar.checkReplaces(ctx, a.Info)
		}
		if err := checked[a.Info]; err != nil {
			return err
		}
	} else if err := ar.Find(ctx, a.Info); err != nil {
		return unsound(err)
	}
	_, err := ar.placeThatLists(ctx, ar.ObjectName(a.Info))
	return err
}

// deleteTrimmed deletes the object of a committed run, if this node has a sealed run with no events in its place. It wrote that
// one for committed trims, and any other node can do so from its index alone.
func (ar *Archiver) deleteTrimmed(ctx context.Context, info run.Info) error {
	return ar.deleteIf(ctx, ar.ObjectName(info), func() error {
		return ar.set.Allow(func(*pb.SetState) bool { return ar.isAllTrimmed(info) })
	})
}

func (ar *Archiver) isAllTrimmed(info run.Info) bool {
	r, ok := ar.set.Settled().Next(info.After)
	return ok && r.Events == 0 && ar.replaces(r.Info, info)
}

func (ar *Archiver) deleteIf(ctx context.Context, name string, allow func() error) error {
	places, err := ar.cfg.Places.holding()
	for _, at := range places {
		if err == nil {
			err = allow()
		}
		if err == nil {
			err = at.Delete(ctx, name)
		}
	}
	return err
}

// deleteLocator deletes an object that holds no event. An old address that keeps it is left to the move.
func (ar *Archiver) deleteLocator(ctx context.Context, name string) error {
	at, err := ar.cfg.Places.current()
	if err = cmp.Or(err, ar.allowIfCurrent()); err != nil {
		return err
	} else if !isOfALocator(name) {
		return fmt.Errorf("%s is no locator", name)
	}
	return at.Delete(ctx, name)
}

// deleteOldVersions deletes, for an erasure, what a versioned bucket keeps of objects that were deleted or replaced.
func (ar *Archiver) deleteOldVersions(ctx context.Context, at place, index uint64, match func(name string) bool) error {
	if err := ar.set.AllowErasure(index); err != nil {
		return err
	}
	return at.DeleteVersions(ctx, match)
}

// The rest act on a place that the log says the archive has left. That stays true for good.

// close keeps further uploads out.
func (p place) close(ctx context.Context) error { return p.Delete(ctx, openName(p.ArchivePlace)) }

// deleteMoved deletes an unfinished upload, or an object of which the caller has just read a sound copy in another folder.
func (p place) deleteMoved(ctx context.Context, name string) error { return p.Delete(ctx, name) }

// deleteLeftVersions deletes what a versioned bucket keeps of those, unless a missing object's events may be in it.
func (p place) deleteLeftVersions(ctx context.Context, missing []string) error {
	return sparingMissing(missing, isOfTheSets, func(match func(string) bool) error { return p.DeleteVersions(ctx, match) })
}

// deleteMarkers deletes the markers of earlier releases. They hold nothing, so a failure does not matter.
func (p place) deleteMarkers(ctx context.Context) {
	names, _ := p.List(ctx)
	for _, name := range names {
		if strings.HasPrefix(setPrefix.ReplaceAllString(name, ""), "marker") {
			_ = p.Delete(ctx, name)
		}
	}
}

// deleteClaim does the same for the claim of a place that is emptied, or that was never sent to the log.
func (p place) deleteClaim(ctx context.Context) {
	if p.close(ctx) == nil {
		_ = p.Delete(ctx, claimName(p.ArchivePlace))
	}
}
