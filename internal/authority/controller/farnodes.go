package controller

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// reportTrips covers a report on a new connection: a round trip each for TCP, TLS, the hello and the call, and one to spare.
const reportTrips = 5

// withReportTimeout bounds the wait for reports of these nodes. A call that is given up loses its connection, so a node whose round trip is too
// long for reportTimeout gets up to twice that. The trip is looked up only then, since the call's own handshake may be the first to measure it.
func (ns *Nodes) withReportTimeout(ctx context.Context, clk clock.Clock, of ...*Node) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	expire := func() { cancel(context.DeadlineExceeded) }
	timer := clk.AfterFunc(reportTimeout, func() {
		var more time.Duration
		for _, n := range of {
			more = max(more, reportTrips*max(ns.cfg.Net.Distance(n.id), ns.cfg.Net.LatestTrip(n.id))-reportTimeout)
		}
		if more > 0 {
			clk.AfterFunc(min(more, reportTimeout), expire)
		} else {
			expire()
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
