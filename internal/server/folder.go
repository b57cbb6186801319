package server

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/gofrs/flock"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/version"
)

const (
	lockFile     = "lock"
	lostAndFound = "lost+found"
	// unfinishedFile is made first when a folder is founded or restored, and becomes its label at the end.
	unfinishedFile = "driftproof-unfinished"
)

// folder is a data folder that this process has to itself.
type folder struct {
	dir   string // its name in messages
	fs    disk.FS
	lock  *flock.Flock // nil unless it is in the machine's own file system
	empty bool
	// justRestored says that a restore made it, and that this is its first start.
	justRestored bool

	program   version.Program
	label     label // its version is 0 while it has none
	labelFile string
}

// openFolder opens the folder at dir, or else fs if that is not nil.
func openFolder(dir string, fs disk.FS, cluster string, id uint64, p version.Program) (*folder, error) {
	return openFolderWith((*folder).check, dir, fs, cluster, id, p)
}

func openFolderWith(check func(*folder) error, dir string, fs disk.FS, cluster string, id uint64, p version.Program) (*folder, error) {
	f := &folder{dir: dir, fs: fs, program: p, label: label{release: p.Release, cluster: cluster, id: strconv.FormatUint(id, 10)}}
	if fs == nil {
		if err := f.claim(); err != nil {
			return nil, err
		}
	}
	if err := check(f); err != nil {
		return nil, errors.Join(err, f.close())
	}
	return f, nil
}

// claim makes the folder in the machine's file system, and locks it.
func (f *folder) claim() error {
	f.fs, f.lock = disk.Dir(f.dir), flock.New(filepath.Join(f.dir, lockFile))
	if err := f.fs.MkdirAll("."); err != nil {
		return fmt.Errorf("cannot make the data folder: %w", err)
	}
	if locked, err := f.lock.TryLock(); err != nil {
		return fmt.Errorf("cannot lock the data folder %s: %w", f.dir, err)
	} else if !locked {
		return fmt.Errorf("the data folder %s is in use by another process: stop that one, or choose another folder", f.dir)
	}
	return nil
}

func (f *folder) check() error {
	names, err := f.fs.List(".")
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == lockFile || name == lostAndFound })
	if f.empty = len(names) == 0; f.empty {
		return nil
	}
	if isUnfinished(names) {
		return fmt.Errorf("the data folder %s was left unfinished, and no node has run on it: run `driftproof found` or the restore again", f.dir)
	} else if err := f.checkLabel(names); err != nil {
		return err
	}
	if slices.Contains(names, backup.OrderFile) {
		return fmt.Errorf("the restored data folder %s has yet to get its events: run `driftproof restore REPOSITORY %[1]s --fetch-events`", f.dir)
	}
	// The folder may be a copy that another program has just written, as a restored one is. A power cut would then take its files.
	if f.lock != nil || f.isRestored() {
		if err := f.syncAll(); err != nil {
			return fmt.Errorf("cannot sync the data folder %s: %w", f.dir, err)
		}
	}
	// A killed process may have made the label and not synced it. A power cut would then keep later files without it.
	return errors.Join(f.checkInventory(names), f.fs.SyncDir("."))
}

func (f *folder) syncAll() error {
	if f.lock != nil {
		if err := f.fs.SyncDir(".."); err != nil && !cannotBeSynced(err) {
			return err
		}
	}
	return disk.SyncTree(f.fs, func(name string) bool {
		r, isRun := catalog.ParseFile(filepath.Base(name))
		return isRun && r.Archived
	})
}

func (f *folder) close() error {
	if f.lock == nil {
		return nil
	}
	return f.lock.Unlock()
}
