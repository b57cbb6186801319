package server

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// RecordFolder returns the folder under root in which a server records its members. Unrelated clusters on one
// machine may share an id that was not generated, so their records are told apart by the path of the data folder.
func RecordFolder(root, cluster string, id uint64, dataDir string) (string, error) {
	name := fmt.Sprintf("%s.%d", cluster, id)
	if !security.IsGenerated(cluster) {
		path, err := filepath.Abs(dataDir)
		if err != nil {
			return "", err
		}
		sum := sha256.Sum256([]byte(path))
		name += fmt.Sprintf(".%x", sum[:8])
	}
	return filepath.Join(root, name), checkClusterID(cluster)
}

// HasRun reports whether the server whose RecordFolder this is has been a working member.
func HasRun(recordFolder string) bool { return consensus.HasRun(disk.Dir(recordFolder)) }

// NoRecord explains why a server has no folder for its record.
func NoRecord(cause error) error {
	return fmt.Errorf("cannot keep the server's record, which guards against an old disk: %w. "+
		"Give --record-dir a lasting folder on another disk than --dir, or give --no-record and vouch for the servers whenever most of them have rebooted", cause)
}

// record opens the record's folder, for this process alone until undo runs.
func (c *Config) record(undo *teardown, data *folder) (disk.FS, error) {
	if c.RecordDir == "" {
		return c.Record, nil
	}
	dir, err := filepath.Abs(c.RecordDir)
	if err != nil {
		return nil, NoRecord(err)
	} else if err := archive.CheckMounted(dir); err != nil {
		return nil, fmt.Errorf("the disk of the server's record is missing: %w. Mount it, or give another --record-dir if it is gone for good", err)
	} else if err := checkRecordMount(data, dir, archive.MountPoint, archive.MountRoot); err != nil {
		return nil, err
	} else if err := disk.Dir(dir).MkdirAll("."); err != nil {
		return nil, NoRecord(err)
	} else if unix.Access(dir, unix.W_OK) != nil {
		return nil, NoRecord(fmt.Errorf("%s is not writable", dir))
	} else if err := syncNames(dir, archive.MountPoint(dir), func(parent string) error { return disk.Dir(parent).SyncDir(".") }); err != nil {
		return nil, fmt.Errorf("cannot sync the folder of the server's record: %w", err)
	}
	held, err := os.Open(dir)
	if err != nil {
		return nil, NoRecord(err)
	}
	undo.add(held.Close)
	// Some network file systems cannot lock a folder. Two servers still need two witness folders and two addresses.
	if errors.Is(unix.Flock(int(held.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) { //nolint:gosec // a descriptor is small
		return nil, fmt.Errorf("the record %s is in use by another process of server %d: stop one of the two", dir, c.ID)
	}
	return disk.Dir(dir), nil
}

// syncNames saves the name of a folder and of those above it, which an earlier start may have made and not synced.
func syncNames(dir, mountPoint string, sync func(parent string) error) error {
	for ; dir != mountPoint && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if err := sync(filepath.Dir(dir)); err != nil && !cannotBeSynced(err) {
			return err
		}
	}
	return nil
}

// cannotBeSynced is true of a folder in which this user has made nothing.
func cannotBeSynced(err error) bool {
	return errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL)
}

// recordMountFile is in the data folder, and has three lines: the record's folder, the mount point that this was last under, and that mount's root.
// Earlier releases ignore it.
const recordMountFile = "record-mount"

// checkRecordMount keeps a server from beginning a record in a bare mount point. The disk's return would hide that one, and
// bring back an old one, which agrees with an old data folder.
func checkRecordMount(data *folder, dir string, mountPoint, mountRoot func(string) string) error {
	noted, err := disk.ReadFile(data.fs, recordMountFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot read %s: %w: start the server again once it can, or delete that file if the record's disk is mounted", filepath.Join(data.dir, recordMountFile), err)
	}
	was, sameDir := strings.CutPrefix(string(noted), dir+"\n")
	was, rest, whole := strings.Cut(was, "\n")
	if sameDir && whole && filepath.IsAbs(was) && cmp.Or(mountPoint(was), was) != was {
		return fmt.Errorf("the disk of the server's record is missing: it was mounted on %s, and nothing is mounted there now. "+
			"Mount it, or if it is gone for good give another --record-dir or delete %s", was, filepath.Join(data.dir, recordMountFile))
	}
	// A container's volume is always a mount point. If the host's disk is missing, it shows a folder of the disk beneath.
	point := mountPoint(dir)
	root := mountRoot(point)
	if hadRoot, whole := strings.CutSuffix(rest, "\n"); sameDir && whole && was == point && hadRoot != "" && root != "" && root != hadRoot && !HasRun(dir) {
		return fmt.Errorf("the disk of the server's record is missing: the volume %s was the folder %s of its disk, and is now the folder %s, which has no record. "+
			"Mount the disk on the host, or if it is gone for good give another --record-dir or delete %s", was, hadRoot, root, filepath.Join(data.dir, recordMountFile))
	}
	if now := dir + "\n" + point + "\n" + root + "\n"; now != string(noted) {
		if err := disk.WriteFile(data.fs, recordMountFile, []byte(now)); !errors.Is(err, syscall.ENOSPC) { // a full server must start to free space
			return err
		}
	}
	return nil
}
