package disk

import (
	"errors"
	"io/fs"
	"path"
	"syscall"
)

// EachFile calls visit for every file below a folder, and syncs each folder after its files. It leaves out the folders
// that this user may not read.
func EachFile(fsys FS, dir string, visit func(name string) error) error {
	names, err := fsys.List(dir)
	switch {
	case errors.Is(err, syscall.ENOTDIR) || errors.Is(err, fs.ErrNotExist):
		return visit(dir)
	case errors.Is(err, fs.ErrPermission):
		return nil
	case err != nil:
		return err
	}
	for _, name := range names {
		if err := EachFile(fsys, path.Join(dir, name), visit); err != nil {
			return err
		}
	}
	return fsys.SyncDir(dir)
}

// SyncTree makes all that this user can open durable, whichever program wrote it. An empty file that stands only for its name
// gets no sync of its own, since its folder's does for it. Each costs a flush of the disk, and a year of history has 60,000 such files.
func SyncTree(fsys FS, standsForName func(name string) bool) error {
	return EachFile(fsys, ".", func(name string) error {
		file, err := fsys.Open(name)
		if err != nil {
			return nil //nolint:nilerr // whoever needs the file meets the error too
		} else if size, err := file.Size(); err == nil && size == 0 && standsForName(name) {
			return file.Close()
		}
		return errors.Join(file.Sync(), file.Close())
	})
}
