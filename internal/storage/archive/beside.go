package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
)

// Another bucket may answer at the same address for any one request. But only the bucket that began an upload takes its parts.
// So before the first is sent, single requests must tie the upload to an object that only the right bucket has.
// See journal/archive-address.md.

var errUntied = errors.New("the store neither copies the object into it with UploadPartCopy, nor lists the uploads that have a prefix")

// tieUpload fails unless an upload is in the bucket that has an object. listed must fail unless one listing shows both that
// object and the one that it is given.
func (a *Archive) tieUpload(ctx context.Context, b multipart, name, upload, object string, listed func(written string) error) error {
	what := "making sure that the upload of " + name + " has begun in the bucket that has " + object
	// One request to copy the object into the upload finds both.
	var copied bool
	err := a.call(ctx, what, patientTries, callTimeout, func(ctx context.Context) (err error) {
		copied, err = b.copyIntoUpload(ctx, name, upload, object)
		return err
	})
	if copied || err != nil {
		return err
	}
	// Not every store can do that. One listing then shows the upload beside a second one, and another the object that the second has become.
	twin, twinUpload := name+"."+rand.Text()+".twin", ""
	err = a.call(ctx, what, patientTries, callTimeout, func(ctx context.Context) (err error) {
		twinUpload, err = b.beginParts(ctx, twin)
		return err
	})
	if err != nil {
		return err
	}
	defer func() { _ = a.remove(ctx, twin) }() // or else it is collected with the leftovers of other uploads
	err = a.call(ctx, what, patientTries, callTimeout, func(ctx context.Context) error {
		uploads, err := b.firstUploads(ctx, name)
		if err == nil && (!slices.Contains(uploads, upload) || !slices.Contains(uploads, twinUpload)) {
			return errUntied
		}
		return err
	})
	if err == nil {
		err = a.finishParts(context.WithValue(ctx, inTurn{}, nil), b, twin, twinUpload, io.NewSectionReader(strings.NewReader("\n"), 0, 1))
	}
	if err != nil {
		_ = a.call(ctx, "giving up "+twin, quickTries, callTimeout, func(ctx context.Context) error { return b.abortParts(ctx, twin, twinUpload) }) // it has no events
		return err
	}
	return listed(twin)
}

// onlyBeside returns data, but it cannot be read unless a folder has an object at the first try. A folder's upload is an open file by then.
func (a *Archive) onlyBeside(ctx context.Context, data *io.SectionReader, object string) *io.SectionReader {
	return io.NewSectionReader(checkedFirst{data, sync.OnceValue(func() error {
		if err := a.Find(ctx, object); err != nil {
			return fmt.Errorf("the upload has not begun in the archive: %w", err)
		}
		return nil
	})}, 0, data.Size())
}

type checkedFirst struct {
	io.ReaderAt
	check func() error
}

func (c checkedFirst) ReadAt(b []byte, offset int64) (int, error) {
	if err := c.check(); err != nil {
		return 0, err
	}
	return c.ReaderAt.ReadAt(b, offset)
}
