package guard

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// A sentinel kills every process that the command has started, even while the guard was paused, once the guard's end of a pipe has
// closed. It is a shell in a session of its own, so that no signal for this program's name or process groups reaches it.
//
// It finds them in a cgroup. Where none can be had and the caller allows that, it finds them by a mark: a random value of a resource limit that Linux
// does not enforce, which every descendant inherits, and which /proc shows.
type sentinel struct {
	shell    *exec.Cmd
	cgroup   string // the folder, or ""
	lifeline int    // the guard's end of the pipe, which it inherits
}

// sentinelScript reads a pattern of the marks, if those are used, from the pipe. It searches until it has twice found no new process, since one can
// fork and exit during a search. It also removes the cgroup, and any that the command has made in it, for which it waits up to 5 s.
const sentinelScript = `trap '' HUP INT TERM; read -r mark; read -r _; killed=' ' quiet=0 tries=0
while [ "$mark" ] && [ $((quiet += 1)) -le 2 ]; do
	for file in $(grep -ls "^Max file locks  *$mark " /proc/[0-9]*/limits); do
		pid=${file#/proc/}; pid=${pid%/limits}
		case $killed in *" $pid "*) ;; *) kill -9 "$pid"; killed="$killed$pid " quiet=0 ;; esac
	done
done
[ "$CGROUP" ] || exit; echo 1 >"$CGROUP/cgroup.kill"
until rmdir "$CGROUP" || find "$CGROUP" -depth -type d -exec rmdir {} + || [ $((tries += 1)) -gt 100 ]; do sleep 0.05; done`

func newSentinel(needsCgroup bool) (*sentinel, error) {
	read, write, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer read.Close()
	defer write.Close()
	s := &sentinel{shell: exec.Command("/bin/sh", "-c", sentinelScript)}
	if s.cgroup, err = newCgroup(); err != nil && needsCgroup { // or else the mark serves
		return nil, err
	}
	s.shell.Stdin, s.shell.Env = read, []string{"CGROUP=" + s.cgroup, "PATH=/usr/bin:/bin:" + os.Getenv("PATH")}
	s.shell.Dir, s.shell.SysProcAttr = "/", &syscall.SysProcAttr{Setsid: true}
	if err := s.shell.Start(); err != nil {
		dropCgroup(s.cgroup)
		return nil, err
	}
	if s.lifeline, err = unix.Dup(int(write.Fd())); err != nil {
		return nil, os.NewSyscallError("dup", err)
	}
	return s, nil
}

// watch takes the guard, before that has started the command.
func (s *sentinel) watch(guard int, needsCgroup bool) error {
	if s.cgroup != "" {
		if err := joinCgroup(s.cgroup, guard); err == nil || needsCgroup {
			return err
		}
	}
	mark, pattern := newMark(ownMark())
	if err := setMark(guard, mark); err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "driftproof: the command has no cgroup, so a process group that it starts through su could outlive the lease "+
		"if this program and its guard are both paused or killed")
	_, err := unix.Write(s.lifeline, fmt.Appendln(nil, pattern))
	return os.NewSyscallError("write", err)
}

// newMark returns a mark, and a pattern for grep. A command's own sentinel is killed with any command that it runs under. So a nested
// mark differs from the inherited one only in its last nine digits, and the outermost pattern takes any digits there.
func newMark(inherited uint64) (mark uint64, pattern string) {
	const least, count, nested = 4e9, 5e9, 1e9
	if family := inherited / nested; family >= least && family < least+count {
		mark = family*nested + 1 + rand.Uint64N(nested-1)
		return mark, fmt.Sprint(mark)
	}
	family := least + rand.Uint64N(count)
	return family * nested, fmt.Sprintf(`%d[0-9]\{9\}`, family)
}
