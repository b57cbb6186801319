package archive

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// LaterFolders takes this archive as a cluster's folder 0, and returns the numbers of its other folders at the same address.
// A refusal does not show that there is none, since other keys may have made one.
func (a *Archive) LaterFolders(ctx context.Context) (numbers []uint32, _ error) {
	var first string
	var names []string
	err := a.call(ctx, "listing the folders", quickTries, callTimeout, func(ctx context.Context) (err error) {
		switch b := a.bucket.(type) {
		case *detached:
			first = b.Dir
			names, err = detach(ctx, b, func() ([]string, error) {
				if err := b.checkMounted(); err != nil {
					return nil, err
				}
				return b.FS.List(".")
			})
		case *s3:
			first = strings.TrimSuffix(b.prefix, "/")
			names, err = b.foldersLike(ctx, first+".")
		}
		return err
	})
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimPrefix(name, first+"."), 10, 16); err == nil && name == FolderName(first, uint32(number)) {
			numbers = append(numbers, uint32(number))
		}
	}
	return numbers, err
}

// foldersLike returns the whole paths of the folders that begin with a prefix.
func (s *s3) foldersLike(ctx context.Context, prefix string) ([]string, error) {
	objects, folders, err := s.list(ctx, prefix)
	if refusalIn(err).code == "AccessDenied" {
		return nil, fmt.Errorf("let the keys list the prefix %q, under which the cluster may have other folders: %w", prefix, err)
	}
	for _, object := range objects { // a store that ignores the delimiter lists what is in the folders
		if rest, _, inFolder := strings.Cut(object, "/"); inFolder {
			folders = append(folders, prefix+rest)
		}
	}
	slices.Sort(folders)
	return slices.Compact(folders), err
}
