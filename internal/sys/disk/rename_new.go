package disk

import (
	"errors"
	"io/fs"
	"os"
)

// RenameNew is Rename, but it leaves a file that has the new name already, and then gives an error that matches fs.ErrExist.
// That is one step wherever the file system has hard links. Elsewhere it can only look first.
func RenameNew(fsys FS, from, to string) error {
	if links, ok := fsys.(interface{ Link(from, to string) error }); ok {
		if err := links.Link(from, to); err == nil {
			return fsys.Remove(from)
		} else if errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	if f, err := fsys.Open(to); err == nil {
		return errors.Join(fs.ErrExist, f.Close())
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fsys.Rename(from, to)
}

// Link gives a file a second name, which must be new.
func (d WriteOnce) Link(from, to string) error { return os.Link(d.path(from), d.path(to)) }
