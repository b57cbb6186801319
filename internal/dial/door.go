package dial

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
)

const (
	// A door that has answered appends this recently is at work, however slow.
	pulseLasts = 300 * time.Millisecond
	// busyPatience is how much longer a client waits for such a door. Its own connection may be broken.
	busyPatience = 2 * time.Second
)

// A door is what the clients of a process share about one address. One client cannot tell a dead
// door from a swamped one, which it would only swamp further by looking around. Together they often can.
type door struct {
	pulse
	gate
	fleeing atomic.Int32 // clients that are looking for a better one
}

// shunFor returns how long to keep away before asking again, which is zero unless the door's own
// clients are trying to leave. In a swamped cluster that is true of all, and they would only trade places.
func (d *door) shunFor(now clock.Instant) time.Duration {
	if d.fleeing.Load() == 0 || d.atWorkFor(now) > 0 {
		return 0
	}
	return firstGap
}

// knownDoors has a *door for each doorKey. A process has one clock, but a simulation holds many processes.
var knownDoors sync.Map

type doorKey struct {
	clock clock.Clock
	addr  string
}

func (f *Finder) doorAt(addr string) *door {
	d, _ := knownDoors.LoadOrStore(doorKey{f.config.Clock, addr}, new(door))
	return d.(*door)
}

// A pulse says when a door last answered any client's appends.
type pulse struct{ until atomic.Int64 } // a clock.Instant, or 0

func (p *pulse) beat(now clock.Instant) { p.until.Store(int64(now.Add(pulseLasts))) }

// atWorkFor returns for how much longer the door counts as at work.
func (p *pulse) atWorkFor(now clock.Instant) time.Duration {
	until := p.until.Load()
	left := clock.Instant(until).Sub(now)
	if until == 0 || left > 2*pulseLasts { // the clock went back
		return 0
	}
	return max(left, 0)
}
