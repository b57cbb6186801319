package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
)

// A mark is a name in listings that holds nothing. In a bucket it is a small object. In a folder it is an empty folder, so that
// every file there is a run, and a job that clears old files away does not take the marks too.

// PutMark makes a mark. Only with makeFolder does it make the cluster's own folder for that.
func (a *Archive) PutMark(ctx context.Context, name string, makeFolder bool) error {
	f, ok := a.bucket.(*detached)
	if !ok {
		text := strings.NewReader("Driftproof keeps old runs here. Do not delete this object.\n")
		return a.Put(ctx, name, io.NewSectionReader(text, 0, text.Size()))
	}
	return a.call(ctx, "making "+name, quickTries, callTimeout, func(ctx context.Context) error {
		return f.do(ctx, func() error {
			err := f.checkMounted()
			if err == nil && !makeFolder {
				err = f.checkPresent()
			}
			if err == nil {
				err = f.FS.MkdirAll(f.path(name))
			}
			if err != nil {
				return err
			}
			return errors.Join(f.FS.SyncDir(f.path(".")), f.FS.SyncDir("."))
		})
	})
}

// Find fails unless there is a mark or an object of a name, and then with fs.ErrNotExist if there is none.
func (a *Archive) Find(ctx context.Context, name string) error {
	if a.IsFolder() {
		names, err := a.List(ctx)
		if err == nil && !slices.Contains(names, name) {
			return fmt.Errorf("object storage: %s: %w", name, fs.ErrNotExist)
		}
		return err
	} else if err := a.get(ctx, name, quickTries, make([]byte, 1), 0); !errors.Is(err, ErrShort) {
		return err
	}
	return nil // it is empty
}
