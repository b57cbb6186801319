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

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/clock"
)

type runCmd struct {
	leaseFlags
	Grace   time.Duration `placeholder:"DURATION" help:"Time between SIGTERM and SIGKILL: a fifth of the lease, or less."`
	Command []string      `arg:"" help:"The command and its arguments, after --."`
}

func (runCmd) Help() string {
	return `Sets DRIFTPROOF_TOKEN and DRIFTPROOF_SHARD, passes signals on, and exits with the command's code.

If the lease is lost, or about to run out, the command's whole process group gets SIGTERM, and SIGKILL by the time it runs out. The exit code is then 76. The group is also killed when the command exits, and when this program dies. Only while this program is paused can the command outlive the lease, so give the token to whatever the command writes to.

Examples:

    driftproof run nightly-report --no-wait -- ./report.sh
    driftproof run migrations -- sh -c 'migrate --fence "$DRIFTPROOF_TOKEN"'`
}

const (
	// killMargin allows for a late timer, and for the kernel to carry out the kill.
	killMargin = 50 * time.Millisecond
	// lookEvery bounds how late a jump of the clock is noticed, since timers do not count suspension.
	lookEvery = 20 * time.Millisecond
)

func (c runCmd) Run(a *app) error {
	if c.Grace = cmp.Or(c.Grace, c.Lease/5); c.Lease > 0 && (c.Grace < 0 || c.Grace > c.Lease/5) {
		return &exitError{exitUsage, fmt.Errorf("--grace is at most a fifth of --lease, here %v, or a late renewal would stop the command", c.Lease/5)}
	}
	cmd := exec.Command(c.Command[0], c.Command[1:]...)
	if _, err := exec.LookPath(cmd.Path); err != nil {
		return cannotRun(err)
	}
	return c.hold(a, driftproof.Hooks{}, func(lease *driftproof.Lease) error {
		a.keepSignals()
		// SIGTSTP is caught and dropped: Ctrl-Z would pause this program and not the command.
		signals := make(chan os.Signal, 8)
		signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGQUIT, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGTSTP)
		if !signal.Ignored(syscall.SIGHUP) { // as under nohup
			signal.Notify(signals, syscall.SIGHUP)
		}
		g, err := newGroup()
		if err != nil {
			return err
		}
		defer g.close()
		if err := c.awaitRoom(a, lease); err != nil {
			return err
		}
		cmd.Env = append(os.Environ(), fmt.Sprint("DRIFTPROOF_TOKEN=", lease.Token()), "DRIFTPROOF_SHARD="+c.Shard)
		exited, err := g.start(cmd)
		if err != nil {
			return cannotRun(err)
		}
		return c.supervise(a.clock, lease, g, signals, exited)
	})
}

func cannotRun(err error) error {
	if errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		return &exitError{exitNoSuchCommand, err}
	}
	return &exitError{exitCannotExecute, err}
}

// awaitRoom waits out a grant that arrived while renewals were late.
func (c runCmd) awaitRoom(a *app, lease *driftproof.Lease) error {
	for a.ctx.Err() == nil {
		if err := lease.Err(); err != nil {
			return fmt.Errorf("the command was not started: %w", err)
		}
		if lease.Remaining() > c.Grace+killMargin {
			return nil
		}
		_ = clock.Sleep(a.ctx, a.clock, lookEvery)
	}
	return errInterrupted
}

// supervise returns once the command has exited, by itself or because the lease is ending.
func (c runCmd) supervise(clk clock.Clock, lease *driftproof.Lease, g *group, signals <-chan os.Signal, exited <-chan int) error {
	look := make(chan struct{}, 1)
	timer := clk.AfterFunc(0, func() { look <- struct{}{} })
	var ending error                  // why the command is being stopped
	var safeUntil, last clock.Instant // on the boot clock: when the command must be dead, and the latest look
	for {
		select {
		case code := <-exited:
			if ending != nil {
				return &exitError{exitLost, fmt.Errorf("stopped the command: %w", ending)}
			}
			return &exitError{code: code}
		case sig := <-signals:
			if sig != syscall.SIGTSTP {
				g.signal(sig.(syscall.Signal))
			}
		case <-look:
			now := clk.Boot()
			if ending == nil {
				// A revoked lease has no time left, but the next grant waits for the time that it had.
				remaining := lease.Remaining()
				if ending = lease.Err(); ending == nil {
					safeUntil = now.Add(remaining - killMargin)
				}
				if ending == nil && safeUntil.Sub(now) <= c.Grace {
					ending = fmt.Errorf("the lease on %q was about to run out, as %w", c.Shard, errUnrenewed)
				}
				if ending != nil {
					safeUntil = min(safeUntil, now.Add(c.Grace))
					g.signal(syscall.SIGTERM)
					g.signal(syscall.SIGCONT)
				}
			}
			if ending != nil && (now >= safeUntil || now < last) {
				g.signal(syscall.SIGKILL)
				continue
			}
			last = now
			timer.Reset(min(lookEvery, safeUntil.Sub(now)))
		}
	}
}
