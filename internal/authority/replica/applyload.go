package replica

import (
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Apply is overloaded if it was idle for less than 1/minIdle of the last loadPeriod.
const loadPeriod, minIdle = 20 * time.Millisecond, 10

// applyLoad tells others when to spare the apply goroutine, which alone calls its methods.
type applyLoad struct {
	overloaded   atomic.Bool
	since, ended clock.Instant // of the period, and of the last batch
	idle         time.Duration
}

func (s *applyLoad) begin(now clock.Instant) { s.idle += now.Sub(s.ended) }

func (s *applyLoad) end(now clock.Instant) {
	if s.ended = now; now.Sub(s.since) >= loadPeriod {
		s.overloaded.Store(s.idle < now.Sub(s.since)/minIdle)
		s.since, s.idle = now, 0
	}
}

// Overloaded implements door.Voter.
func (r *Replica) Overloaded() bool { return r.applyLoad.overloaded.Load() || r.raft.Load().Lagging }
