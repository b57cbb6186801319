package logqueue

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A line that is alone is waited for, since the program may be about to end. Lines beyond the most are dropped.
const logPatience, maxWaitingLines = 100 * time.Millisecond, 1024

// queuedLog writes the client's lines on other goroutines, so that a log which nobody reads holds up no lease.
type queuedLog struct {
	slog.Handler
	*logQueue
}

type logQueue struct {
	clock   clock.Clock
	mu      sync.Mutex
	waiting int
	last    <-chan struct{} // is closed once the latest line is written
}

// Logger returns a logger for the client, which never waits long for the one that a program has given it.
func Logger(log *slog.Logger, clk clock.Clock) *slog.Logger {
	written := make(chan struct{})
	close(written)
	return slog.New(queuedLog{log.Handler(), &logQueue{clock: clock.Steady(clk), last: written}})
}

func (l queuedLog) WithAttrs(attrs []slog.Attr) slog.Handler {
	return queuedLog{l.Handler.WithAttrs(attrs), l.logQueue}
}

func (l queuedLog) WithGroup(name string) slog.Handler {
	return queuedLog{l.Handler.WithGroup(name), l.logQueue}
}

func (l queuedLog) Handle(ctx context.Context, line slog.Record) error {
	l.mu.Lock()
	ahead, turn, written := l.waiting, l.last, make(chan struct{})
	if ahead < maxWaitingLines {
		l.waiting, l.last, line = ahead+1, written, line.Clone()
		go func() {
			<-turn
			_ = l.Handler.Handle(ctx, line) // there is nowhere to report it
			l.mu.Lock()
			defer l.mu.Unlock()
			l.waiting--
			close(written)
		}()
	}
	l.mu.Unlock()
	if ahead == 0 {
		patient, cancel := clock.WithTimeout(ctx, l.clock, logPatience)
		defer cancel()
		select {
		case <-written:
		case <-patient.Done(): // or else it is written later
		}
	}
	return nil
}
