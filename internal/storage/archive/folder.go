package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Folder is a Bucket in a folder that every server can reach.
type Folder struct {
	// FS is the shared folder. It is never created, since it may be a share that is not mounted.
	FS disk.FS
	// Dir is the cluster's own folder in it.
	Dir string
	// Local, if set, reports whether the folder may now be on this machine's own disks, as the mount point of a missing share is.
	Local func() bool

	mounted func() error // or nil
}

func (f Folder) path(name string) string { return path.Join(f.Dir, name) }

func (f Folder) checkMounted() error {
	_, err := f.FS.List(".")
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the archive's folder does not exist: mount it, or create it on storage that all servers share (%w)", err)
	} else if err != nil || f.mounted == nil {
		return err
	}
	return f.mounted()
}

// Put implements Bucket.
func (f Folder) Put(ctx context.Context, name string, data *io.SectionReader) error {
	if err := f.checkMounted(); err != nil {
		return err
	}
	prepare := f.checkPresent
	if !needsClaim(ctx) {
		prepare = func() error { return f.FS.MkdirAll(f.path(".")) }
	}
	if err := errors.Join(prepare(), ctx.Err()); err != nil {
		return err
	}
	// An old leader and a new one may upload the same run at once, so each needs its own temporary file.
	own := f.path(name) + "." + rand.Text()
	if keepsExisting(ctx) {
		own = disk.Candidate(f.path(name))
	}
	err := disk.Replace(f.FS, own, func(w io.Writer) error {
		for {
			if _, err := io.CopyN(w, data, chunkSize); errors.Is(err, io.EOF) {
				return nil
			} else if err = errors.Join(err, ctx.Err()); err != nil {
				return err
			}
		}
	})
	if err == nil && ctx.Err() != nil { // its caller may have gone on long ago
		return errors.Join(ctx.Err(), f.FS.Remove(own))
	} else if err == nil && keepsExisting(ctx) {
		if err = disk.RenameNew(f.FS, own, f.path(name)); errors.Is(err, fs.ErrExist) {
			err = nil
		}
	} else if err == nil {
		err = f.FS.Rename(own, f.path(name))
	}
	if err != nil {
		return err
	}
	return f.FS.SyncDir(f.path("."))
}

// Get implements Bucket.
func (f Folder) Get(_ context.Context, name string, b []byte, offset int64) error {
	file, err := f.FS.Open(f.path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.ReadFull(io.NewSectionReader(file, offset, int64(len(b))), b)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return ErrShort
	}
	return err
}

// List implements Bucket.
func (f Folder) List(context.Context) ([]string, error) {
	names, err := f.FS.List(f.path("."))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, f.checkMounted()
	}
	return names, err
}

// Delete implements Bucket.
func (f Folder) Delete(_ context.Context, name string) error {
	if err := f.FS.Remove(f.path(name)); err != nil {
		return err
	}
	return f.FS.SyncDir(f.path("."))
}
