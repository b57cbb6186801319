package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Erased returns the latest erasure that this node has seen end in the archive, at the place where that now is.
func (ar *Archiver) Erased() uint64 {
	if e := ar.erased.Load(); e != nil && e.claim == sets.CurrentPlace(ar.cfg.Places.Known()).GetClaim() {
		return e.index
	}
	return 0
}

type erasedAt struct{ index, claim uint64 }

type erasingAt struct {
	index   uint64
	percent uint32
}

// Erasing returns the erasure on which this node has last worked in the archive, and how much of the archive was then clean.
func (ar *Archiver) Erasing() (index uint64, percent uint32) {
	e := cmp.Or(ar.erasing.Load(), new(erasingAt))
	return e.index, e.percent
}

// NoteErasing works that out.
func (ar *Archiver) NoteErasing(index uint64) {
	var clean, all int64
	for _, a := range ar.Committed().Overlap(0, index) {
		if all += a.Bytes; ar.set.IsClean(index, a.Info) {
			clean += a.Bytes
		}
	}
	ar.erasing.Store(&erasingAt{index, uint32(100 * float64(clean) / float64(max(all, 1)))})
}

// CheckUnattached fails if no archive is attached, and the node's setting may have objects of the set that the ledger does not name.
// An earlier release leaves one if its first upload is cut short. Nothing then tells that place from a bare mount point, so
// an erasure has every node look.
func (ar *Archiver) CheckUnattached(ctx context.Context) error {
	at, err := ar.cfg.Places.current()
	if !ar.cfg.Places.Any() || at.ArchivePlace != nil || ar.hasEarlierObjects() {
		return nil
	} else if err != nil {
		return err
	}
	names, err := at.List(ctx)
	if slices.ContainsFunc(names, func(name string) bool { info, ours := ar.ParseObject(name); return ours && info.Events > 0 }) {
		return errNotAttached
	}
	return err
}

// EndErasure notes that an erasure has ended in object storage, if all of the set's objects are known to be clean.
// It leaves whole objects to the collector, since it cannot tell one that a later leader has committed.
// first returns a stream's first kept number, or 0 while trims are held back.
func (ar *Archiver) EndErasure(ctx context.Context, index uint64, first func(wire.ShardID) wire.Seq) error {
	defer ar.Pause()()
	if ar.cfg.Places.Known() == nil && !ar.hasEarlierObjects() { // see CheckUnattached
		ar.erased.Store(&erasedAt{index: index})
		return nil
	}
	at, err := ar.cfg.Places.current()
	if err != nil || ar.cfg.Places.moving() {
		return err
	}
	// Of a run with no kept event it is enough that the object is gone, since the archive may take no upload in its place.
	committed := ar.state().GetArchived()
	archived, needed := Counting(committed), ar.neededObjects(committed)
	clean := !slices.ContainsFunc(needed, func(name string) bool { info, _ := ar.ParseObject(name); return !ar.set.IsClean(index, info) })
	ar.NoteErasing(index)
	dirty := func(name string) bool {
		info, ours := ar.ParseObject(name)
		return ours && (!ar.set.IsClean(index, info) || ar.isOfLostHistory(info, index, archived))
	}
	var names []string
	if err = ar.checkUploadsGo(ctx, at); err == nil {
		err = at.AbortUploads(ctx, dirty)
	}
	if err == nil {
		names, err = at.List(ctx)
	}
	if err == nil {
		err = ar.checkOwn(at, names)
	}
	ar.collector.listedAt, ar.collector.listsAll = nil, true // so that it sees what was uploaded late
	ar.strays, ar.unopened = nil, nil
	for _, name := range names {
		info, ours := ar.ParseObject(name)
		a, covered := archived.Next(info.After)
		switch {
		case !ours || !dirty(name) || err != nil:
		case isIndexCopy(name) && covered && a.Info == info && !ar.isAllTrimmed(info): // it goes once its run is superseded
			clean = false
		case name != ar.ObjectName(info): // a needless copy of an index, a broken upload, or one that must fail now
			clean, err = false, ar.deleteObject(ctx, name, successors{}) // it may have ended since the listing
		case covered && (a.Info == info || ar.replaces(a.Info, info)):
			clean = false
		case (!covered || !a.Supersedes(info)) && ar.IsOfThisHistory(info):
			switch lacksKept, hasTrimmed, failed := ar.compareTrims(ctx, info, first); {
			case errors.Is(failed, errTrimsHeld):
				clean = false
			case failed != nil:
				clean, ar.strays, ar.unopened = false, append(ar.strays, info), append(ar.unopened, info)
			case !lacksKept || slices.Contains(ar.set.Runs(), catalog.Run{Info: info}):
				clean, ar.strays = false, append(ar.strays, info)
			case hasTrimmed: // or else it may stay
				err = ar.errGivenUp(ctx, name, needed)
			}
		default:
			err = ar.errGivenUp(ctx, name, needed)
		}
	}
	ar.unsound = slices.DeleteFunc(ar.unsound, func(info run.Info) bool { return !slices.Contains(ar.strays, info) })
	if !clean || err != nil {
		return err
	}
	// An object that the listing lacks can still come back, if whoever deleted it failed or died before syncing the folder.
	if err = at.Sync(); err == nil {
		err = ar.eraseVersions(ctx, at, index, needed, names, dirty)
	}
	if err == nil {
		err = ar.cfg.Places.CheckNoOtherFolder(ctx)
	}
	if err == nil { // a move that this node has yet to hear of may have taken an object away during the listing
		err = ar.checkUploadsGo(ctx, at)
	}
	if err == nil {
		ar.erased.Store(&erasedAt{index, at.GetClaim()})
	}
	return err
}

var errTrimsHeld = errors.New("trims are held back")

// compareTrims reads the index of an object that the ledger does not name. One that lacks kept events was written after
// a trim that the log has lost, and must never take the place of a run.
func (ar *Archiver) compareTrims(ctx context.Context, info run.Info, first func(wire.ShardID) wire.Seq) (lacksKept, hasTrimmed bool, _ error) {
	index, err := run.Open(info, ar.Bulk(ctx, info))
	if err != nil {
		return false, false, err
	}
	spans := index.Seek(nil, 0, 0)
	defer spans.Close()
	for spans.Next() && ctx.Err() == nil {
		switch span, kept := spans.Span(), first(spans.Span().Shard); {
		case kept == 0:
			return false, false, errTrimsHeld
		case !span.Trimmed:
			hasTrimmed = hasTrimmed || span.First < kept
		case !span.Gap:
			lacksKept = lacksKept || max(span.First, kept) < span.End
		}
	}
	return lacksKept, hasTrimmed, cmp.Or(spans.Err(), ctx.Err())
}

// errGivenUp says what to do with a lost history's object. It may go only if every needed object that it overlaps reads back.
func (ar *Archiver) errGivenUp(ctx context.Context, name string, needed []string) error {
	if lost := ar.unsoundBeside(ctx, needed, []string{name}); len(lost) > 0 {
		return fmt.Errorf("%s is missing or does not read back, and its events may be in %s: run `driftproof set accept-loss`, which saves those", lost[0], name)
	}
	return fmt.Errorf("the archive holds %s, which is of a history that was given up: delete it", name)
}

// isOfLostHistory reports whether an object that begins after an erasure is none of this history's. Its indexes then say nothing.
func (ar *Archiver) isOfLostHistory(info run.Info, index uint64, archived catalog.Runs) bool {
	a, covered := archived.Next(info.After)
	if info.After < index || info.Events == 0 || covered && (a.Info == info || ar.replaces(a.Info, info)) {
		return false
	}
	return !ar.IsOfThisHistory(info)
}

// ParseObject returns the run that an object of this set holds, or was meant to.
func (ar *Archiver) ParseObject(name string) (_ run.Info, ours bool) {
	file, prefixed := strings.CutPrefix(name, ar.objectPrefix())
	stem, _, _ := strings.Cut(file, ".")
	info, isRun := run.ParseName(stem)
	return info, prefixed && isRun
}

// IsOfThisHistory reports whether a run joins some of this node's, or lies inside one.
func (ar *Archiver) IsOfThisHistory(info run.Info) bool {
	parts := ar.set.Settled().Overlap(info.After, info.Through)
	return len(parts) > 0 && (parts.Joined(info.Level) == info.Extent || parts[0].Covers(info.Extent) && parts[0].Level > info.Level)
}

// nextStray returns the name of a run that a former leader uploaded and never committed, once it is fit to commit.
// That is the safe way to be rid of it: it is then rewritten, superseded and collected like any other.
func (ar *Archiver) nextStray(ctx context.Context, committed []string) (string, error) {
	for len(ar.strays) > 0 {
		info := ar.strays[0]
		if ar.strays = ar.strays[1:]; !slices.Contains(committed, info.Name()) {
			if err := ar.checkStays(ctx, info, func() error { return ar.Verify(ctx, info) }); err != nil {
				if errors.Is(err, errUnsound) && !slices.Contains(ar.unsound, info) {
					ar.unsound = append(ar.unsound, info)
				}
				return "", fmt.Errorf("an erasure waits for %s, which was never committed: %w", ar.ObjectName(info), err)
			} else if !slices.Contains(ar.unopened, info) {
				return info.Name(), nil
			}
		}
	}
	return "", nil
}

// UnsoundStrays returns such runs that do not read back. A local run that supersedes one is uploaded at any age, so that the collector deletes it.
func (ar *Archiver) UnsoundStrays() []run.Info {
	defer ar.Pause()()
	return slices.Clone(ar.unsound)
}
