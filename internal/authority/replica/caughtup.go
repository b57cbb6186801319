package replica

import (
	"errors"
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

// passedLately goes by the clock that a pause cannot stop. That clock may also go back.
func (r *Replica) passedLately() bool {
	began := r.barrierBegan.Load()
	return began != nil && r.cfg.Clock.Boot().Sub(*began).Abs() < caughtUpFor
}

// ranSinceBarrier is passedLately for a process that has not been paused since. One that has run would have noticed a silent leader.
func (r *Replica) ranSinceBarrier() bool {
	beats := r.beats.Load() + freshBeats - r.freshUntil.Load()
	return r.passedLately() && r.cfg.Clock.Boot().Sub(*r.barrierBegan.Load()) < time.Duration(beats)*beat+shortestPause
}

// caughtUpLately fails unless the server has applied all that the cluster had committed a moment ago.
// What Raft last heard from the leader does not show that, since it may date from before a pause.
func (r *Replica) caughtUpLately() error {
	if r.ranSinceBarrier() {
		return nil
	}
	ctx, cancel := clock.WithTimeout(r.ctx, clock.Steady(r.cfg.Clock), readyTimeout)
	defer cancel()
	if r.barrier(ctx) != nil || !r.ranSinceBarrier() {
		return errors.New("the server cannot confirm that it has caught up with the leader")
	}
	return nil
}
