package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The mount point of a share that is not mounted is an empty folder. It takes uploads and reads them back, and
// the share hides them when it returns. These checks tell the two apart. See journal/archive-checks.md.

const mountTable = "/proc/self/mounts"

// networkTypes are the file systems that cannot be the machine's own disk.
var networkTypes = []string{"nfs", "nfs4", "cifs", "smb3", "ceph", "lustre", "fuse.ceph-fuse", "fuse.glusterfs", "fuse.sshfs",
	"fuse.rclone", "fuse.s3fs", "fuse.gcsfuse", "fuse.juicefs"}

// MakeFolderOnShare sees that the cluster's own folder is in the archive, which CheckPresent demands. It makes that folder only on a share.
// On a local disk nothing tells an archive from a mount point, so there the operator does.
func (a *Archive) MakeFolderOnShare() error {
	f, ok := a.bucket.(*detached)
	if !ok {
		return nil
	}
	return f.doInTime(f.makeOnShare)
}

func (f Folder) makeOnShare() error {
	if _, err := f.FS.List(f.path(".")); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := f.checkMounted(); err != nil {
		return err
	}
	if f.Local != nil && f.Local() {
		return fmt.Errorf("the archive's folder is not on a network file system, so it may be a mount point with nothing mounted: "+
			"mount the share, or if this is the right disk, create the folder %q in it", f.Dir)
	}
	return errors.Join(f.FS.MkdirAll(f.path(".")), f.FS.SyncDir("."))
}

// RemoveFolder removes the cluster's own folder if it is empty. Under a mount point it would pass for an archive that the operator has set up.
func (a *Archive) RemoveFolder() {
	if f, ok := a.bucket.(*detached); ok && f.Dir != "" {
		_ = f.doInTime(func() error { // nothing more can be done
			if err := f.FS.Remove(f.path(".")); err != nil {
				return err
			}
			return f.FS.SyncDir(".")
		})
	}
}

// IsFolder reports whether CheckPresent tells anything of this archive.
func (a *Archive) IsFolder() bool {
	_, ok := a.bucket.(*detached)
	return ok
}

// CheckPresent fails if the archive is a folder that lacks the cluster's own. Any bucket passes.
func (a *Archive) CheckPresent() error {
	f, ok := a.bucket.(*detached)
	if !ok {
		return nil
	}
	return f.doInTime(f.checkPresent)
}

// IsRemote reports whether the archive is known not to be on this machine's own disks.
func (a *Archive) IsRemote() bool {
	f, ok := a.bucket.(*detached)
	if !ok || f.Local == nil {
		return !ok
	}
	ctx, cancel := clock.WithTimeout(context.Background(), a.clock, callTimeout)
	defer cancel()
	remote, _ := detach(ctx, f, func() (bool, error) { return !f.Local(), nil }) // or else it is not known
	return remote
}

type claimed struct{}

func needsClaim(ctx context.Context) bool { return ctx.Value(claimed{}) != nil }

// PutClaimed is Put, but it never makes the cluster's own folder. The share may have been unmounted since CheckPresent.
func (a *Archive) PutClaimed(ctx context.Context, name string, data *io.SectionReader) error {
	return a.Put(context.WithValue(ctx, claimed{}, true), name, data)
}

func (f Folder) checkPresent() error {
	_, err := f.FS.List(f.path("."))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the archive no longer has the cluster's folder %q: check that it is mounted. If it is a new archive, or all of it is lost, create that folder in it", f.Dir)
	}
	return err
}

// CheckMounted fails if the machine is set up to mount something on a path or above it, and has not. The path need not exist.
func CheckMounted(path string) error { return checkTables(path, "/etc/fstab", mountTable) }

// checkTables passes where the tables cannot be read.
func checkTables(path, wanted, mounted string) error {
	wants, _ := readTable(wanted)
	mounts, err := readTable(mounted)
	for path = resolve(path); err == nil && path != filepath.Dir(path) && mounts[path] == ""; path = filepath.Dir(path) {
		if wants[path] != "" {
			return fmt.Errorf("%s lists the folder %q, and nothing is mounted there", wanted, path)
		}
	}
	return nil
}

// onNetwork reports whether a table of mounts shows a folder to be on a network file system.
func onNetwork(folder, mounted string) bool {
	mounts, _ := readTable(mounted)
	folder = resolve(folder)
	for mounts[folder] == "" && folder != filepath.Dir(folder) {
		folder = filepath.Dir(folder)
	}
	return slices.Contains(networkTypes, mounts[folder])
}

// resolve follows the links in as much of a path as exists.
func resolve(path string) string {
	path, _ = filepath.Abs(path)
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	} else if above := filepath.Dir(path); len(above) < len(path) {
		return filepath.Join(resolve(above), filepath.Base(path))
	}
	return path
}

// readTable returns the type of file system at each mount point in a file of the format of /etc/fstab. A later line covers an earlier one.
func readTable(table string) (map[string]string, error) {
	text, err := os.ReadFile(table)
	types := map[string]string{}
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 2 && fields[0][0] != '#' {
			types[filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " "))] = fields[2]
		}
	}
	return types, err
}
