package disk

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path"
	"strings"
)

const candidateExt = ".new"

var errOusted = errors.New("another writer is storing the same file")

// Candidate returns a new name for a file that RenameNew is to give the name to.
func Candidate(to string) string { return to + "." + rand.Text() + candidateExt }

// RenameNew is Rename, but it leaves a file that has the new name already, and then gives an error that matches fs.ErrExist.
// The old name must be from Candidate, and is gone afterwards.
//
// Without hard links it can only look and then rename. So it first removes its rivals' candidates: of any two writers, the one
// whose candidate came later either makes the other's rename fail, or sees its result. Both may fail, and can then try again.
// A lock would not do, since nobody can tell whether its holder has died or is paused.
func RenameNew(fsys FS, from, to string) error {
	err := removeRivals(fsys, from, to)
	if err == nil {
		err = moveIfAbsent(fsys, from, to)
	}
	if errors.Is(err, fs.ErrNotExist) {
		if err = checkAbsent(fsys, to); err == nil {
			err = errOusted
		}
	}
	_ = fsys.Remove(from) // or else it is a leftover like any other
	return err
}

func removeRivals(fsys FS, own, to string) error {
	dir := path.Dir(to)
	names, err := fsys.List(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		stem, isCandidate := strings.CutSuffix(name, candidateExt)
		if isCandidate && name != path.Base(own) && strings.TrimSuffix(stem, path.Ext(stem)) == path.Base(to) {
			if err := fsys.Remove(path.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

// moveIfAbsent prefers a hard link, which is safe even on a share that caches listings.
func moveIfAbsent(fsys FS, from, to string) error {
	if links, ok := fsys.(interface{ Link(from, to string) error }); ok {
		if err := links.Link(from, to); err == nil || errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	if err := checkAbsent(fsys, to); err != nil {
		return err
	}
	return fsys.Rename(from, to)
}

func checkAbsent(fsys FS, name string) error {
	f, err := fsys.Open(name)
	if err == nil {
		return errors.Join(fs.ErrExist, f.Close())
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Link gives a file a second name, which must be new.
func (d WriteOnce) Link(from, to string) error { return os.Link(d.path(from), d.path(to)) }
