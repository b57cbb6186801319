package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A move begins with the commit of the new place. From then on uploads go there, and reads look in both. The leader closes the old
// place, and takes its objects over one by one, whatever set and history they are of: so the move decides nothing about which are needed.
// Each place is a folder of its own even at the same address. So no step can delete the copy that it has just checked, though two
// addresses lead to one bucket, or one bucket's deletions are replicated to the other. See journal/archive-address.md.

var setPrefix = regexp.MustCompile(`^set[0-9]+-`)

// parseAnyObject returns the run that an object of any set holds, or was meant to. whole is false for an unfinished upload.
func parseAnyObject(name string) (info run.Info, whole, isRun bool) {
	stem, rest, _ := strings.Cut(setPrefix.ReplaceAllString(name, ""), ".")
	info, isRun = run.ParseName(stem)
	return info, rest == "run", isRun
}

func isOfARun(name string) bool {
	_, _, isRun := parseAnyObject(name)
	return isRun
}

// Empty moves all objects from a place that the log says the archive has left to the one that it says is current. It tells
// how many are left as it goes. After a failure, the next call goes on where this one stopped. Calls may overlap.
// committed gives the CommittedObjects of all sets.
func (p *Places) Empty(ctx context.Context, left, current *pb.ArchivePlace, committed func() []string, remain func(objects int)) error {
	if left.GetFolder() == current.GetFolder() { // a history that was given up has chosen one of them
		if sets.LeadsTo(left.GetAddress(), current) {
			return nil
		}
		return fmt.Errorf("%q may be the same place as %q: run `driftproof archive move` with a third address, which takes the objects of both", left.GetAddress(), current.GetAddress())
	}
	from, err := p.open(left)
	if err != nil {
		return err
	}
	to, err := p.open(current)
	if err != nil {
		return err
	} else if err := to.findOpen(ctx); err != nil {
		return err
	}
	// A listing may miss an upload that is renamed meanwhile, so two in a row must be empty.
	for empty := 0; empty < 2; {
		objects, closed, err := p.emptyOnce(ctx, from, to, remain)
		if err != nil {
			return err
		} else if empty++; objects > 0 || !closed {
			empty = 0
		}
	}
	missing, err := p.moveUnlisted(ctx, from, to, committed())
	if err != nil {
		return err
	} else if err := from.Sync(); err != nil {
		return err
	} else if err := from.deleteLeftVersions(ctx, missing); err != nil {
		return err
	}
	return from.Find(ctx, claimName(left)) // those requests, too, must have reached this place
}

// moveUnlisted asks by name for the committed objects that have not arrived, since a listing may leave some out. It returns those that the old place lacks too.
func (p *Places) moveUnlisted(ctx context.Context, from, to place, committed []string) (missing []string, _ error) {
	arrived, err := to.List(ctx)
	wanted := committed
	if !from.IsFolder() { // whose answer by name is that of its listing
		wanted = slices.Clone(committed)
		for _, name := range committed {
			wanted = append(wanted, indexCopyOf(name))
		}
	}
	for _, name := range lacking(wanted, arrived) {
		if err != nil {
			break
		} else if err = from.Find(ctx, name); errors.Is(err, fs.ErrNotExist) {
			missing, err = append(missing, name), nil
		} else if err == nil {
			err = p.moveObject(ctx, from, to, name)
		}
	}
	return slices.DeleteFunc(missing, isIndexCopy), err // not every run has one
}

// emptyOnce deals with what one listing shows. An upload shows in a place before it looks whether that is open. So either it is
// refused, or a listing of the closed place has it.
func (p *Places) emptyOnce(ctx context.Context, from, to place, remain func(int)) (objects int, closed bool, _ error) {
	names, err := from.List(ctx)
	if err == nil {
		err = from.checkClaimed(names)
	}
	if err != nil {
		return 0, false, err
	} else if from.checkOpen(names) == nil {
		if err := from.close(ctx); err != nil {
			return 0, false, p.copyAll(ctx, from, to, names, err)
		}
		return 0, false, clock.Sleep(ctx, p.cfg.Clock, firstRelistPause) // a store may go on listing it
	} else if err := from.AbortUploads(ctx, isOfTheSets); err != nil {
		return 0, false, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !isOfTheSets(name) }) // a locator is only deleted: its set has copied it, or makes another
	var failure error
	for i, name := range names {
		remain(len(names) - i)
		if err := p.moveObject(ctx, from, to, name); err != nil {
			if failure = cmp.Or(failure, err); !from.mayGoOn(ctx, err) {
				return 0, false, err
			}
		}
	}
	if remain(0); failure == nil && len(names) > 0 {
		failure = clock.Sleep(ctx, p.cfg.Clock, firstRelistPause)
	}
	return len(names), true, failure
}

// copyAll saves the objects of a place that cannot be closed, as on a failing disk that has turned read-only. It always fails.
func (p *Places) copyAll(ctx context.Context, from, to place, names []string, unclosed error) (failure error) {
	for _, name := range names {
		info, whole, _ := parseAnyObject(name)
		if p.wasCopied(to, name) || !whole || !isOfARun(name) || isProbe(info) {
			continue
		} else if err := p.copyObject(ctx, from, to, name, info); err == nil {
			p.copied.Store(copyKey(to, name), nil)
		} else if failure = cmp.Or(failure, err); !from.mayGoOn(ctx, err) {
			break
		}
	}
	return cmp.Or(failure, fmt.Errorf("its objects have been copied, but cannot be deleted there (%w). If that lasts, run `driftproof archive forget`", unclosed))
}

func copyKey(to place, name string) string { return fmt.Sprint(to.GetClaim(), name) }

// wasCopied reports whether copyAll is done with an object. The copy may since have been rewritten under another name.
func (p *Places) wasCopied(to place, name string) bool {
	_, done := p.copied.Load(copyKey(to, name))
	return done
}

// mayGoOn reports whether a failure may be that of one object, which must hold up no other.
func (p place) mayGoOn(ctx context.Context, failure error) bool {
	return errors.Is(failure, errUnmovable) && p.Find(ctx, claimName(p.ArchivePlace)) == nil
}

// errUnmovable marks a failure of the old place that may be that of one object alone.
var errUnmovable = errors.New("the object cannot be moved")

func (p *Places) moveObject(ctx context.Context, from, to place, name string) error {
	if info, whole, _ := parseAnyObject(name); whole && !isProbe(info) {
		if err := p.copyObject(ctx, from, to, name, info); err != nil {
			return err
		}
	} else if isIndexCopy(name) {
		if err := p.moveIndexCopy(ctx, from, to, name, info); err != nil {
			return err
		}
	}
	if err := from.deleteMoved(ctx, name); err != nil {
		return fmt.Errorf("%w: %w", errUnmovable, err)
	}
	return nil
}

// copyObject sees to it that the new place has a sound copy of an object. It never writes over one, nor sends damaged bytes.
func (p *Places) copyObject(ctx context.Context, from, to place, name string, info run.Info) error {
	err := to.verify(ctx, name, info)
	if errors.Is(err, fs.ErrNotExist) || IsDamage(err) {
		source := from.Reader(ctx, name, info.Bytes, true)
		if err = from.verify(ctx, name, info); IsDamage(err) {
			if index := from.indexThatMends(ctx, to, name, info); index != nil {
				source, err = io.NewSectionReader(index.After(source), 0, info.Bytes), nil
			}
		}
		if IsDamage(err) {
			return fmt.Errorf("%w: %w. Put a sound copy there, or else leave it there and run `driftproof set accept-loss`, which saves its sound events. "+
				"Delete it only if it outlasts that, and the status names no other problem", errUnmovable, err)
		} else if err != nil {
			return fmt.Errorf("%w: %w. If that lasts, put a copy there, even one with zeros for the bytes that cannot be read", errUnmovable, err)
		}
		from.Forget() // the bytes are read once the upload shows, so it fails if another move and an erasure have ended meanwhile
		if err = p.send(ctx, to, name, source); err == nil {
			err = to.verify(ctx, name, info)
		}
	}
	if err != nil {
		return err
	}
	return p.checkArrived(ctx, to, name)
}

// indexThatMends returns the second copy of a damaged object's index, if all the blocks are sound. That copy may have moved already.
func (p place) indexThatMends(ctx context.Context, to place, name string, info run.Info) *run.Reader {
	for _, at := range []place{to, p} {
		if index, err := at.indexCopy(ctx, indexCopyOf(name), info); err == nil && index.Verify(ctx, p.bulk(ctx, name, info)) == nil {
			return index
		}
	}
	return nil
}

func indexCopyOf(object string) string {
	return strings.TrimSuffix(object, path.Ext(object)) + IndexCopyExt
}

// checkArrived fails unless an open place lists an object, and has synced it.
func (p *Places) checkArrived(ctx context.Context, to place, name string) error {
	names, err := to.listWith(ctx, p.cfg.Clock, name)
	if err != nil {
		return err
	} else if err := to.checkOpen(names); err != nil {
		return err
	}
	return to.Sync() // whoever put it there may have died before that
}

func (p *Places) send(ctx context.Context, to place, name string, data *io.SectionReader) error {
	return to.put(ctx, p.cfg.Clock, name, data, openName(to.ArchivePlace), to.checkOpen)
}

func (p place) bulk(ctx context.Context, name string, info run.Info) io.ReaderAt {
	return archive.Bulk(ctx, info.Bytes, func(ctx context.Context) io.ReaderAt { return p.Reader(ctx, name, info.Bytes, oneStream) })
}

// verify reads all of an object afresh, and checks every checksum.
func (p place) verify(ctx context.Context, name string, info run.Info) error {
	object := p.bulk(ctx, name, info)
	stored, err := run.Open(info, object)
	if err != nil {
		return err
	}
	return stored.Verify(ctx, object)
}

// Tidy deletes what is left of the cluster in places that the log says are emptied. Nothing depends on that.
func (p *Places) Tidy(ctx context.Context, emptied []*pb.ArchivePlace, current *pb.ArchivePlace) {
	for _, at := range emptied {
		if there, err := p.open(at); err == nil && at.GetFolder() != current.GetFolder() {
			there.deleteMarkers(ctx)
			for _, copied := range slices.Concat(p.Known().GetPlaces(), emptied) { // a copy has its original's claim too
				if copied == at || copied.GetFolder() == at.GetFolder() && copied.GetEmptied() {
					place{copied, there.Archive}.deleteClaim(ctx)
				}
			}
			there.RemoveFolder()
		}
	}
}
