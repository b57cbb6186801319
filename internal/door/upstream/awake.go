package upstream

import (
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// A gap this long between two beats is a pause of the process or the machine.
	longPause = 3 * time.Second
	// settleBeats follow a pause before the links are trusted. By then one that gave only old frames has fallen quiet.
	settleBeats = 2*quietBeats + 2
)

// pauses notices the gaps that a count of beats misses, since the beats stop with the process.
type pauses struct {
	mu        sync.Mutex
	beating   bool
	lastBeat  clock.Instant // by the clock that counts suspension
	unsettled int
}

func (p *pauses) onBeat(now clock.Instant) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.unsettled = max(p.unsettled-1, 0); p.beating && now.Sub(p.lastBeat) >= longPause {
		p.unsettled = settleBeats
	}
	p.beating, p.lastBeat = true, now
}

func (p *pauses) recent(now clock.Instant) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.unsettled > 0 || p.beating && now.Sub(p.lastBeat) >= longPause
}

// JustWoke reports whether what the door knows of the servers may date from before a long pause.
func (u *Upstream) JustWoke() bool { return u.pauses.recent(u.cfg.Clock.Boot()) }
