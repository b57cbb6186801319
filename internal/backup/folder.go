package backup

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// The mount point of a share that is not mounted is a folder like any other. It would take a backup, which the share then hides.
// So a folder must show that it is meant for backups, and that it is the one which was at its path last time. The backups in it show
// neither, since they may have gone astray too. See journal/bugs/backup-that-0-6-0-left-under-a-mount-point-lets-later-ones-pass.md.

// FolderMark is an empty file that shows the first. Another, whose name goes on with a random id, shows the second.
const FolderMark = "driftproof-backups"

// HasFile reports whether a folder has one of those files.
func HasFile(dir, name string) (bool, error) {
	_, err := os.Stat(filepath.Join(dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Mark gives a folder FolderMark.
func Mark(dir string) error { return touch(dir, FolderMark) }

func touch(dir, name string) error {
	if has, err := HasFile(dir, name); has || err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(dir, name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), disk.Dir(dir).SyncDir("."))
}

// Renew dates a folder's two marks just before its newest backup. A clean-up by age then spares them, and one by count spares the backup
// first and the id next. It does what it can.
func Renew(dir, id, newest string) {
	taken, err := os.Stat(newest)
	if err != nil {
		return
	}
	_ = Mark(dir)
	at := taken.ModTime()
	for _, name := range []string{id, FolderMark} {
		mark := filepath.Join(dir, name)
		// Only a file's owner can choose its time. Another user can make it the present, and must then move the backup's past that.
		if at = at.Add(-time.Millisecond); os.Chtimes(mark, at, at) != nil && truncate(mark) == nil {
			if info, err := os.Stat(mark); err == nil && !info.ModTime().Before(taken.ModTime()) {
				_ = os.Chtimes(newest, time.Time{}, info.ModTime().Add(time.Millisecond))
			}
		}
	}
}

// truncate sets the time of an empty file too, which os.Truncate need not do.
func truncate(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0)
	if err != nil {
		return err
	}
	return file.Close()
}

// MarkedUnasked reports whether a folder has no id, and a backup that is older than its mark. Release 0.7 marked any folder that
// had a backup, even a stray one, so no operator has confirmed that folder.
func MarkedUnasked(dir string) bool {
	mark, err := os.Stat(filepath.Join(dir, FolderMark))
	entries, _ := os.ReadDir(dir) // what cannot be read shows nothing
	return err == nil && !slices.ContainsFunc(entries, isID) && slices.ContainsFunc(entries, func(e fs.DirEntry) bool {
		info, err := e.Info()
		return err == nil && e.Type().IsRegular() && info.ModTime().Before(mark.ModTime()) &&
			(objectName.MatchString(e.Name()) || isBackupFile(filepath.Join(dir, e.Name())))
	})
}

func isID(e fs.DirEntry) bool { return strings.HasPrefix(e.Name(), FolderMark+".") }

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

// Identify returns the name of the file with a folder's id, and makes one if there is none.
func Identify(dir string) (name string, _ error) {
	entries, _ := os.ReadDir(dir) // one that may only be written to gets a further id
	for _, e := range entries {
		if isID(e) {
			return e.Name(), nil
		}
	}
	name = FolderMark + "." + rand.Text()
	return name, touch(dir, name)
}

// KnownFolders remembers, on the machine that takes the backups, what Identify last gave for each path.
type KnownFolders struct{ Dir string }

func (KnownFolders) fileOf(dir string) (string, error) {
	whole, err := filepath.Abs(dir)
	sum := sha256.Sum256([]byte(whole))
	return fmt.Sprintf("%x", sum[:16]), err
}

// At returns "" for a path that has taken no backup.
func (k KnownFolders) At(dir string) (string, error) {
	file, err := k.fileOf(dir)
	if err != nil {
		return "", err
	}
	name, err := disk.ReadIfPresent(disk.Dir(k.Dir), file)
	return strings.TrimSpace(string(name)), err
}

// Remember takes the place of what was known of the path.
func (k KnownFolders) Remember(dir, name string) error {
	file, err := k.fileOf(dir)
	if err == nil {
		err = os.MkdirAll(k.Dir, 0o700)
	}
	if err != nil {
		return err
	}
	return disk.Replace(disk.Dir(k.Dir), file, func(w io.Writer) error {
		_, err := fmt.Fprintln(w, name)
		return err
	})
}
