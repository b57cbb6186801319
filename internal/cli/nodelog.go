package cli

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/logqueue"
)

// lastLinesWait is how long a node that ends waits for the reader of its log.
const lastLinesWait = 2 * time.Second

// openLog returns a node's logger. From here on, nothing that happens to standard error holds the process up or ends it.
func (f nodeFlags) openLog(a *app) (logger *slog.Logger) {
	signal.Ignore(syscall.SIGPIPE)
	a.log = logqueue.New(os.Stderr, func(dropped uint64) {
		logger.Error("lines of this log were dropped, since standard error did not take them", "lines", dropped)
	})
	options := &slog.HandlerOptions{Level: f.LogLevel}
	if f.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(a.log, options))
	}
	return slog.New(slog.NewTextHandler(a.log, options))
}

// closeLog ends a node's log with the error that stopped it, and returns an error that has only the exit code.
func (a *app) closeLog(err error) error {
	code := report(a.log, err)
	if err != nil {
		announceFailure(err)
	}
	ctx, cancel := clock.WithTimeout(context.Background(), clock.System{}, lastLinesWait)
	defer cancel()
	a.log.Drain(ctx)
	return &exitError{code: code}
}
