package guard

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// A cgroup holds the guard and every process that the command starts, even while the guard is paused. The kernel does not
// empty one when its owner dies, so a sentinel does that once the guard's end of a pipe has closed. The sentinel is a shell in
// a session of its own, so that no signal for this program's name or process groups reaches it.
type cgroup struct {
	dir      string
	sentinel *exec.Cmd
	lifeline int // the guard's end of the pipe, which it inherits
}

// sentinelScript also removes the cgroup, and any that the command has made in it. It gives the processes 5 s to die.
const sentinelScript = `trap '' HUP INT TERM; read -r _; echo 1 >"$CGROUP/cgroup.kill"; tries=0
until rmdir "$CGROUP" || find "$CGROUP" -depth -type d -exec rmdir {} + || [ $((tries += 1)) -gt 100 ]; do sleep 0.05; done`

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

// newCgroup makes one below this process's own, whose limits therefore still apply.
func newCgroup() (_ *cgroup, err error) {
	parent, err := ownCgroup()
	if err != nil {
		return nil, err
	}
	g := &cgroup{sentinel: exec.Command("/bin/sh", "-c", sentinelScript)}
	if g.dir, err = os.MkdirTemp(parent, "driftproof-run-"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = os.Remove(g.dir)
		}
	}()
	if _, err := os.Stat(filepath.Join(g.dir, "cgroup.kill")); err != nil {
		return nil, err
	}
	read, write, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer read.Close()
	defer write.Close()
	g.sentinel.Stdin, g.sentinel.Env = read, []string{"CGROUP=" + g.dir, "PATH=/usr/bin:/bin:" + os.Getenv("PATH")}
	g.sentinel.Dir, g.sentinel.SysProcAttr = "/", &syscall.SysProcAttr{Setsid: true}
	if err := g.sentinel.Start(); err != nil {
		return nil, err
	}
	if g.lifeline, err = unix.Dup(int(write.Fd())); err != nil {
		return nil, os.NewSyscallError("dup", err)
	}
	return g, nil
}

// admit takes the guard, before that has started the command.
func (g *cgroup) admit(guard int) error {
	return os.WriteFile(filepath.Join(g.dir, "cgroup.procs"), []byte(strconv.Itoa(guard)), 0)
}
