package storage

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

// endInArchive notes that an erasure has ended in object storage, if all of the set's objects are known to be clean.
// It leaves whole objects to the collector, since it cannot tell one that a later leader has committed.
func (ar *archiver) endInArchive(ctx context.Context, index uint64) error {
	ar.working.Lock()
	defer ar.working.Unlock()
	archived, _ := splitArchived(ar.set.layout.Load().state.GetArchived())
	clean := !slices.ContainsFunc(archived, func(a catalog.Run) bool { return !ar.set.erasure.isClean(index, a.Info) })
	dirty := func(name string) bool {
		info, ours := ar.parseObject(name)
		return ours && (!ar.set.erasure.isClean(index, info) || ar.isOfLostHistory(info, index, archived))
	}
	var names []string
	var err error
	if ar.set.node.archive != nil {
		if err = ar.checkArchiveToErase(ctx, archived); err == nil {
			err = ar.set.node.archive.AbortUploads(ctx, dirty)
		}
		if err == nil {
			names, err = ar.set.node.archive.List(ctx)
		}
		if err == nil {
			err = ar.checkMarkerIn(names)
		}
	} else if len(archived) > 0 {
		err = errNoArchive
	}
	ar.collector.listedAt, ar.set.erasure.strays = nil, nil // so that it sees what was uploaded late
	for _, name := range names {
		info, ours := ar.parseObject(name)
		a, covered := archived.Next(info.After)
		switch {
		case !ours || !dirty(name) || err != nil:
		case name != ar.objectName(info): // a broken upload, or one that must fail now
			clean, err = false, ar.set.deleteObject(ctx, name) // it may have ended since the listing
		case covered && (a.Info == info || ar.replaces(a.Info, info)):
			clean = false
		case (!covered || !a.Supersedes(info)) && ar.isOfThisHistory(info):
			clean, ar.set.erasure.strays = false, append(ar.set.erasure.strays, info)
		default:
			err = fmt.Errorf("the archive holds %s, which is of a history that was given up: delete it", name)
		}
	}
	if clean && err == nil && ar.set.node.archive != nil {
		// An object that the listing lacks can still come back, if whoever deleted it failed or died before syncing the folder.
		if err = ar.set.node.archive.Sync(); err == nil || errors.Is(err, fs.ErrNotExist) { // nothing may have been archived yet
			err = ar.set.deleteOldVersions(ctx, index, dirty)
		}
	}
	if clean && err == nil {
		ar.set.erasure.archive.Store(index)
	}
	return err
}

// isOfLostHistory reports whether an object that begins after an erasure is none of this history's. Its indexes then say nothing.
func (ar *archiver) isOfLostHistory(info run.Info, index uint64, archived catalog.Runs) bool {
	a, covered := archived.Next(info.After)
	if info.After < index || info.Events == 0 || covered && (a.Info == info || ar.replaces(a.Info, info)) {
		return false
	}
	return !ar.isOfThisHistory(info)
}

// parseObject returns the run that an object of this set holds, or was meant to.
func (ar *archiver) parseObject(name string) (_ run.Info, ours bool) {
	file, prefixed := strings.CutPrefix(name, ar.objectPrefix())
	stem, _, _ := strings.Cut(file, ".")
	info, isRun := run.ParseName(stem)
	return info, prefixed && isRun
}

// isOfThisHistory reports whether a run joins some of this node's, or lies inside one.
func (ar *archiver) isOfThisHistory(info run.Info) bool {
	parts := ar.set.settled().Overlap(info.After, info.Through)
	return len(parts) > 0 && (joined(parts, info.Level) == info.Extent || parts[0].Covers(info.Extent) && parts[0].Level > info.Level)
}

// nextStray returns the name of a run that a former leader uploaded and never committed, once it is fit to commit.
// That is the safe way to be rid of it: it is then rewritten, superseded and collected like any other.
func (ar *archiver) nextStray(ctx context.Context, committed []string) (string, error) {
	for len(ar.set.erasure.strays) > 0 {
		info := ar.set.erasure.strays[0]
		if ar.set.erasure.strays = ar.set.erasure.strays[1:]; !slices.Contains(committed, info.Name()) {
			if err := ar.checkHolds(ctx, info); err != nil {
				return "", err
			}
			return info.Name(), nil
		}
	}
	return "", nil
}
