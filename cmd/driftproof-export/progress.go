package main

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// progress is how far this copy has come.
type progress struct {
	exported atomic.Int64
	// unwritten has, by share, when it read the first event of a file that is still open.
	unwritten sync.Map
}

// report logs the group's lag, which grows even while this copy is stuck, and adds the age of the oldest open file.
func (p *progress) report(ctx context.Context, client *driftproof.Client, group string, every time.Duration) {
	clock.Every(ctx, system, every, func() {
		var open time.Duration
		for _, since := range p.unwritten.Range {
			open = max(open, system.Now().Sub(since.(clock.Instant)))
		}
		asking, cancel := clock.WithTimeout(ctx, system, every)
		info, err := client.Admin().Pool(asking, group)
		if cancel(); err == nil {
			slog.Info("exporting", "events_per_second", int(float64(p.exported.Swap(0))/every.Seconds()), "lag", (info.Lag + open).Round(time.Millisecond))
		} else if ctx.Err() == nil {
			slog.Warn("the lag is unknown", "events_per_second", int(float64(p.exported.Swap(0))/every.Seconds()), "error", err)
		}
	})
}
