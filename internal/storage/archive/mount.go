package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// The mount point of a share that is not mounted is an empty folder. It takes uploads and reads them back, and
// the share hides them when it returns. These checks tell the two apart. See journal/archive-checks.md.

// Claim makes the cluster's own folder in the archive, so that CheckPresent can tell later whether it is the same archive.
func (a *Archive) Claim() error {
	f, ok := a.bucket.(Folder)
	if !ok {
		return nil
	}
	if err := f.checkMounted(); err != nil {
		return err
	}
	return errors.Join(f.FS.MkdirAll(f.path(".")), f.FS.SyncDir("."))
}

// CheckPresent fails if the archive is a folder that lacks the cluster's own. A missing bucket fails every request anyway.
func (a *Archive) CheckPresent() error {
	f, ok := a.bucket.(Folder)
	if !ok {
		return nil
	}
	_, err := f.FS.List(f.path("."))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the archive no longer has the cluster's folder %q: check that it is mounted. If it is a new archive, or all of it is lost, create that folder in it", f.Dir)
	}
	return err
}

// checkTables fails if the machine is set up to mount something on a folder, and has not. It passes where the tables cannot be read.
func checkTables(folder, wanted, mounted string) error {
	if resolved, err := filepath.EvalSymlinks(folder); err == nil {
		folder, _ = filepath.Abs(resolved)
	}
	isWanted, _ := listsMountPoint(wanted, folder)
	if isMounted, known := listsMountPoint(mounted, folder); isWanted && known && !isMounted {
		return fmt.Errorf("%s lists the archive's folder, and nothing is mounted there", wanted)
	}
	return nil
}

// listsMountPoint looks in a file of the format of /etc/fstab.
func listsMountPoint(table, folder string) (listed, known bool) {
	text, err := os.ReadFile(table)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 1 && fields[0][0] != '#' && filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")) == folder {
			return true, true
		}
	}
	return false, err == nil
}
