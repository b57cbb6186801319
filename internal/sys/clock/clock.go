// Package clock is the only source of time in Driftproof, timers included, so that a test can
// give each process a clock that drifts, steps or freezes.
package clock

import (
	"context"
	"time"
)

// Instant is a reading of one process's monotonic or boot clock. It means nothing to another
// process: only durations cross machines.
type Instant int64

// Add returns the instant d after t.
func (t Instant) Add(d time.Duration) Instant { return t + Instant(d) }

// Sub returns t minus u.
func (t Instant) Sub(u Instant) time.Duration { return time.Duration(t - u) }

// Clock tells the time. A faulty one may stand still or jump ahead, and Boot and Wall may also jump back.
type Clock interface {
	// Now reads the monotonic clock, which never goes back, and stops while the machine is suspended.
	Now() Instant
	// Boot reads the clock that also counts suspension. Holders time their leases by it.
	Boot() Instant
	// Wall reads the wall clock. It labels things and must decide nothing.
	Wall() time.Time
	// AfterFunc calls f in its own goroutine once the monotonic clock has moved on by d.
	AfterFunc(d time.Duration, f func()) Timer
}

// Timer is a pending call, with the methods of a time.Timer.
type Timer interface {
	Stop() bool
	Reset(d time.Duration) bool
}

// Sleep waits for d, or returns the context's error if it ends first.
func Sleep(ctx context.Context, c Clock, d time.Duration) error {
	done := make(chan struct{})
	defer c.AfterFunc(d, func() { close(done) }).Stop()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Every calls f, with a pause of d before each call, until the context ends.
func Every(ctx context.Context, c Clock, d time.Duration, f func()) {
	for Sleep(ctx, c, d) == nil {
		f()
	}
}

// WithTimeout returns a context that is cancelled after d, with context.DeadlineExceeded as its cause.
func WithTimeout(ctx context.Context, c Clock, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	t := c.AfterFunc(d, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() {
		t.Stop()
		cancel(nil)
	}
}

// Steady returns the clock beneath c, which no fault stops or steps. It is System, unless c names another.
func Steady(c Clock) Clock {
	if virtual, ok := c.(interface{ Steady() Clock }); ok {
		return virtual.Steady()
	}
	return System{}
}
