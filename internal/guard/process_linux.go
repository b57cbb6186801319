package guard

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// adoptOrphans makes this process the parent of any descendant whose own parent exits.
func adoptOrphans() error {
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
}

// listProcesses returns the processes that are not in skip, and those of skip that still exist.
func listProcesses(skip map[int]bool) (all []process, skipped map[int]bool, err error) {
	dir, err := os.Open("/proc")
	if err != nil {
		return nil, nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(-1)
	skipped = make(map[int]bool, len(skip))
	for _, name := range names {
		if pid, err := strconv.Atoi(name); err != nil {
			continue
		} else if skip[pid] {
			skipped[pid] = true
		} else if p, ok := readProcess(pid); ok {
			all = append(all, p)
		}
	}
	return all, skipped, err
}

func readProcess(pid int) (p process, ok bool) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return p, false
	}
	// The fields follow the program's name, which is in parentheses and may hold any of its own.
	var state string
	_, err = fmt.Sscan(string(stat[bytes.LastIndexByte(stat, ')')+1:]), &state, &p.parent, &p.group)
	p.pid, p.zombie = pid, state == "Z"
	return p, err == nil && state != "X"
}

// childrenBut returns a process's children, except the known ones. It finds those that hidepid keeps out of /proc,
// such as any that may not be traced.
func childrenBut(parent int, known map[int]bool) (found []process) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parent))
	for _, list := range lists {
		text, _ := os.ReadFile(list) // the thread may have ended
		for field := range strings.FieldsSeq(string(text)) {
			pid, err := strconv.Atoi(field)
			if err != nil || known[pid] {
				continue
			}
			if group, err := unix.Getpgid(pid); err == nil {
				var exit unix.Siginfo // only a process's own child can be asked, and any other becomes that once its parent is killed
				_ = unix.Waitid(unix.P_PID, pid, &exit, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
				found = append(found, process{pid: pid, parent: parent, group: group, zombie: exit.Signo != 0})
			}
		}
	}
	return found
}

// newestID returns the id that was last given to a process or thread, or 0 if that is unknown.
func newestID() int {
	line, _ := os.ReadFile("/proc/loadavg")
	id, _ := strconv.Atoi(string(bytes.TrimSpace(line[bytes.LastIndexByte(line, ' ')+1:])))
	return id
}

// ownMark returns the value of the limit that holds this process's mark, if it has one.
func ownMark() uint64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_LOCKS, &limit) // it fails only for a bad resource
	return limit.Cur
}

// setMark gives a process the sentinel's mark.
func setMark(pid int, mark uint64) error {
	return os.NewSyscallError("prlimit", unix.Prlimit(pid, unix.RLIMIT_LOCKS, &unix.Rlimit{Cur: mark, Max: unix.RLIM_INFINITY}, nil))
}
