package archiver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// EndErasure reports whether an erasure has ended in object storage, which it has once all of the set's objects are known to be clean.
// It leaves whole objects to the collector, since it cannot tell one that a later leader has committed.
func (ar *Archiver) EndErasure(ctx context.Context, index uint64) (ended bool, _ error) {
	ar.working.Lock()
	defer ar.working.Unlock()
	archived := Counting(ar.state().GetArchived())
	clean := !slices.ContainsFunc(archived, func(a catalog.Run) bool { return !ar.set.IsClean(index, a.Info) })
	dirty := func(name string) bool {
		info, ours := ar.ParseObject(name)
		return ours && (!ar.set.IsClean(index, info) || ar.isOfLostHistory(info, index, archived))
	}
	var names []string
	var err error
	if ar.HasArchive() {
		if err = ar.checkArchiveToErase(ctx, archived); err == nil {
			err = ar.cfg.Store.AbortUploads(ctx, dirty)
		}
		if err == nil {
			names, err = ar.cfg.Store.List(ctx)
		}
		if err == nil {
			err = ar.checkMarkerIn(names)
		}
	} else if len(archived) > 0 {
		err = ErrNoArchive
	}
	ar.collector.listedAt, ar.strays = nil, nil // so that it sees what was uploaded late
	for _, name := range names {
		info, ours := ar.ParseObject(name)
		a, covered := archived.Next(info.After)
		switch {
		case !ours || !dirty(name) || err != nil:
		case name != ar.ObjectName(info): // a broken upload, or one that must fail now
			clean, err = false, ar.deleteObject(ctx, name) // it may have ended since the listing
		case covered && (a.Info == info || ar.replaces(a.Info, info)):
			clean = false
		case (!covered || !a.Supersedes(info)) && ar.IsOfThisHistory(info):
			clean, ar.strays = false, append(ar.strays, info)
		default:
			err = fmt.Errorf("the archive holds %s, which is of a history that was given up: delete it", name)
		}
	}
	if clean && err == nil && ar.HasArchive() {
		// An object that the listing lacks can still come back, if whoever deleted it failed or died before syncing the folder.
		if err = ar.cfg.Store.Sync(); err == nil || errors.Is(err, fs.ErrNotExist) { // nothing may have been archived yet
			err = ar.deleteOldVersions(ctx, index, dirty)
		}
	}
	return clean && err == nil, err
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
			if err := ar.CheckHolds(ctx, info); err != nil {
				return "", err
			}
			return info.Name(), nil
		}
	}
	return "", nil
}
