package main

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// progress is how far this copy has come.
type progress struct{ exported atomic.Int64 }

// report logs the group's lag, which grows even while this copy is stuck.
func (p *progress) report(ctx context.Context, client *driftproof.Client, group string, every time.Duration) {
	clock.Every(ctx, system, every, func() {
		asking, cancel := clock.WithTimeout(ctx, system, every)
		info, err := client.Admin().Pool(asking, group)
		if cancel(); err == nil {
			slog.Info("exporting", "events_per_second", int(float64(p.exported.Swap(0))/every.Seconds()), "lag", info.Lag.Round(time.Millisecond))
		} else if ctx.Err() == nil {
			slog.Warn("the lag is unknown", "events_per_second", int(float64(p.exported.Swap(0))/every.Seconds()), "error", err)
		}
	})
}
