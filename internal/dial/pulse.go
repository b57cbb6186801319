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

// pulses holds a *pulse for each address. One client cannot tell a dead door from a swamped one,
// which it would only swamp further by looking around. The clients of a process together often can.
var pulses sync.Map

// A pulse says when a door last answered the appends of any client in this process.
type pulse struct{ until atomic.Int64 } // a clock.Instant, or 0

func pulseOf(addr string) *pulse {
	p, _ := pulses.LoadOrStore(addr, new(pulse))
	return p.(*pulse)
}

func (p *pulse) beat(now clock.Instant) { p.until.Store(int64(now.Add(pulseLasts))) }

// left returns for how much longer the door counts as at work.
func (p *pulse) left(now clock.Instant) time.Duration {
	until := p.until.Load()
	left := clock.Instant(until).Sub(now)
	if until == 0 || left > 2*pulseLasts { // the clock went back
		return 0
	}
	return max(left, 0)
}
