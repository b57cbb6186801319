package guard

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// ErrNoCgroup says that a command was not started, since its processes could not all be followed.
var ErrNoCgroup = errors.New("the command can have no cgroup")

// commandCgroup begins the name of a command's cgroup.
const commandCgroup = "driftproof-run-"

// unitCgroup returns the folder below which commands get their cgroups. It is this process's cgroup of version 2, unless
// another command has moved this process aside.
func unitCgroup() (string, error) {
	list, _ := os.ReadFile("/proc/self/cgroup") // a system without it has none
	if _, path, found := strings.Cut("\n"+string(list), "\n0::"); found {
		path, _, _ = strings.Cut(path, "\n")
		path = strings.TrimSuffix(path, "/"+othersCgroup) // which may be gone by now
		for _, mount := range []string{"/sys/fs/cgroup", "/sys/fs/cgroup/unified"} {
			if _, err := os.Stat(filepath.Join(mount, path, "cgroup.controllers")); err == nil {
				return filepath.Join(mount, path), nil
			}
		}
	}
	return "", errors.New("the system has none of version 2")
}

// CheckCgroup returns an error that matches ErrNoCgroup if this process can make no cgroup for a command.
func CheckCgroup() error {
	dir, err := newCgroup()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoCgroup, err)
	}
	dropCgroup(dir)
	return nil
}

// newCgroup makes one below this process's own, whose limits therefore still apply. It returns the folder.
func newCgroup() (string, error) {
	unit, err := unitCgroup()
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp(unit, commandCgroup)
	if err != nil {
		return "", err
	}
	if _, err = os.Stat(filepath.Join(dir, "cgroup.kill")); err == nil {
		// A command that changes its user must still be able to read its limits.
		err = errors.Join(os.Chmod(dir, 0o755), showLimits(unit, dir))
	}
	if err != nil {
		dropCgroup(dir)
		return "", err
	}
	return dir, nil
}

// dropCgroup removes an empty cgroup, unless it is gone, and leaves its parent as it was found. It takes "" too.
func dropCgroup(dir string) {
	if dir != "" {
		_ = os.Remove(dir)
		_ = restoreUnit(filepath.Dir(dir)) // or else the next command's end does
	}
}

func joinCgroup(dir string, pid int) error {
	return writeControl(dir, "cgroup.procs", strconv.Itoa(pid))
}

func writeControl(dir, name, value string) error {
	return os.WriteFile(filepath.Join(dir, name), []byte(value), 0o644)
}
