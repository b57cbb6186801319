package security

import (
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A step of the wall clock is believed once no other has followed for settlesAfter. Less than leastStep is none.
const settlesAfter, leastStep = time.Minute, 2 * time.Second

// steppedWall is a wall clock whose steps count only once they have lasted. It notices them when it is read.
type steppedWall struct {
	clock clock.Clock
	first time.Time // the wall time at which the boot clock was zero, as the node started

	mu sync.Mutex
	// These are that time by the last step that has lasted, and by the latest.
	settled, latest time.Time
	steppedAt       clock.Instant
}

func newSteppedWall(c clock.Clock) *steppedWall {
	zero := c.Wall().Add(-c.Boot().Sub(0))
	return &steppedWall{clock: c, first: zero, settled: zero, latest: zero}
}

// read returns the clock's time, and the one that it would show without the steps that have yet to last.
func (w *steppedWall) read() (wall, settled time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	wall, boot := w.clock.Wall(), w.clock.Boot()
	if zero := wall.Add(-boot.Sub(0)); zero.Sub(w.latest).Abs() >= leastStep || boot < w.steppedAt {
		w.latest, w.steppedAt = zero, boot
	} else if boot.Sub(w.steppedAt) >= settlesAfter {
		w.settled, w.latest = zero, zero
	}
	return wall, w.settled.Add(boot.Sub(0))
}

// unstepped returns the time that the clock would show had it not been stepped since the node started.
func (w *steppedWall) unstepped() time.Time { return w.first.Add(w.clock.Boot().Sub(0)) }
