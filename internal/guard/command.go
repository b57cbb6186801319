// Package guard runs a command so that neither it nor any process that it starts outlives a deadline,
// or the caller. The command's parent is a guard: a second copy of this program, which keeps the
// deadline while the caller is paused, and kills the command when the caller dies. On Linux, the kernel
// does both for the guard in turn, and a sentinel catches the processes that the guard had not seen by then.
package guard

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// Margin is the time to allow after the deadline, for a late timer and for the kernel to carry out the kill.
	Margin = 50 * time.Millisecond
	// LookEvery bounds how late a jump of the clock is noticed, since timers do not count suspension.
	LookEvery = 20 * time.Millisecond
	// overdue is how long after the deadline a guard that has not finished is itself killed.
	overdue = Margin / 2

	// socketEnv holds the number of the guard's end of the socket.
	socketEnv = "DRIFTPROOF_GUARD"
)

// Spec describes a command. It runs on the caller's standard files.
type Spec struct {
	Path      string
	Args, Env []string
	// Deadline is on the boot clock. Grace before it, all the command's processes get SIGTERM, and then
	// the deadline can no longer be put off. At the deadline they get SIGKILL.
	Deadline clock.Instant
	Grace    time.Duration
	// NeedsCgroup has Start fail with ErrNoCgroup where the command can have none.
	NeedsCgroup bool
	// Lifeline is set by Start. It is a descriptor that the guard keeps from the command, or 0.
	Lifeline int
}

// An order is a signal to pass on, or else a new deadline.
type order struct {
	Signal   syscall.Signal
	Deadline clock.Instant
}

// Result says how a command ended. None of its processes is left by then.
type Result struct {
	// Status is that of the command's first process.
	Status syscall.WaitStatus
	// Stopped is set if the deadline came near.
	Stopped bool
	// GuardDied is set if the command was killed because its guard was.
	GuardDied bool
	// NotStarted is why the command could not be started, or 0.
	NotStarted syscall.Errno
}

// Command is a running command. Its methods are for one goroutine.
type Command struct {
	clock    clock.Clock
	guard    *exec.Cmd
	socket   *os.File
	orders   *gob.Encoder
	deadline clock.Instant
	done     chan Result
	missed   atomic.Bool // the guard was killed because the deadline had passed
	// earlier are the processes that were below this one before the guard, as a shell's `> >(tee)` is.
	earlier  []process
	sentinel *sentinel // nil if none could be made
}

// Start starts a guard, which starts the command. The guard is this program, whose arguments must lead to Main.
func Start(clk clock.Clock, spec Spec, guardArgs ...string) (*Command, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	c := &Command{clock: clk, guard: exec.Command(self, guardArgs...), deadline: spec.Deadline, done: make(chan Result, 1)}
	var unwatched error
	if c.sentinel, unwatched = newSentinel(spec.NeedsCgroup); unwatched == nil {
		spec.Lifeline = c.sentinel.lifeline
		defer unix.Close(spec.Lifeline)
	}
	if c.earlier, err = newTree(nil).survey(); err != nil {
		return nil, err
	}
	if err := adoptOrphans(); err != nil {
		return nil, err
	}
	// The guard's end keeps its own number. ExtraFiles would cover files that the command is meant to inherit.
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		return nil, fmt.Errorf("starting the command's guard: %w", err)
	}
	defer unix.Close(ends[1])
	unix.CloseOnExec(ends[0])
	c.socket = os.NewFile(uintptr(ends[0]), "guard")
	c.guard.Env = []string{fmt.Sprint(socketEnv, "=", ends[1]), clock.EnvVar + "=" + os.Getenv(clock.EnvVar), "GOMAXPROCS=1"}
	c.guard.Stdin, c.guard.Stdout, c.guard.Stderr = os.Stdin, os.Stdout, os.Stderr
	c.guard.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := c.guard.Start(); err != nil {
		return nil, errors.Join(fmt.Errorf("starting the command's guard: %w", err), c.socket.Close())
	}
	if unwatched == nil {
		unwatched = c.sentinel.watch(c.guard.Process.Pid, spec.NeedsCgroup)
	}
	if unwatched != nil && spec.NeedsCgroup {
		_, _ = c.guard.Process.Kill(), c.socket.Close() // it has not been told what to start
		_ = c.guard.Wait()
		return nil, fmt.Errorf("%w: %w", ErrNoCgroup, unwatched)
	} else if unwatched != nil {
		fmt.Fprintf(os.Stderr, "driftproof: cannot follow all of the command's processes (%v), so a new process group could outlive the lease "+
			"if this program and its guard are both paused or killed\n", unwatched)
	}
	signal.Ignore(syscall.SIGTTOU) // so that the terminal can be taken back
	c.orders = gob.NewEncoder(c.socket)
	_ = c.orders.Encode(spec) // like every order, it fails only if the guard has died, which Done reports
	go c.wait()
	return c, nil
}

func (c *Command) wait() {
	var r Result
	if gob.NewDecoder(c.socket).Decode(&r) != nil {
		r = Result{GuardDied: true, Stopped: c.missed.Load()}
		c.killOrphans()
	}
	c.done <- r
}

// killOrphans does the work of a guard that died. Its children have become this process's own.
func (c *Command) killOrphans() {
	t := newTree(c.earlier)
	t.groups[c.guard.Process.Pid] = true
	for t.kill() {
		_ = clock.Sleep(context.Background(), clock.System{}, LookEvery) // a false clock may be frozen
	}
}

// Done gives the result, once. Call Close then.
func (c *Command) Done() <-chan Result { return c.done }

// Signal sends a signal to the process group that the command started in, and to the one that it has moved to.
func (c *Command) Signal(sig syscall.Signal) { _ = c.orders.Encode(order{Signal: sig}) }

// SetDeadline moves the deadline. Call it every LookEvery, since it also kills a guard that has missed the last one.
func (c *Command) SetDeadline(deadline clock.Instant) {
	if c.clock.Boot() >= c.deadline.Add(overdue) {
		c.missed.Store(true)
		// While the guard has not been waited for, no other group can get its id.
		_ = syscall.Kill(-c.guard.Process.Pid, syscall.SIGKILL)
	} else if deadline.Sub(c.deadline).Abs() >= time.Millisecond {
		c.deadline = deadline
		_ = c.orders.Encode(order{Deadline: deadline})
	}
}

// Close takes back the terminal, and waits for the guard.
func (c *Command) Close() {
	passTerminal(c.guard.Process.Pid, syscall.Getpgrp())
	_ = c.socket.Close()
	_ = c.guard.Process.Kill()
	_ = c.guard.Wait()
	if c.sentinel != nil {
		_ = c.sentinel.shell.Process.Signal(syscall.SIGCONT)
		_ = c.sentinel.shell.Wait()
		dropCgroup(c.sentinel.cgroup)
	}
}

// passTerminal hands the terminal from one process group to another, if the first has it.
func passTerminal(from, to int) bool {
	tty, err := unix.Open("/dev/tty", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(tty)
	owner, err := unix.IoctlGetInt(tty, unix.TIOCGPGRP)
	return err == nil && owner == from && unix.IoctlSetPointerInt(tty, unix.TIOCSPGRP, to) == nil
}
