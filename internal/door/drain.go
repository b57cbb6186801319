package door

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// A client over HTTP hears that it should leave only with its next answer, which takes up to this long.
	toHear       = 5 * time.Second
	recountEvery = 250 * time.Millisecond
	// LongestDrain is within the time that systemd and the Kubernetes manifest allow for a stop.
	LongestDrain = time.Minute
)

// Drain has a crowd of clients leave at leisure, as for a slow door, so that their handshakes do not swamp the other doors.
// It serves them meanwhile, and returns once the rest are few enough to leave at once, or have had their time.
func (d *Door) Drain() {
	crowded := func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		return d.spread() > wire.MinSpread
	}
	if !crowded() {
		return
	}
	d.mu.Lock()
	clients, spread := d.inUse(), d.spread()
	d.draining = true
	d.leaveMs.Store(uint32(spread.Milliseconds()))
	d.tellAll()
	d.mu.Unlock()
	limit := min(spread+toHear, LongestDrain)
	d.cfg.Logger.Info("draining", "connections", clients, "limit", limit)
	ctx, cancel := clock.WithTimeout(d.ctx, d.cfg.Clock, limit)
	defer cancel()
	for crowded() && d.ReachesAServer() {
		if clock.Sleep(ctx, d.cfg.Clock, recountEvery) != nil {
			return
		}
	}
}
