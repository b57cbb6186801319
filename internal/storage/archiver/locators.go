package archiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/locator"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Locators are derived from the runs, so no commit names them, and none is needed to delete one. But they have the hashes of
// subjects. So they are uploaded as runs are, where an erasure can reach them. See models/locator.pml.

const locatorPrefix = "index-"

func isOfALocator(name string) bool { return strings.HasPrefix(name, locatorPrefix) }

// isOfTheSets reports whether an object holds anything of any set's events.
func isOfTheSets(name string) bool { return isOfARun(name) || isOfALocator(name) }

// Locators is the part of the archive that has the set's locators. It implements locator.Store.
type Locators struct{ *Archiver }

func (s Locators) prefix() string { return fmt.Sprintf("%sset%d-", locatorPrefix, s.cfg.ID) }

// own returns the names of the set's locators in a listing, without their prefix.
func (s Locators) own(listing []string) (names []string) {
	for _, name := range listing {
		if rest, ours := strings.CutPrefix(name, s.prefix()); ours {
			names = append(names, rest)
		}
	}
	return names
}

// listAt fails unless the listing is of the cluster's own place.
func (s Locators) listAt(ctx context.Context, at place) ([]string, error) {
	if at.ArchivePlace == nil {
		return nil, errNotAttached
	}
	names, err := at.listIn(ctx, archive.Around(s.prefix()))
	if err != nil {
		return nil, err
	}
	return names, at.checkClaimed(names)
}

// List goes on without an old address that fails, since the archive may be moving for that reason.
func (s Locators) List(ctx context.Context) (names, left []string, _ error) {
	places, err := s.cfg.Places.holding()
	ctx = s.cfg.Places.withoutSilent(ctx)
	for i, at := range places {
		isLeft := i < len(places)-1
		if listing, err := s.listAt(ctx, at); isLeft {
			left = append(left, s.own(listing)...)
		} else if names = s.own(listing); err != nil {
			return nil, nil, err
		}
	}
	return names, slices.DeleteFunc(left, func(name string) bool { return slices.Contains(names, name) }), err
}

// Open implements locator.Store.
func (s Locators) Open(ctx context.Context, name string) io.ReaderAt {
	return object{s.cfg.Places, ctx, s.prefix() + name, math.MaxInt64, oneStream}
}

// MayIndex is false from when this node hears of an erasure until that has ended, unless the run has been found clean.
func (ar *Archiver) MayIndex(r run.Info) bool {
	e := ar.state().GetErasure()
	return e.GetIndex() <= sets.ErasedInArchive(e) || ar.set.IsClean(e.GetIndex(), r)
}

// Writer implements locator.Store.
func (s Locators) Writer(ctx context.Context, from []run.Info) func(string, *io.SectionReader) error {
	upload := s.uploader(ctx, from)
	return func(name string, data *io.SectionReader) error { return upload(s.prefix()+name, data) }
}

// uploader is for what is made from the objects of some runs. It has each upload ask the node's own ledger, which an erasure waits for,
// and a majority, in case the node has been removed.
func (ar *Archiver) uploader(ctx context.Context, from []run.Info) func(string, *io.SectionReader) error {
	done := sets.ErasedInArchive(ar.state().GetErasure()) // what that has erased was in no object that could still be read
	check := func(erasure uint64) error {
		if erasure > done && slices.ContainsFunc(from, func(r run.Info) bool { return !ar.set.IsClean(erasure, r) }) {
			return errors.New("the upload may tell of events that are being erased")
		}
		return nil
	}
	agrees := func(ctx context.Context, peer *pb.Member) error {
		erased, err := ar.set.AskErased(ctx, peer)
		if err != nil {
			return err
		}
		return check(erased)
	}
	ask := func() error {
		if err := errors.Join(ar.allowIfCurrent(), check(ar.state().GetErasure().GetIndex())); err != nil {
			return err
		}
		return ar.askMajority(ctx, "too few other nodes agree to the upload", agrees)
	}
	return func(name string, data *io.SectionReader) error {
		to, err := ar.cfg.Places.current()
		if err != nil {
			return err
		} else if to.ArchivePlace == nil {
			return errNotAttached
		}
		return ar.cfg.Places.send(ctx, to, name, io.NewSectionReader(&guardedUpload{file: data, clock: ar.cfg.Clock, ask: ask}, 0, data.Size()))
	}
}

// Delete implements locator.Store.
func (s Locators) Delete(ctx context.Context, name string) error {
	return s.deleteLocator(ctx, s.prefix()+name)
}

// AreErased reports whether the archive has nothing of the set's locators but for some clean ones. Call it once the runs are erased.
// It aborts the others' uploads, and deletes their old versions, but leaves whole objects to the caller.
func (s Locators) AreErased(ctx context.Context, index uint64, clean map[locator.ID]bool) (bool, error) {
	at, err := s.cfg.Places.current()
	if s.cfg.Places.Known() == nil || s.cfg.Places.moving() {
		return !s.cfg.Places.moving(), nil
	} else if err != nil {
		return false, err
	}
	dirty := func(name string) bool {
		rest, ours := strings.CutPrefix(name, s.prefix())
		id, ok := locator.ParseName(rest)
		return ours && ok && !clean[id]
	}
	if err := at.AbortUploads(ctx, dirty); err != nil {
		return false, err
	}
	names, err := s.listAt(ctx, at)
	if err != nil || slices.ContainsFunc(names, dirty) {
		return false, err
	}
	if err = at.Sync(); err == nil { // whoever deleted one may have died before that
		err = s.deleteOldVersions(ctx, at, index, dirty)
	}
	if err == nil { // those requests, too, must have reached this place
		err = at.findOpen(ctx)
	}
	return err == nil, err
}

// Leads reports whether this node led the latest round.
func (ar *Archiver) Leads() bool { return ar.leads.Load() }
