package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/guard"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// aboveShellsFiles is a descriptor that scripts do not redirect.
const aboveShellsFiles = 40

type runCmd struct {
	leaseFlags
	Grace    time.Duration `placeholder:"DURATION" help:"Time between SIGTERM and SIGKILL: a fifth of the lease, or less."`
	NoCgroup bool          `env:"DRIFTPROOF_NO_CGROUP" help:"Start the command even where it can have no cgroup. A process of it may then outlive the lease."`
	Command  []string      `arg:"" help:"The command and its arguments, after --."`
}

func (runCmd) Help() string {
	return `Sets DRIFTPROOF_TOKEN and DRIFTPROOF_SHARD, passes signals on, and exits with the command's code.

If the lease is lost, or about to run out, the command and every process that it started get SIGTERM, and SIGKILL by the time it runs out. The exit code is then 76. They are also killed when the command exits, and when this program dies. A write that was already sent can still arrive late, so give the token to whatever the command writes to.

The command gets a cgroup of its own, which takes Linux and either root or a delegated cgroup. Elsewhere it is started only with --no-cgroup.

Examples:

    driftproof run nightly-report --no-wait -- ./report.sh
    driftproof run migrations -- sh -c 'migrate --fence "$DRIFTPROOF_TOKEN"'`
}

func (c runCmd) Run(a *app) error {
	if c.Grace = cmp.Or(c.Grace, c.Lease/5); c.Lease > 0 && (c.Grace < 0 || c.Grace > c.Lease/5) {
		return &exitError{exitUsage, fmt.Errorf("--grace is at most a fifth of --lease, here %v, or a late renewal would stop the command", c.Lease/5)}
	}
	cmd := exec.Command(c.Command[0], c.Command[1:]...)
	if _, err := exec.LookPath(cmd.Path); err != nil {
		return cannotRun(err)
	}
	if !c.NoCgroup { // before the wait for the lease, which may be long
		if err := guard.CheckCgroup(); err != nil {
			return notStarted(err)
		}
	}
	return c.hold(a, driftproof.Hooks{}, func(client *driftproof.Client, lease *driftproof.Lease) error {
		a.keepSignals()
		// SIGTSTP is caught and dropped: Ctrl-Z would pause this program and not the command.
		signals := make(chan os.Signal, 8)
		signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGQUIT, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGTSTP)
		if !signal.Ignored(syscall.SIGHUP) { // as under nohup
			signal.Notify(signals, syscall.SIGHUP)
		}
		deadline, err := c.awaitRoom(a, lease)
		if err != nil {
			return err
		}
		env := append(os.Environ(), fmt.Sprint("DRIFTPROOF_TOKEN=", lease.Token()), "DRIFTPROOF_SHARD="+c.Shard)
		if own := client.IdentityFile(); own != nil { // nobody may take over while the guard or the command lives
			inherited, err := unix.FcntlInt(own.Fd(), unix.F_DUPFD, aboveShellsFiles)
			if err != nil {
				return fmt.Errorf("passing on the identity file: %w", err)
			}
			defer unix.Close(inherited)
		}
		running, err := guard.Start(a.clock, guard.Spec{Path: cmd.Path, Args: cmd.Args, Env: env, Deadline: deadline, Grace: c.Grace, NeedsCgroup: !c.NoCgroup}, "guard")
		if err != nil {
			return notStarted(err)
		}
		defer running.Close()
		return c.supervise(a.clock, lease, running, deadline, signals)
	})
}

type guardCmd struct{}

func (guardCmd) Run(a *app) error {
	err := guard.Main(a.clock)
	if errors.Is(err, guard.ErrNoCaller) {
		return errors.New("only `driftproof run` starts this command")
	}
	return err
}

// notStarted adds the remedies to an error of the guard's start.
func notStarted(err error) error {
	if !errors.Is(err, guard.ErrNoCgroup) {
		return err
	}
	return fmt.Errorf("%w. It was not started, since a process of it could outlive the lease. Run as root, in a unit with Delegate=yes or "+
		"under `systemd-run --user --scope`, or give --no-cgroup if all that the command writes to checks the token", err)
}

func cannotRun(err error) error {
	if errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		return &exitError{exitNoSuchCommand, err}
	}
	return &exitError{exitCannotExecute, err}
}

// safeUntil returns when the command must be dead, on the boot clock. The clock is read first, so a pause makes it too early.
func safeUntil(clk clock.Clock, lease *driftproof.Lease) (now, deadline clock.Instant) {
	now = clk.Boot()
	return now, now.Add(lease.Remaining() - guard.Margin)
}

// awaitRoom waits out a grant that arrived while renewals were late, and returns the first deadline.
func (c runCmd) awaitRoom(a *app, lease *driftproof.Lease) (clock.Instant, error) {
	for a.ctx.Err() == nil {
		now, deadline := safeUntil(a.clock, lease)
		if err := lease.Err(); err != nil {
			return 0, fmt.Errorf("the command was not started: %w", err)
		}
		if deadline.Sub(now) > c.Grace {
			return deadline, nil
		}
		_ = clock.Sleep(a.ctx, a.clock, guard.LookEvery)
	}
	return 0, errInterrupted
}

// supervise keeps the command's deadline in step with the lease, until the command has ended.
func (c runCmd) supervise(clk clock.Clock, lease *driftproof.Lease, running *guard.Command, deadline clock.Instant, signals <-chan os.Signal) error {
	look := make(chan struct{}, 1)
	timer := clk.AfterFunc(0, func() { look <- struct{}{} })
	unrenewed := fmt.Errorf("the lease on %q was about to run out, as %w", c.Shard, errUnrenewed)
	var ending error // why the command is being stopped
	for {
		select {
		case r := <-running.Done():
			switch {
			case r.NotStarted != 0:
				return cannotRun(&fs.PathError{Op: "exec", Path: c.Command[0], Err: r.NotStarted})
			case r.Stopped, r.GuardDied && (ending != nil || deadline.Sub(clk.Boot()) <= c.Grace):
				return &exitError{exitLost, fmt.Errorf("stopped the command: %w", cmp.Or(ending, unrenewed))}
			case r.GuardDied:
				return &exitError{exitSignalled + int(syscall.SIGKILL), errors.New("killed the command, as its guard process has ended")}
			case ending != nil:
				return &exitError{exitLost, fmt.Errorf("stopped the command: %w", ending)}
			case r.Status.Signaled():
				return &exitError{code: exitSignalled + int(r.Status.Signal())}
			}
			return &exitError{code: r.Status.ExitStatus()}
		case sig := <-signals:
			if sig != syscall.SIGTSTP {
				running.Signal(sig.(syscall.Signal))
			}
		case <-look:
			if ending == nil {
				now, renewed := safeUntil(clk, lease)
				if ending = lease.Err(); ending != nil {
					// A revoked lease has no time left, but the next grant waits for the time that it had.
					deadline = min(deadline, now.Add(c.Grace))
				} else if deadline = renewed; deadline.Sub(now) <= c.Grace {
					ending = unrenewed
				}
			}
			running.SetDeadline(deadline)
			timer.Reset(guard.LookEvery)
		}
	}
}
