package storage

import (
	"context"
	"errors"
	"io"

	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/locator"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/priority"
)

// locatedSet is what a set shows to its locators. It implements locator.Set.
type locatedSet struct {
	s     *set
	store archiver.Locators
}

func newLocators(s *set) *locator.Keeper {
	store := archiver.Locators{Archiver: s.archiver}
	return locator.New(locator.Config{Set: locatedSet{s, store}, Store: store, Clock: s.cfg.Clock, Logger: s.problems.logger, Options: s.cfg.Locators})
}

func (s *set) keepLocators() { s.locators.Run(priority.Background(s.ctx, s.upkeepIsLate)) }

func (v locatedSet) Leads() bool {
	return v.s.archiver.Leads() && v.s.allow(func(l *layout) bool { return l.runs.Reach(catalog.Origin) >= l.chain.Sealed }) == nil
}

func (v locatedSet) Runs() catalog.Runs            { return v.s.runs() }
func (v locatedSet) HasIndex(r catalog.Run) bool   { return v.s.catalog.HasIndex(r) }
func (v locatedSet) Enabled() bool                 { return v.s.node.archive.Known() != nil }
func (v locatedSet) MayIndex(r run.Info) bool      { return v.store.MayIndex(r) }
func (v locatedSet) Scratch() (run.Scratch, error) { return v.s.scratchLeaving(Reserve)() }

// Read keeps no handle, which would take the place of one that readers use. It reads the object's own index for that reason, and to check it.
func (v locatedSet) Read(ctx context.Context, r run.Info, use func(*run.Reader, io.ReaderAt) error) error {
	index, err := run.OpenObject(r, v.s.archiver.Object(ctx, r, true))
	if err == nil {
		err = use(index, v.s.archiver.Bulk(ctx, r))
	}
	if failed, ok := errors.AsType[*run.Error](err); ok && ctx.Err() == nil && archiver.IsDamage(err) {
		v.s.repairer.Suspect(failed)
	}
	return err
}

// cleanFor returns the test of whether a locator may go on naming a run after an erasure. The run may have been replaced since it was found clean.
func (s *set) cleanFor(index uint64) func(run.Info) bool {
	return func(r run.Info) bool {
		if own, _ := s.runs().Next(r.After); r.After >= index && own.Extent != r.Extent { // a lost history's indexes say nothing
			return false
		}
		return s.erasure.isClean(index, r)
	}
}

// stopsIndexing reports whether a locator is still being written of runs that an erasure may concern, and has that stopped.
func (s *set) stopsIndexing(index uint64) bool {
	_, busy := s.locators.Clean(s.cleanFor(index))
	return busy
}

// eraseLocators does a round of an erasure's last step, once that has ended for the runs' objects.
func (s *set) eraseLocators(ctx context.Context, index uint64) error {
	if s.archiver.Erased() != index {
		return nil
	}
	clean, busy := s.locators.Clean(s.cleanFor(index))
	erased, err := archiver.Locators{Archiver: s.archiver}.AreErased(ctx, index, clean)
	if erased && !busy {
		s.erasure.locators.Store(index)
	} else if err == nil {
		return s.locators.Erase(s.cleanFor(index))
	}
	return err
}

// archiveErased returns the latest erasure that this node has seen end in the archive.
func (s *set) archiveErased() uint64 {
	if index := s.archiver.Erased(); index == s.erasure.locators.Load() {
		return index
	}
	return 0
}
