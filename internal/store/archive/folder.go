package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"

	"github.com/driftproof/driftproof/internal/disk"
)

// Folder is a Bucket in a folder that every server can reach.
type Folder struct{ FS disk.FS }

// Put implements Bucket.
func (f Folder) Put(ctx context.Context, name string, data *io.SectionReader) error {
	if err := errors.Join(f.FS.MkdirAll("."), ctx.Err()); err != nil {
		return err
	}
	// An old leader and a new one may upload the same run at once, so each needs its own temporary file.
	own := name + "." + rand.Text()
	err := disk.Replace(f.FS, own, func(w io.Writer) error {
		for {
			if _, err := io.CopyN(w, data, chunkSize); errors.Is(err, io.EOF) {
				return nil
			} else if err = errors.Join(err, ctx.Err()); err != nil {
				return err
			}
		}
	})
	if err == nil {
		err = f.FS.Rename(own, name)
	}
	if err != nil {
		return err
	}
	return f.FS.SyncDir(".")
}

// Get implements Bucket.
func (f Folder) Get(_ context.Context, name string, b []byte, offset int64) error {
	file, err := f.FS.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.ReadFull(io.NewSectionReader(file, offset, int64(len(b))), b)
	return err
}

// List implements Bucket.
func (f Folder) List(context.Context) ([]string, error) {
	names, err := f.FS.List(".")
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// Delete implements Bucket.
func (f Folder) Delete(_ context.Context, name string) error { return f.FS.Remove(name) }
