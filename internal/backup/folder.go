package backup

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// The mount point of a share that is not mounted is a folder like any other. It would take a backup, which the share then hides.
// So a folder must show that it is meant for backups. See journal/bugs/backup-under-a-share-that-fstab-lacks-succeeds.md.

// FolderMark is an empty file that shows it.
const FolderMark = "driftproof-backups"

// IsMarked reports whether a folder has FolderMark.
func IsMarked(dir string) (bool, error) {
	_, err := os.Stat(filepath.Join(dir, FolderMark))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Mark gives a folder FolderMark.
func Mark(dir string) error {
	file, err := os.OpenFile(filepath.Join(dir, FolderMark), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), disk.Dir(dir).SyncDir("."))
}

// HoldsBackups reports whether a folder is a repository or has a backup's file, as one that was copied or is from release 0.6.0.
func HoldsBackups(dir string) bool {
	entries, _ := os.ReadDir(dir) // what cannot be read shows nothing
	return slices.ContainsFunc(entries, func(e fs.DirEntry) bool {
		return e.Type().IsRegular() && (objectName.MatchString(e.Name()) || isBackupFile(filepath.Join(dir, e.Name())))
	})
}

func isBackupFile(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var start [len(magic)]byte
	_, err = io.ReadFull(file, start[:])
	return err == nil && string(start[:]) == magic
}
