package guard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The limits of a unit's cgroup bind those below it, but Java, Node.js and Go size themselves by their own cgroup's files.
// A cgroup has such files only if its parent has enabled the controllers, which the parent cannot do while it has processes.
// So while a command runs in a unit that has limits, the unit's other processes are in a cgroup beside the command's.

// othersCgroup is the name of that cgroup.
const othersCgroup = "driftproof-others"

// moveTries bounds the race with processes that fork while they are moved.
const moveTries = 100

// lockTries bounds the wait for a process that was paused with a unit's lock.
const lockTries = 500

// limitsOf returns the limits that a cgroup has and that runtimes read, by the names of their files.
func limitsOf(dir string) map[string]string {
	limits := map[string]string{}
	for _, name := range []string{"cpu.max", "memory.max", "memory.high", "memory.swap.max"} {
		if value, err := os.ReadFile(filepath.Join(dir, name)); err == nil && !strings.HasPrefix(string(value), "max") {
			limits[name] = string(value)
		}
	}
	return limits
}

// enabling returns what cgroup.subtree_control takes to enable the controllers of some limits.
func enabling(limits map[string]string) string {
	var list []string
	for name := range limits {
		controller, _, _ := strings.Cut(name, ".")
		list = append(list, "+"+controller)
	}
	slices.Sort(list)
	return strings.Join(slices.Compact(list), " ")
}

// showLimits copies a unit's limits to a cgroup below it.
func showLimits(unit, dir string) error {
	limits, others := limitsOf(unit), filepath.Join(unit, othersCgroup)
	if len(limits) == 0 {
		return nil
	}
	lock, err := lockOthers(others)
	if err != nil {
		return err
	}
	defer lock.Close()
	err = afterMoving(unit, others, func() error { return writeControl(unit, "cgroup.subtree_control", enabling(limits)) })
	for name, value := range limits {
		if err == nil {
			err = errors.Join(writeControl(others, name, value), writeControl(dir, name, value))
		}
	}
	return err
}

// restoreUnit undoes showLimits once no command is left, since systemd cannot start a process in a unit that is divided.
func restoreUnit(unit string) error {
	others := filepath.Join(unit, othersCgroup)
	if _, err := os.Stat(others); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	lock, err := lockOthers(others)
	if err != nil {
		return err
	}
	defer lock.Close()
	entries, err := os.ReadDir(unit)
	if err != nil || slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return strings.HasPrefix(e.Name(), commandCgroup) }) {
		return err
	}
	if err := writeControl(unit, "cgroup.subtree_control", "-cpu -memory"); err != nil {
		return err
	}
	return afterMoving(others, unit, func() error { return os.Remove(others) })
}

// lockOthers makes the cgroup of a unit's other processes, and keeps other commands from changing the unit until the file is closed.
// No other user can open that file, and so none can hold the lock.
func lockOthers(others string) (f *os.File, err error) {
	path := filepath.Join(others, "cgroup.kill")
	for range lockTries {
		if err := os.Mkdir(others, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
		if f, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o200); err == nil {
			err = os.NewSyscallError("flock", syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB))
			held, _ := f.Stat()
			if named, _ := os.Stat(path); err == nil && os.SameFile(held, named) {
				return f, nil
			}
			err = cmp.Or(err, fs.ErrNotExist) // the lock's last holder has removed the cgroup
			_ = f.Close()
		}
		_ = clock.Sleep(context.Background(), clock.System{}, LookEvery) // a false clock may be frozen
	}
	return nil, fmt.Errorf("locking %s: %w", others, err)
}

// afterMoving moves a cgroup's processes to another, and then takes a step that needs the first to be empty.
func afterMoving(from, to string, step func() error) error {
	for try := 1; ; try++ {
		list, err := os.ReadFile(filepath.Join(from, "cgroup.procs"))
		if err != nil {
			return err
		}
		for field := range strings.FieldsSeq(string(list)) {
			if pid, _ := strconv.Atoi(field); pid > 0 { // 0 is a process of another namespace
				_ = joinCgroup(to, pid) // it may have ended, and the step fails if it has not
			}
		}
		if err := step(); !errors.Is(err, syscall.EBUSY) || try == moveTries {
			return err
		}
	}
}
