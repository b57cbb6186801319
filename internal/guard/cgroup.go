package guard

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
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

// newCgroup makes one below this process's own, whose limits therefore still apply. It returns the folder.
func newCgroup() (string, error) {
	parent, err := ownCgroup()
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp(parent, "driftproof-run-")
	if err != nil {
		return "", err
	}
	if _, err := os.Stat(filepath.Join(dir, "cgroup.kill")); err != nil {
		return "", errors.Join(err, os.Remove(dir))
	}
	return dir, nil
}

func joinCgroup(dir string, pid int) error {
	return os.WriteFile(filepath.Join(dir, "cgroup.procs"), []byte(strconv.Itoa(pid)), 0)
}
