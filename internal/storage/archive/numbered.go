package archive

import (
	"context"
	"strconv"
	"strings"
)

// LaterFolders takes this archive as a cluster's folder 0, and returns the numbers of its other folders at the same address.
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
			if _, names, err = b.list(ctx, first+"."); refusalIn(err).code == "AccessDenied" {
				return nil // the keys are good for one folder only, so the cluster has used no other here
			}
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
