package storage

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// endInArchive notes that an erasure has ended in object storage, if all of the set's objects are known to be clean.
// It leaves whole objects to the collector, since it cannot tell one that a later leader has committed.
func (s *set) endInArchive(ctx context.Context, index uint64) error {
	s.archiving.Lock()
	defer s.archiving.Unlock()
	archived, _ := sortLedger(s.layout.Load().state.GetArchived())
	clean := !slices.ContainsFunc(archived, func(a catalog.Run) bool { return !s.erasure.isClean(index, a.Info) })
	dirty := func(name string) bool {
		info, ours := s.parseObject(name)
		return ours && !s.erasure.isClean(index, info)
	}
	var names []string
	var err error
	if s.node.archive != nil {
		if err = s.checkSameArchive(ctx, archived); err == nil {
			err = s.node.archive.AbortUploads(ctx, dirty)
		}
		if err == nil {
			names, err = s.node.archive.List(ctx)
		}
	} else if len(archived) > 0 {
		err = errNoArchive
	}
	s.collector.listedAt, s.erasure.strays = nil, nil // so that it sees what was uploaded late
	for _, name := range names {
		info, ours := s.parseObject(name)
		a, covered := archived.Next(info.After)
		switch {
		case !ours || s.erasure.isClean(index, info) || err != nil:
		case name != s.objectName(info): // a broken upload, or one that must fail now
			err = s.deleteObject(ctx, name)
		case covered && (a.Info == info || s.replaces(a.Info, info)):
			clean = false
		case (!covered || !a.Supersedes(info)) && s.isOfThisHistory(info):
			clean, s.erasure.strays = false, append(s.erasure.strays, info)
		default:
			err = fmt.Errorf("the archive holds %s, which is of a history that was given up: delete it", name)
		}
	}
	if clean && err == nil && s.node.archive != nil {
		err = s.deleteOldVersions(ctx, index, dirty)
	}
	if clean && err == nil {
		s.erasure.archive.Store(index)
	}
	return err
}

// parseObject returns the run that an object of this set holds, or was meant to.
func (s *set) parseObject(name string) (_ run.Info, ours bool) {
	file, prefixed := strings.CutPrefix(name, s.objectPrefix())
	stem, _, _ := strings.Cut(file, ".")
	info, isRun := run.ParseName(stem)
	return info, prefixed && isRun
}

// isOfThisHistory reports whether a run joins some of this node's, or lies inside one.
func (s *set) isOfThisHistory(info run.Info) bool {
	parts := s.settled().Overlap(info.After, info.Through)
	return len(parts) > 0 && (joined(parts, info.Level) == info.Extent || parts[0].Covers(info.Extent) && parts[0].Level > info.Level)
}

// nextStray returns the name of a run that a former leader uploaded and never committed, once it is fit to commit.
// That is the safe way to be rid of it: it is then rewritten, superseded and collected like any other.
func (s *set) nextStray(ctx context.Context, committed []string) (string, error) {
	for len(s.erasure.strays) > 0 {
		info := s.erasure.strays[0]
		if s.erasure.strays = s.erasure.strays[1:]; !slices.Contains(committed, info.Name()) {
			if err := s.checkObject(ctx, info); err != nil {
				return "", err
			}
			return info.Name(), nil
		}
	}
	return "", nil
}
