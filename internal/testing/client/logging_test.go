package client_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"

	"github.com/driftproof/driftproof"
)

func TestAStalledLogHoldsUpNoWorker(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	unread, log := io.Pipe()
	context.AfterFunc(ctx, func() { _ = unread.Close() })
	c := cluster.Client(func(config *driftproof.Config) { config.Logger = slog.New(slog.NewTextHandler(log, nil)) })
	putPool(ctx, t, c, 1)
	working, stop := context.WithCancel(ctx)
	defer stop()
	check(t, c.Work(working, "p", func(l *driftproof.Lease) error {
		if l.Token() > 2 {
			stop()
		}
		return errors.New("this is logged")
	}))
	check(t, ctx.Err())
}
