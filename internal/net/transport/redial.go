package transport

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Redial calls connect again and again until the context ends. That dials, uses the connection until it is lost,
// and returns for how long it had one. The pause between calls doubles from least to most, and starts over
// after a connection that lasted longer than most.
func Redial(ctx context.Context, clk clock.Clock, least, most time.Duration, connect func() (lasted time.Duration)) {
	for pause := least; ; pause = min(2*pause, most) {
		if connect() > most {
			pause = least
		}
		if clock.Sleep(ctx, clk, pause) != nil {
			return
		}
	}
}
