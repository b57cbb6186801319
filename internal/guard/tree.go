package guard

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

type process struct {
	pid, parent, group int
	zombie             bool
}

// A tree finds the processes below this one, whatever group or session they have moved to.
type tree struct {
	spared map[int]bool // these and their children do not count
	// groups are the process groups that members made. They give away orphans where those cannot be adopted.
	groups map[int]bool
	// strangers were found to be no members, and are not read again.
	strangers map[int]bool
	refused   map[int]bool

	members []process // as of the last survey
	newest  [2]int    // the machine's newest process id at the last two calls of changed, the earlier first
	calls   int
}

func newTree(spared []process) *tree {
	t := &tree{spared: map[int]bool{}, groups: map[int]bool{}, refused: map[int]bool{}}
	for _, p := range spared {
		t.spared[p.pid] = true
	}
	return t
}

// survey returns the members. It may miss one whose parent exits meanwhile, until the next time.
func (t *tree) survey() ([]process, error) {
	all, skipped, err := listProcesses(t.strangers)
	if err != nil {
		return nil, fmt.Errorf("listing the processes: %w", err)
	}
	children := map[int][]process{}
	for _, p := range all {
		children[p.parent] = append(children[p.parent], p)
	}
	var members []process
	seen := map[int]bool{os.Getpid(): true}
	var addChildren func(parent int)
	add := func(p process) {
		if !seen[p.pid] && !t.spared[p.pid] {
			seen[p.pid], members = true, append(members, p)
			addChildren(p.pid)
		}
	}
	addChildren = func(parent int) {
		for _, child := range children[parent] {
			add(child)
		}
		for _, child := range childrenBut(parent, seen) {
			add(child)
		}
	}
	addChildren(os.Getpid())
	for _, p := range all {
		if t.groups[p.group] {
			add(p)
		}
	}
	groups := map[int]bool{os.Getpid(): t.groups[os.Getpid()]} // a guard's own group is never empty
	for _, p := range members {
		if p.group == p.pid || t.groups[p.group] {
			groups[p.group] = true
		}
	}
	t.members, t.groups, t.strangers = members, groups, skipped
	for _, p := range all {
		if !seen[p.pid] && (p.parent == 0 || t.strangers[p.parent]) {
			t.strangers[p.pid] = true
		}
	}
	return members, nil
}

const (
	// maxProbes is how many new ids are worth reading one by one, instead of listing all processes.
	maxProbes = 100
	// surveyAnyway is how often changed says yes regardless, since some containers make up the newest id.
	surveyAnyway = 25
)

// changed reports whether a survey may find something new. It costs far less on a machine with many processes.
func (t *tree) changed() bool {
	// Each id is read twice, because it is given out a little before its process can be seen.
	from, to := t.newest[0], newestID()
	t.newest = [2]int{t.newest[1], to}
	if t.calls++; t.calls%surveyAnyway == 0 || from == 0 || to < from || to-from > maxProbes {
		return true
	}
	parents := map[int]bool{os.Getpid(): true}
	for _, p := range t.members {
		if group, err := syscall.Getpgid(p.pid); err != nil || group != p.group {
			return true
		}
		parents[p.pid] = true
	}
	for pid := from + 1; pid <= to; pid++ {
		delete(t.strangers, pid) // the id is in new hands
		if p, ok := readProcess(pid); ok && parents[p.parent] {
			return true
		}
	}
	return false
}

// signal sends each member these signals.
func (t *tree) signal(signals ...syscall.Signal) {
	members, _ := t.survey()
	for _, p := range members {
		for _, sig := range signals {
			_ = syscall.Kill(p.pid, sig)
		}
	}
}

// kill sends SIGKILL until it finds no new member. It reports whether any has yet to die.
func (t *tree) kill() (left bool) {
	killed := map[int]bool{}
	for round, found := 0, true; found; round++ {
		if round == 1 {
			t.strangers = nil // the first round is quick, and the second finds a member that has a stranger's old id
		}
		members, _ := t.survey()
		found, left = round == 0, false
		for _, p := range members {
			left = left || !p.zombie
			if killed[p.pid] {
				continue
			}
			killed[p.pid] = true
			err := syscall.Kill(p.pid, syscall.SIGKILL)
			found = found || err == nil
			if errors.Is(err, syscall.EPERM) && !p.zombie && !t.refused[p.pid] {
				t.refused[p.pid] = true
				fmt.Fprintf(os.Stderr, "driftproof: cannot kill the command's process %d, which runs as another user; waiting for it to end\n", p.pid)
			}
		}
	}
	return left
}
