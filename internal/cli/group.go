package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"
)

// A group is the process group in which `run` keeps its command. Its leader is a guard: a copy of
// this program that kills the group when its standard input closes, which happens however this
// process dies. While the guard has not been waited for, no other group can get the same id.
type group struct {
	guard *exec.Cmd
	id    int
}

type guardCmd struct{}

func (guardCmd) Run() error {
	if syscall.Getpgrp() != os.Getpid() || os.Getenv(guardEnv) == "" {
		return errors.New("only `driftproof run` starts this command")
	}
	signal.Ignore()
	_ = os.Stdout.Close() // says that it is ready
	_, _ = io.Copy(io.Discard, os.Stdin)
	return syscall.Kill(0, syscall.SIGKILL)
}

const guardEnv = "DRIFTPROOF_GUARD"

func newGroup() (*group, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	guard := exec.Command(self, "guard")
	guard.Env, guard.SysProcAttr = []string{guardEnv + "=1"}, &syscall.SysProcAttr{Setpgid: true}
	if _, err := guard.StdinPipe(); err != nil { // guard keeps it open
		return nil, err
	}
	ready, err := guard.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := guard.Start(); err != nil {
		return nil, fmt.Errorf("starting the command's guard: %w", err)
	}
	_, _ = io.Copy(io.Discard, ready)
	return &group{guard: guard, id: guard.Process.Pid}, nil
}

// start runs cmd in the group, on this process's standard files. The channel gets its exit code,
// as a shell would give it.
func (g *group) start(cmd *exec.Cmd) (<-chan int, error) {
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: g.id}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	signal.Ignore(syscall.SIGTTOU) // so that the terminal can be taken back
	exited := make(chan int, 1)
	go func() { exited <- g.wait(cmd.Process.Pid) }()
	return exited, nil
}

// wait is not cmd.Wait, because it must hear of stops. The command gets the terminal only when it
// stops for want of it, which leaves the terminal to a pager further down the pipeline.
func (g *group) wait(pid int) int {
	for {
		var status unix.WaitStatus
		_, err := unix.Wait4(pid, &status, unix.WUNTRACED, nil)
		switch stop := status.StopSignal(); {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return exitFailure
		case status.Exited():
			return status.ExitStatus()
		case status.Signaled():
			return exitSignalled + int(status.Signal())
		case stop == unix.SIGTSTP, (stop == unix.SIGTTIN || stop == unix.SIGTTOU) && passTerminal(syscall.Getpgrp(), g.id):
			g.signal(unix.SIGCONT)
		}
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

func (g *group) signal(sig syscall.Signal) { _ = syscall.Kill(-g.id, sig) }

// close kills what is left of the group.
func (g *group) close() {
	passTerminal(g.id, syscall.Getpgrp())
	g.signal(syscall.SIGKILL)
	_ = g.guard.Wait()
}
