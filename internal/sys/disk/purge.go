package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strconv"
)

// PurgeSpares returns once no file of a Recycler has any bytes of a file that was removed before the call.
// It calls pause while it waits for the spares that are being written over. Any other FS has no spares.
func PurgeSpares(fsys FS, pause func() error) error {
	if w, watched := fsys.(*Watch); watched {
		fsys = w.fs
	}
	r, ok := fsys.(*Recycler)
	if !ok {
		return nil
	}
	// The pools go on listing them, and Create makes a new file in place of one that is gone.
	if err := RemoveAll(r.FS, SpareDir, isNumber); err != nil {
		return err
	}
	r.mu.Lock()
	names := slices.Sorted(maps.Keys(r.stale))
	r.mu.Unlock()
	for _, name := range names {
		for r.isBeingOverwritten(name) {
			if err := pause(); err != nil {
				return err
			}
		}
		if err := r.dropIfStale(name); err != nil {
			return err
		}
	}
	return nil
}

func (r *Recycler) isBeingOverwritten(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.stale[name] && r.opened[name] != nil
}

// dropIfStale durably removes a spare that could not be opened, or cut to its new size. Its writer has had that error.
func (r *Recycler) dropIfStale(name string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.stale[name] {
		return nil
	}
	err := RemoveAll(r.FS, path.Dir(name), func(base string) bool { return base == path.Base(name) })
	if err == nil {
		delete(r.stale, name)
	}
	return err
}

// RemoveAll durably removes the files in a folder whose base names match. The folder need not exist.
func RemoveAll(fsys FS, dir string, match func(name string) bool) error {
	names, err := fsys.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, name := range names {
		if match(name) {
			if err := fsys.Remove(path.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return fsys.SyncDir(dir)
}

// WriteNumber replaces a file by one that holds a number and its complement.
func WriteNumber(fsys FS, name string, n uint64) error {
	return Replace(fsys, name, func(w io.Writer) error {
		_, err := io.WriteString(w, numberText(n))
		return err
	})
}

// ReadNumber returns what WriteNumber wrote, or 0 if the file is missing or damaged.
func ReadNumber(fsys FS, name string) (uint64, error) {
	text, err := ReadIfPresent(fsys, name)
	n, _ := strconv.ParseUint(string(text[:max(slices.Index(text, ' '), 0)]), 10, 64)
	if string(text) != numberText(n) {
		return 0, err
	}
	return n, nil
}

// ReadIfPresent returns a whole file, or nil if it is missing. A failed read is not that, since it may pass.
func ReadIfPresent(fsys FS, name string) ([]byte, error) {
	data, err := ReadFile(fsys, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("the disk fails to read the file %q: %w", name, err)
	}
	return data, nil
}

func numberText(n uint64) string {
	return strconv.FormatUint(n, 10) + " " + strconv.FormatUint(^n, 16) + "\n"
}
