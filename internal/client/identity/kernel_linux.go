package identity

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const zfsMagic = 0x2fc12fc1

// localFileSystems are those whose locks the kernel keeps by itself.
var localFileSystems = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, zfsMagic, unix.F2FS_SUPER_MAGIC,
	unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC}

func bootID() (string, error) {
	text, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	id := strings.TrimSpace(string(text))
	if err == nil && id == "" {
		err = errors.New("the kernel's boot id is hidden")
	}
	return id, err
}

// lockLocal fails if the file is locked already.
func lockLocal(file *os.File) (device, inode uint64, err error) {
	var system unix.Statfs_t
	var stat unix.Stat_t
	fd := int(file.Fd())
	if err := errors.Join(unix.Fstatfs(fd, &system), unix.Fstat(fd, &stat)); err != nil {
		return 0, 0, err
	} else if !slices.Contains(localFileSystems, uint32(system.Type)) {
		return 0, 0, fmt.Errorf("its file system, of type %#x, is %w", system.Type, ErrNotLocal)
	}
	return stat.Dev, stat.Ino, unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB)
}
