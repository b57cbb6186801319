package guard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// ErrNoCgroup says that a command was not started, since its processes could not all be followed.
var ErrNoCgroup = errors.New("the command can have no cgroup")

const (
	// commandCgroup begins the name of a command's cgroup.
	commandCgroup = "driftproof-run-"
	// lockTries bounds the wait for a process that was paused with a unit's lock.
	lockTries = 250
)

// ownCgroup returns the folder of this process's cgroup of version 2.
func ownCgroup() (string, error) {
	list, _ := os.ReadFile("/proc/self/cgroup") // a system without it has none
	if _, path, found := strings.Cut("\n"+string(list), "\n0::"); found {
		path, _, _ = strings.Cut(path, "\n")
		for _, mount := range []string{"/sys/fs/cgroup", "/sys/fs/cgroup/unified"} {
			if _, err := os.Stat(filepath.Join(mount, path, "cgroup.controllers")); err == nil {
				return filepath.Join(mount, path), nil
			}
		}
	}
	return "", errors.New("the system has none of version 2")
}

// unitCgroup returns the folder below which commands get their cgroups.
func unitCgroup() (string, error) {
	own, err := ownCgroup()
	if filepath.Base(own) == othersCgroup {
		return filepath.Dir(own), err
	}
	return own, err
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
	var dir string
	err = locked(unit, func() (err error) {
		if dir, err = os.MkdirTemp(unit, commandCgroup); err != nil {
			return err
		}
		if _, err := os.Stat(filepath.Join(dir, "cgroup.kill")); err != nil {
			return err
		}
		// A command that changes its user must still be able to read its limits.
		return errors.Join(os.Chmod(dir, 0o755), showLimits(unit, dir))
	})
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
		_ = locked(filepath.Dir(dir), func() error { return restoreUnit(filepath.Dir(dir)) }) // or else the next command's end does
	}
}

// locked keeps the commands of one unit from changing its cgroups at the same time.
func locked(unit string, change func() error) error {
	f, err := os.Open(unit)
	if err != nil {
		return err
	}
	defer f.Close()
	for range lockTries {
		if err = unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
			return change()
		}
		_ = clock.Sleep(context.Background(), clock.System{}, LookEvery) // a false clock may be frozen
	}
	return &fs.PathError{Op: "lock", Path: unit, Err: err}
}

func joinCgroup(dir string, pid int) error {
	return writeControl(dir, "cgroup.procs", strconv.Itoa(pid))
}

func writeControl(dir, name, value string) error {
	return os.WriteFile(filepath.Join(dir, name), []byte(value), 0o644)
}
