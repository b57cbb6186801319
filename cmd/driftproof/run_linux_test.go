package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/guard"
)

// worker ignores SIGTERM, notes its id, and keeps the output of `run` open while it lives.
const worker = `trap '' TERM USR1; echo $$ >>pids; echo started; exec sleep 600`

// escapes are commands that take a worker, which is their $0, out of the process group that they start in.
var escapes = map[string]string{
	"same group":  `sh -c "$0" &`,
	"timeout":     `timeout 600 sh -c "$0" &`,
	"new session": `setsid sh -c "$0" &`,
	"daemon":      `(setsid sh -c 'sh -c "$0" &' "$0" &);`,
}

// escaped is a `run` whose command has started a worker in every way of escapes.
type escaped struct {
	*command
	guard   int
	workers []int
}

func startEscaped(s shell, shard, lease string) escaped {
	s.dir = s.TempDir()
	script := `echo $PPID >guard; echo $$ >>pids; trap '' USR1 TERM; `
	for _, escape := range escapes {
		script += escape + " "
	}
	script += `trap 'echo signalled' USR1; trap 'echo warned' TERM; echo started; while :; do read line && exit 5; done`
	e := escaped{command: s.start("run", shard, "--lease", lease, "--", "sh", "-c", script, worker)}
	eventually(s.T, "the workers", func() bool { return strings.Count(e.stdout.String(), "started") == len(escapes)+1 })
	ids := func(file string) (all []int) {
		for id := range strings.FieldsSeq(string(must(os.ReadFile(filepath.Join(s.dir, file))))) {
			all = append(all, must(strconv.Atoi(id)))
		}
		return all
	}
	e.guard, e.workers = ids("guard")[0], ids("pids")
	s.Cleanup(func() {
		for _, pid := range e.alive() {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
	})
	// The guard looks for new groups before it passes on a signal.
	_ = e.Signal(syscall.SIGUSR1)
	e.shows("signalled")
	s.equal(len(e.alive()), len(escapes)+1)
	return e
}

func state(pid int) byte {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return 'X'
	}
	return stat[bytes.LastIndexByte(stat, ')')+2]
}

func (e escaped) alive() (pids []int) {
	for _, pid := range e.workers {
		if s := state(pid); s != 'Z' && s != 'X' {
			pids = append(pids, pid)
		}
	}
	return pids
}

func pause(t *testing.T, pids ...int) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, syscall.SIGSTOP)
		eventually(t, "the pause", func() bool { return state(pid) == 'T' })
	}
}

func TestRunLeavesNoProcessBehind(t *testing.T) {
	cluster, _ := newCluster(t, 1)
	for name, c := range map[string]struct {
		lease string
		fault func(shell, escaped, string)
		code  int
		shows []string
	}{
		"exit":    {"1h", func(_ shell, e escaped, _ string) { e.send("\n") }, 5, nil},
		"revoked": {"5s", func(s shell, _ escaped, shard string) { s.ok("revoke", shard) }, 76, []string{"warned", "lost"}},
		"killed":  {"1h", func(_ shell, e escaped, _ string) { _ = e.Signal(os.Kill) }, -1, nil},
		"guard-killed": {"1h", func(_ shell, e escaped, _ string) {
			_ = syscall.Kill(e.guard, syscall.SIGKILL)
		}, 137, []string{"guard"}},
		"both-killed": {"1h", func(s shell, e escaped, _ string) {
			pause(s.T, e.PID()) // so that neither can act on the other's death
			_ = syscall.Kill(e.guard, syscall.SIGKILL)
			_ = e.Signal(os.Kill)
		}, -1, nil},
		"paused":       {"5s", func(s shell, e escaped, shard string) { outlast(s, e, shard, e.PID()) }, 76, []string{"warned"}},
		"guard-paused": {"5s", func(s shell, e escaped, _ string) { pause(s.T, e.guard) }, 137, []string{"guard"}},
		"both-paused":  {"5s", func(s shell, e escaped, shard string) { outlast(s, e, shard, e.PID(), e.guard) }, 76, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster
			s.T = t
			e := startEscaped(s, name, c.lease)
			c.fault(s, e, name)
			e.exits(c.code, c.shows...)
			eventually(t, "the workers' end", func() bool { return len(e.alive()) == 0 })
		})
	}
}

// outlast pauses processes until another holder has had the shard, and checks that no worker was left by then.
func outlast(s shell, e escaped, shard string, pids ...int) {
	defer e.Signal(syscall.SIGCONT) //nolint:errcheck // it may have ended
	pause(s.T, pids...)
	next := s.start("run", shard, "--", "echo", "next")
	next.shows("next")
	s.equal(fmt.Sprint(e.alive()), "[]")
}

func TestRunSignalsACommandThatHasItsOwnGroup(t *testing.T) {
	s, _ := newCluster(t, 1)
	run := s.start("run", "job", "--", "setsid", "sh", "-c", `trap 'exit 3' TERM; echo started; sleep 600 & wait`)
	run.shows("started")
	_ = run.Signal(syscall.SIGTERM)
	run.exits(3)
}

func TestRunKeepsTheShellsFilesAndSignals(t *testing.T) {
	s, _ := newCluster(t, 1)
	const show = `sh -c 'grep SigIgn /proc/$$/status; ls /proc/$$/fd; echo three >&3'`
	under := func(prefix string) string {
		return s.startProgram("sh", "-c", `trap '' HUP; `+prefix+show+` 3>&1`, must(os.Executable())).exits(0)
	}
	s.equal(under(`"$0" run job -- `), under(""))
}

func TestRunSparesProcessesThatItDidNotStart(t *testing.T) {
	s, _ := newCluster(t, 1)
	run := s.startProgram("sh", "-c", `sleep 600 >/dev/null 2>&1 & echo $! >earlier; exec "$0" run job -- sh -c 'kill -9 $PPID; sleep 600'`, must(os.Executable()))
	run.exits(137)
	e := escaped{workers: []int{must(strconv.Atoi(strings.TrimSpace(string(must(os.ReadFile(filepath.Join(s.dir, "earlier")))))))}}
	s.equal(len(e.alive()), 1)
	_ = syscall.Kill(e.workers[0], syscall.SIGKILL)
}

const withNoCgroups = `exec unshare --mount sh -c 'mount -t tmpfs none /sys/fs/cgroup && exec "$@"' sh "$@"`

// canHideCgroups is false for most users, who rarely get a cgroup anyway.
func canHideCgroups() bool { return exec.Command("sh", "-c", withNoCgroups, "sh", "true").Run() == nil }

func TestRunStartsNoCommandThatCanHaveNoCgroup(t *testing.T) {
	s, _ := newCluster(t, 1)
	s = s.with("DRIFTPROOF_NO_CGROUP=false")
	if guard.CheckCgroup() == nil {
		if in := s.ok("run", "job", "--", "cat", "/proc/self/cgroup"); !strings.Contains(in, "/driftproof-run-") {
			t.Errorf("the command ran in\n%s", in)
		}
		if !canHideCgroups() {
			return
		}
	}
	launcher := map[bool]string{true: withNoCgroups, false: `exec "$@"`}[canHideCgroups()]
	run := func(flags ...string) *command {
		return s.startProgram("sh", slices.Concat([]string{"-c", launcher, "sh", must(os.Executable()), "run", "job"}, flags, []string{"--", "echo", "ran"})...)
	}
	s.equal(run().exits(1, "can have no cgroup", "--no-cgroup"), "")
	s.equal(run("--no-cgroup").exits(0), "ran\n")
}

func TestRunEndsAGroupThatItsGuardNeverSaw(t *testing.T) {
	s, _ := newCluster(t, 1)
	launchers := map[string]string{"killed": `exec "$@"`, "paused": `exec "$@"`}
	if canHideCgroups() {
		launchers["killed-with-no-cgroup"] = withNoCgroups
	}
	for fault, launcher := range launchers {
		e := escaped{command: s.startProgram("sh", "-c", launcher, "sh", must(os.Executable()), "run", fault, "--lease", "5s", "--", "sh", "-c",
			`echo $PPID; read line; setsid env -i sh -c 'echo $$ started; exec sleep 600 >/dev/null 2>&1' & wait`)}
		eventually(t, "the guard's id", func() bool { return strings.Contains(e.stdout.String(), "\n") }) // a warning may come first
		if fault == "killed-with-no-cgroup" {
			e.shows("the command has no cgroup")
		}
		must(fmt.Sscan(e.stdout.String(), &e.guard))
		pause(t, e.PID(), e.guard)
		e.send("\n")
		e.shows("started")
		e.workers = make([]int, 1)
		must(fmt.Sscan(e.stdout.String(), &e.guard, &e.workers[0]))
		if fault != "paused" {
			_, _ = syscall.Kill(e.guard, syscall.SIGKILL), e.Signal(os.Kill)
		}
		s.ok("run", fault, "--", "true")
		for _, pid := range e.alive() {
			t.Errorf("a process outlived the lease when both were %s", fault)
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
		_ = e.Signal(syscall.SIGCONT)
	}
}
