package archiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

// No block of an object can be found or checked without its index. So before a node does without an index, the archive gets a second
// copy of it, as an object of its own. That has its run's stem, so erasures and the collector judge it as they do the run's object.
// It has the hashes of subjects, so it is uploaded as a locator is. See journal/index-cache.md.

// IndexCopyExt follows the run's name in that of the copy.
const IndexCopyExt = ".index-copy"

// ErrNoIndexCopy says that the copy of an index is missing or damaged, as an outage does not.
var ErrNoIndexCopy = errors.New("the archive has no sound copy of its index")

func (ar *Archiver) indexCopyName(info run.Info) string {
	return ar.objectPrefix() + info.Name() + IndexCopyExt
}

func isIndexCopy(name string) bool { return strings.HasSuffix(name, IndexCopyExt) && isOfARun(name) }

// checkedCopy reads all of a copy afresh, and checks every checksum. A failure is no *run.Error, since the run's object is not to blame.
func checkedCopy(ctx context.Context, info run.Info, open func(_ context.Context, size int64) io.ReaderAt) (*run.Reader, error) {
	index, err := run.OpenCopy(info, open(ctx, math.MaxInt64), func(size int64) io.ReaderAt {
		return archive.Bulk(ctx, size, func(ctx context.Context) io.ReaderAt { return open(ctx, size) })
	})
	if err == nil {
		err = index.Verify(ctx, nil)
	}
	if errors.Is(err, fs.ErrNotExist) || IsDamage(err) {
		return nil, fmt.Errorf("run %s: %w: %v", info.Name(), ErrNoIndexCopy, err) //nolint:errorlint // see above
	} else if failed, ok := errors.AsType[*run.Error](err); ok {
		return nil, failed.Err
	}
	return index, err
}

func (ar *Archiver) indexCopy(ctx context.Context, info run.Info) (*run.Reader, error) {
	return checkedCopy(ctx, info, func(ctx context.Context, size int64) io.ReaderAt {
		return object{ar.cfg.Places, ctx, ar.indexCopyName(info), size, oneStream}
	})
}

func (p place) indexCopy(ctx context.Context, name string, info run.Info) (*run.Reader, error) {
	return checkedCopy(ctx, info, func(ctx context.Context, size int64) io.ReaderAt { return p.Reader(ctx, name, size, oneStream) })
}

// ownIndex reads all of the index in a run's object afresh, and checks every checksum.
func (ar *Archiver) ownIndex(ctx context.Context, info run.Info) (*run.Reader, error) {
	index, err := run.OpenObject(info, ar.Bulk(ctx, info))
	if err != nil {
		return nil, err
	}
	return index, index.Verify(ctx, nil)
}

// KeepIndexTwice fails unless both of the archive's copies of an index have just read back sound, and the second is listed and synced.
// It writes that one if it is missing or damaged. If the object's own fails, the run becomes a suspect.
func (ar *Archiver) KeepIndexTwice(ctx context.Context, info run.Info) error {
	name, upload := ar.indexCopyName(info), ar.uploader(ctx, []run.Info{info})
	own, err := ar.ownIndex(ctx, info)
	if failed, ok := errors.AsType[*run.Error](err); ok && ctx.Err() == nil {
		ar.set.Suspect(failed)
	}
	if err != nil {
		return err
	} else if _, err = ar.indexCopy(ctx, info); errors.Is(err, ErrNoIndexCopy) {
		if err = upload(name, own.CopyOfIndex()); err == nil {
			_, err = ar.indexCopy(ctx, info)
		}
	}
	if err != nil {
		return err
	}
	return ar.checkListedAndSynced(ctx, name)
}

// CheckIndexCopy has the second copy of an index checked and mended, if this node relies on it. An erasure of the run puts that off.
func (ar *Archiver) CheckIndexCopy(ctx context.Context, r catalog.Run) error {
	if ar.cfg.Catalog.HasIndex(r) || !ar.MayIndex(r.Info) {
		return nil
	} else if _, err := ar.indexCopy(ctx, r.Info); !errors.Is(err, ErrNoIndexCopy) {
		return err
	}
	return ar.KeepIndexTwice(ctx, r.Info)
}

// WithIndexCopy returns those of some runs of which the archive lists a copy of the index.
func (ar *Archiver) WithIndexCopy(ctx context.Context, runs catalog.Runs) (catalog.Runs, error) {
	if len(runs) == 0 {
		return nil, nil
	}
	var names []string
	places, err := ar.cfg.Places.holding()
	for i, at := range places {
		left := i < len(places)-1
		listed, err := ar.listBeside(ctx, at, left, runs)
		if err != nil && !left { // the archive may be moving because its old address fails
			return nil, err
		} else if err == nil {
			names = append(names, listed...)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Clone(runs), func(r catalog.Run) bool {
		_, listed := slices.BinarySearch(names, ar.indexCopyName(r.Info))
		return !listed
	}), err
}

// A page of a listing takes a store a tenth of a second, and a year has over a hundred. So stretches of so many runs are listed side by side.
const runsInAListing, listingsAtOnce = 2000, 32

// listBeside returns a listing that has the objects of some runs.
func (ar *Archiver) listBeside(ctx context.Context, at place, left bool, runs catalog.Runs) ([]string, error) {
	size := runsInAListing
	if at.IsFolder() || at.ArchivePlace == nil { // each listing is whole
		size = len(runs)
	}
	stretches := slices.Collect(slices.Chunk(runs, size))
	listed := make([][]string, len(stretches))
	listings, ctx := errgroup.WithContext(ctx)
	listings.SetLimit(listingsAtOnce)
	for i, runs := range stretches {
		listings.Go(func() (err error) {
			listed[i], err = ar.listPlace(ctx, at, left, ar.namesOf(runs[0].After, runs[len(runs)-1].Through))
			return err
		})
	}
	err := listings.Wait()
	return slices.Concat(listed...), err
}

// HasIndexCopy reports whether the archive has any copy of an index, sound or not.
func (ar *Archiver) HasIndexCopy(ctx context.Context, info run.Info) bool {
	_, err := object{ar.cfg.Places, ctx, ar.indexCopyName(info), math.MaxInt64, oneStream}.ReadAt(make([]byte, 1), 0)
	return err == nil
}

// RestoreIndex fills the empty file of a run from the second copy of its index. Reads then do without the object's own,
// and the node mends that as it does for any run whose index it has.
func (ar *Archiver) RestoreIndex(ctx context.Context, r catalog.Run) error {
	select {
	case ar.restoring <- struct{}{}:
	default:
		if err := turns.Aside(ctx, func() error { return ar.awaitRestoring(ctx) }); err != nil {
			return err
		}
		return ar.RestoreIndex(ctx, r)
	}
	defer func() { <-ar.restoring }()
	if ar.cfg.Catalog.HasIndex(r) {
		return nil
	}
	index, err := ar.indexCopy(ctx, r.Info)
	if err != nil {
		return err
	} else if !ar.set.HasRoom(index.IndexBytes().Size()) {
		return errors.New("the disk has no room for an index")
	}
	defer ar.restored.Add(1)
	return ar.cfg.Catalog.Refill(ctx, r, index.IndexBytes())
}

func (ar *Archiver) awaitRestoring(ctx context.Context) error {
	select {
	case ar.restoring <- struct{}{}:
		<-ar.restoring
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Restored counts the files that RestoreIndex may have filled.
func (ar *Archiver) Restored() uint64 { return ar.restored.Load() }

// RestoreIfDamaged calls RestoreIndex if the node has no index of a run, and the object's is damaged. It is no failure if there is no copy.
func (ar *Archiver) RestoreIfDamaged(ctx context.Context, r catalog.Run) error {
	if ar.cfg.Catalog.HasIndex(r) {
		return nil
	} else if _, err := ar.ownIndex(ctx, r.Info); !IsDamage(err) {
		return nil // the caller's own read meets any other failure
	} else if err := ar.RestoreIndex(ctx, r); !errors.Is(err, ErrNoIndexCopy) {
		return err
	}
	return nil
}

// AroundDamage returns the bytes of a run's object, with the second copy in the place of an index that is damaged.
func (ar *Archiver) AroundDamage(ctx context.Context, info run.Info) (io.ReaderAt, error) {
	bytes := ar.Object(ctx, info, scan)
	if _, err := ar.ownIndex(ctx, info); !IsDamage(err) {
		return bytes, nil // the caller's own read meets any other failure
	} else if index, err := ar.indexCopy(ctx, info); err == nil {
		return index.After(bytes), nil
	} else if !errors.Is(err, ErrNoIndexCopy) {
		return nil, err
	}
	return bytes, nil
}

// moveIndexCopy sees to it that the new place has a sound copy, if the old one has. A node makes any other again from its object.
func (p *Places) moveIndexCopy(ctx context.Context, from, to place, name string, info run.Info) error {
	_, err := to.indexCopy(ctx, name, info)
	if errors.Is(err, ErrNoIndexCopy) {
		var index *run.Reader
		if index, err = from.indexCopy(ctx, name, info); errors.Is(err, ErrNoIndexCopy) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%w: %w. If that lasts, delete it there", errUnmovable, err)
		}
		// The bytes are read again once the upload shows, as an object's are.
		if err = p.send(ctx, to, name, from.Reader(ctx, name, index.CopyOfIndex().Size(), oneStream)); err == nil {
			_, err = to.indexCopy(ctx, name, info)
		}
	}
	if err != nil {
		return err
	}
	return p.checkArrived(ctx, to, name)
}
