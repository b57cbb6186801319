package guard

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// surveyEvery is how often the guard looks for new process groups, for the kernel to kill if the guard dies.
const surveyEvery = 2 * LookEvery

// ErrNoCaller means that Main was reached other than through Start.
var ErrNoCaller = errors.New("the guard has no caller")

// guard leads the process group in which the command starts.
type guard struct {
	Spec
	clock       clock.Clock
	callerGroup int
	tree        *tree
	backstop    *backstop
	pid         int // of the command's first process, until it has exited
	result      Result
	killing     bool
	lastLook    clock.Instant
	lastSurvey  clock.Instant
}

// Main is the guard's whole work. It returns once no process of the command is left.
func Main(clk clock.Clock) error {
	fd, err := strconv.Atoi(os.Getenv(socketEnv))
	if err != nil || syscall.Getpgrp() != os.Getpid() {
		return ErrNoCaller
	}
	unix.CloseOnExec(fd)
	socket := os.NewFile(uintptr(fd), "caller")
	// Signals to the group reach the guard too. It catches them, since the command would inherit ignored ones.
	dropped := make(chan os.Signal, 1)
	for sig := syscall.Signal(1); sig < 32; sig++ {
		if !signal.Ignored(sig) {
			signal.Notify(dropped, sig)
		}
	}
	g := &guard{clock: clk, tree: newTree(nil)}
	g.tree.groups[os.Getpid()] = true
	g.callerGroup, _ = syscall.Getpgid(os.Getppid())
	from := gob.NewDecoder(socket)
	if from.Decode(&g.Spec) != nil {
		return nil // the caller has died
	}
	if g.Lifeline != 0 {
		unix.CloseOnExec(g.Lifeline)
	}
	if err := adoptOrphans(); err != nil {
		return err
	}
	if g.backstop, err = newBackstop(); err != nil {
		return fmt.Errorf("tying the command to its guard: %w", err)
	}
	if g.start() {
		g.watch(from)
	}
	_ = gob.NewEncoder(socket).Encode(g.result)
	return nil
}

func (g *guard) start() bool {
	g.lastLook = g.clock.Boot()
	left := g.Deadline.Sub(g.lastLook)
	if g.result.Stopped = left <= g.Grace; g.result.Stopped {
		return false
	}
	g.setBackstop(left)
	cmd := exec.Cmd{Path: g.Path, Args: g.Args, Env: g.Env, Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr}
	if err := cmd.Start(); err != nil {
		g.result.NotStarted = syscall.EINVAL
		errors.As(err, &g.result.NotStarted)
		return false
	}
	g.pid = cmd.Process.Pid
	g.backstop.add(-g.pid)         // the group that it may make, as timeout does at once
	signal.Ignore(syscall.SIGTTOU) // so that the terminal can be handed over
	return true
}

func (g *guard) watch(from *gob.Decoder) {
	orders := make(chan order)
	go func() {
		defer close(orders)
		for o := (order{}); from.Decode(&o) == nil; o = (order{}) {
			orders <- o
		}
	}()
	changes := make(chan syscall.WaitStatus)
	go reap(g.pid, changes)
	look := wake.NewBell()
	timer := g.clock.AfterFunc(0, func() {
		look.Ring()
	})
	for {
		select {
		case o, open := <-orders:
			if !open {
				orders, g.killing = nil, true
			} else {
				g.obey(o)
			}
		case status, open := <-changes:
			if !open {
				return
			}
			g.note(status)
		case <-look:
		}
		timer.Reset(g.look())
	}
}

// reap waits for all children, adopted ones too, and passes on what becomes of one. It closes the channel when none is left.
func reap(pid int, changes chan<- syscall.WaitStatus) {
	defer close(changes)
	for {
		var status syscall.WaitStatus
		switch changed, err := syscall.Wait4(-1, &status, syscall.WUNTRACED, nil); {
		case errors.Is(err, syscall.EINTR):
		case err != nil:
			return
		case changed == pid:
			if changes <- status; status.Exited() || status.Signaled() {
				pid = 0
			}
		}
	}
}

func (g *guard) obey(o order) {
	switch {
	case o.Signal != 0:
		g.survey()
		_ = syscall.Kill(0, o.Signal)
		if group, err := syscall.Getpgid(g.pid); g.pid != 0 && err == nil && group == g.pid {
			_ = syscall.Kill(-group, o.Signal)
		}
	case !g.result.Stopped || o.Deadline < g.Deadline:
		g.Deadline = o.Deadline
	}
}

// note acts on a change of the command's first process. It gets the terminal only when it stops for
// want of it, which leaves the terminal to a pager further down the pipeline.
func (g *guard) note(status syscall.WaitStatus) {
	switch stop := status.StopSignal(); {
	case status.Exited() || status.Signaled():
		g.result.Status, g.pid, g.killing = status, 0, true
	case stop == unix.SIGTSTP, (stop == unix.SIGTTIN || stop == unix.SIGTTOU) && passTerminal(g.callerGroup, os.Getpid()):
		_ = syscall.Kill(0, unix.SIGCONT)
	}
}

// look does what is due, and returns the time until the next look.
func (g *guard) look() time.Duration {
	now := g.clock.Boot()
	if now < g.lastLook { // nothing says how much time has really passed
		g.Deadline = now
	}
	left := g.Deadline.Sub(now)
	g.setBackstop(left)
	if !g.killing && !g.result.Stopped && left <= g.Grace {
		g.result.Stopped = true
		g.tree.signal(syscall.SIGTERM, syscall.SIGCONT)
	}
	g.lastLook = now
	if g.killing = g.killing || left <= 0; g.killing {
		g.tree.kill()
		return LookEvery
	}
	if now.Sub(g.lastSurvey).Abs() >= surveyEvery {
		if g.lastSurvey = now; g.tree.changed() {
			g.survey()
		}
	}
	// A survey is slow on a busy machine, and the next signal may have fallen due during it.
	due := g.Deadline
	if !g.result.Stopped {
		due = due.Add(-g.Grace)
	}
	return min(LookEvery, due.Sub(g.clock.Boot()))
}

// setBackstop has the kernel act for a guard that is paused. The kernel knows no false clock.
func (g *guard) setBackstop(left time.Duration) {
	if _, isTrue := g.clock.(clock.System); isTrue && left+overdue > 0 {
		g.backstop.fireIn(left + overdue)
	}
}

// survey brings the backstop's targets up to date.
func (g *guard) survey() {
	members, err := g.tree.survey()
	if err != nil {
		return
	}
	targets := map[int]bool{-os.Getpid(): true}
	if g.pid != 0 {
		targets[-g.pid] = true
	}
	for _, p := range members {
		if g.tree.groups[p.group] {
			targets[-p.group] = true
		} else {
			targets[p.pid] = true
		}
	}
	g.backstop.set(targets)
}
