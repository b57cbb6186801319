package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/client/private"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

type groupDeleteCmd struct {
	Name string `arg:"" help:"The group's name."`
}

func (groupDeleteCmd) Help() string {
	return "The group gives back its name, and its positions are dropped. The streams that it reads stay. Stop its consumers first."
}

func (c groupDeleteCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		err := client.Admin().DeleteGroup(ctx, c.Name)
		if err == nil {
			a.out.printf("The group %s is deleted.\n", c.Name)
		}
		return err
	})
}

type groupResizeCmd struct {
	Name   string `arg:"" help:"The group's name."`
	Shares int    `required:"" placeholder:"N" help:"How many shares it has afterward."`
}

func (groupResizeCmd) Help() string {
	return "The consumers can keep running, and the group is paused while they finish their pages. Each new share begins where the slowest old one was, " +
		"so no event is skipped, and some may come again. A consumer that keeps its own positions is refused until the group is resized back, so take the steps in docs/guide/consumer-groups.md instead."
}

func (c groupResizeCmd) Run(a *app) error {
	return a.withClient(func(client *driftproof.Client) error {
		admin := client.Admin()
		err := c.resize(a, admin)
		if errors.Is(err, driftproof.ErrRefused) {
			err = c.resizePaused(a, admin)
		}
		if err != nil {
			return err
		}
		a.out.printf("The group %[1]s has the shares %[1]s/0 to %[1]s/%[2]d.\n", c.Name, c.Shares-1)
		return a.within(func(ctx context.Context) error {
			info, err := admin.Pool(ctx, c.Name)
			if info.State == driftproof.PoolPaused {
				notef("%q is still paused, so its consumers get nothing until you run `driftproof group resume %s`", c.Name, shellWords(c.Name))
			}
			return err
		})
	})
}

func (c groupResizeCmd) resize(a *app, admin driftproof.Admin) error {
	return a.within(func(ctx context.Context) error { return admin.ResizeGroup(ctx, c.Name, c.Shares) })
}

// resizePaused ends the pause that it has made, even if the command is interrupted.
func (c groupResizeCmd) resizePaused(a *app, admin driftproof.Admin) (err error) {
	// The loss of the terminal, or of the output's reader, counts as an interrupt.
	hangups := []os.Signal{syscall.SIGPIPE}
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup
		hangups = append(hangups, syscall.SIGHUP)
	}
	waiting, stop := signal.NotifyContext(a.ctx, hangups...)
	defer stop()
	var resume func(context.Context) error
	defer func() {
		if resume == nil {
			return
		}
		ctx, cancel := clock.WithTimeout(context.WithoutCancel(a.ctx), a.clock, a.connection.Timeout)
		defer cancel()
		if stuck := resume(ctx); stuck != nil {
			err = errors.Join(err, fmt.Errorf("the group may still be paused, so run `driftproof group resume`: %w", stuck))
		}
	}()
	if err := a.within(func(ctx context.Context) error {
		info, err := admin.Pool(ctx, c.Name)
		if info.State == driftproof.PoolActive {
			resume, err = private.PauseForResize(ctx, admin, c.Name)
		}
		return err
	}); err != nil {
		return err
	}
	notef("%q is paused until its shares have been released", c.Name)
	for {
		if err := c.resize(a, admin); !errors.Is(err, driftproof.ErrRefused) {
			return err
		} else if clock.Sleep(waiting, a.clock, 200*time.Millisecond) != nil {
			return errors.Join(errInterrupted, err)
		}
		if err := a.within(func(ctx context.Context) error {
			now, err := admin.Pool(ctx, c.Name)
			if now.State == driftproof.PoolActive && now.Shards != c.Shares { // as after this command has stood still
				return errors.New("the group was resumed before it could be resized: run the command again")
			}
			return err
		}); err != nil {
			return err
		}
	}
}
