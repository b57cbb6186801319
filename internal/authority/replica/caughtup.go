package replica

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// A server counts as caught up for this long after the start of a barrier that passed.
	caughtUpFor = 2 * time.Second
	// shortestPause is how much of that time may have passed without beats.
	shortestPause = 500 * time.Millisecond
	// readyTimeout bounds the barrier that a probe waits for.
	readyTimeout = 900 * time.Millisecond
)

// lastBarrier says how recent the last barrier that passed is.
type lastBarrier struct {
	freshUntil atomic.Int64                  // the beat until which it counts as recent
	began      atomic.Pointer[clock.Instant] // by the clock that a pause cannot stop, and that may also go back
}

func (b *lastBarrier) note(beats int64, began clock.Instant) {
	b.freshUntil.Store(beats + freshBeats)
	b.began.Store(&began)
}

func (b *lastBarrier) passedLately(c clock.Clock) bool {
	began := b.began.Load()
	return began != nil && c.Boot().Sub(*began).Abs() < caughtUpFor
}

func (b *lastBarrier) isFresh(beats int64, c clock.Clock) bool {
	return beats < b.freshUntil.Load() && b.passedLately(c)
}

// ranSince is passedLately for a process that has not been paused since. One that has run would have noticed a silent leader.
func (b *lastBarrier) ranSince(beats int64, c clock.Clock) bool {
	beats += freshBeats - b.freshUntil.Load()
	return b.passedLately(c) && c.Boot().Sub(*b.began.Load()) < time.Duration(beats)*beat+shortestPause
}

// caughtUpLately fails unless the server has applied all that the cluster had committed a moment ago, or with afresh just now.
// What Raft last heard from the leader does not show that, since it may date from before a pause.
func (r *Replica) caughtUpLately(afresh bool) error {
	if !afresh && r.lastBarrier.ranSince(r.beats.Load(), r.cfg.Clock) {
		return nil
	}
	ctx, cancel := clock.WithTimeout(r.ctx, clock.Steady(r.cfg.Clock), readyTimeout)
	defer cancel()
	if r.barrier(ctx) != nil || !r.lastBarrier.ranSince(r.beats.Load(), r.cfg.Clock) {
		return errors.New("the server cannot confirm that it has caught up with the leader")
	}
	return nil
}
