package driftproof

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/client/driver"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Shutdown hands every shard on and disconnects. It drains each call of Work and waits for its handlers. From then on
// leases and producers refuse events, and it flushes those that they have taken and closes every session. If ctx has a deadline,
// the handlers do not get the last tenth of the time, or the last second if that is less. If ctx ends first it disconnects at once,
// and events that were unanswered fail with ErrOutcomeUnknown. Do not call it from a handler.
//
// It fails unless every event that was still on its way is stored. It also returns any earlier failure of a producer,
// or of appends under a lease that was acquired by name, if no call or hook has reported it. And it returns ErrConflict
// if a producer began at 1 and stopped among its repeats, which the inbox then cannot compare.
func (c *Client) Shutdown(ctx context.Context) error {
	var limit time.Duration
	if deadline, ok := ctx.Deadline(); ok {
		limit = deadline.Sub(clock.Steady(c.clock).Wall())
	}
	return c.shutdown(ctx, limit)
}

// Close is Shutdown with 4.5 s for the handlers. It waits for as long as events are being stored, and gives up once none has been for 5 s.
func (c *Client) Close() error {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	go c.giveUpIfStalled(ctx, cancel)
	return c.shutdown(ctx, driver.CloseTimeout)
}

func (c *Client) giveUpIfStalled(ctx context.Context, cancel context.CancelCauseFunc) {
	storingAt := func() clock.Instant {
		c.lock()
		defer c.unlock()
		return c.core.StoringAt()
	}
	limit, before := c.clock.AfterFunc(driver.CloseTimeout, func() { cancel(context.DeadlineExceeded) }), storingAt()
	defer limit.Stop()
	clock.Every(ctx, c.clock, driver.CloseTimeout/50, func() {
		if at := storingAt(); at != before {
			before = at
			limit.Reset(driver.CloseTimeout)
		}
	})
}

// shutdown keeps a part of the limit, unless that is 0, for closing the sessions. A slow handler thus costs no other lease its release.
func (c *Client) shutdown(ctx context.Context, limit time.Duration) error {
	draining := ctx
	if limit > 0 {
		var cancel context.CancelFunc
		draining, cancel = clock.WithTimeout(ctx, c.clock, limit-min(limit/10, time.Second))
		defer cancel()
	}
	c.lock()
	c.beginClosing()
	c.unreported.closing = true
	c.unlock()
	drained := make(chan struct{})
	go func() {
		c.workers.Wait()
		close(drained)
	}()
	err := await(draining, drained)

	c.lock()
	c.sealed = true
	sessions, producers := c.core.Sessions(), slices.Collect(maps.Keys(c.producers))
	for _, s := range sessions {
		s.Close()
	}
	c.unlock()
	for _, s := range sessions {
		err = cmp.Or(err, s.Owner.(*Session).Close(ctx))
	}
	if err == nil {
		err = c.awaitSettled(ctx)
	}
	if err != nil {
		err = fmt.Errorf("closed before every shard was handed on: %w", err)
	}
	for _, p := range producers {
		if _, failed := p.Flush(ctx); failed != nil {
			c.lock()
			c.unreported.note(&p.report, failed) // which says why the wait has ended
			c.unlock()
		}
	}

	defer c.identity.Close()
	c.lock()
	defer c.unlock()
	c.driver.Abort(ErrClosed)
	return errors.Join(err, c.unreported.take())
}

// awaitSettled waits for the outcomes of appends under leases that were lost.
func (c *Client) awaitSettled(ctx context.Context) error {
	c.lock()
	settling := c.core.Settling()
	c.unlock()
	for _, l := range settling {
		if _, err := l.Owner.(*Lease).Flush(ctx); err != nil && ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}

// unreported keeps, for a close to return, the failures of events that leases and producers had taken. The client's lock guards it.
type unreported struct {
	closing  bool // from then on it keeps even those that a call returns too
	failures map[*report]error
	// repeating has the ids of the producers that have had repeats confirmed which the inbox has yet to compare.
	repeating map[*report]string
}

// A report belongs to one lease or producer.
type report struct{ made bool }

func (u *unreported) note(of *report, failure error) {
	if (u.closing || !of.made) && u.failures[of] == nil {
		u.failures[of] = failure
	}
}

// told notes that the program has heard that the lease or producer has failed.
func (u *unreported) told(of *report) {
	if of.made = true; !u.closing {
		delete(u.failures, of)
	}
}

func (u *unreported) noteRepeats(of *report, producer string, uncompared bool) {
	if delete(u.repeating, of); uncompared {
		u.repeating[of] = producer
	}
}

// take returns one of the failures, and forgets them all.
func (u *unreported) take() error {
	defer clear(u.failures)
	defer clear(u.repeating)
	for _, failure := range u.failures {
		if others := len(u.failures) - 1; others > 0 {
			return fmt.Errorf("%w (other leases and producers whose events have failed too: %d)", failure, others)
		}
		return failure
	}
	for _, producer := range u.repeating {
		return &refusal{ErrConflict, fmt.Sprintf("the producer %q stopped before the last event that its id had published, so its events "+
			"were not compared: if they are other events, they are not stored, and need a new id", producer)}
	}
	return nil
}
