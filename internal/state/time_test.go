package state

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

// A true clock renews every two seconds, around a stall of three that begins at each possible moment.
func TestAStallMakesNoTrueClockLookOdd(t *testing.T) {
	const step, renewEvery, stall = 50 * time.Millisecond, 2 * time.Second, 3 * time.Second
	// A paused leader takes the waiting renewals after the tick that reports the stall. One whose disk
	// is stuck logs them as they come, before that tick.
	for _, paused := range []bool{true, false} {
		for begins := step; begins < 25*time.Second; begins += step {
			var c serviceClock
			var r rateMeter
			var waiting []uint64
			for now := step; now < 45*time.Second; now += step {
				stalled := now > begins && now < begins+stall
				if now == begins+stall {
					c.tick(wire.TickCap, false)
				} else if !stalled {
					c.tick(step, false)
				}
				renews := now%renewEvery == 0
				if renews {
					waiting = append(waiting, uint64(now.Milliseconds()))
				}
				for ; len(waiting) > 0 && (!stalled || !paused); waiting = waiting[1:] {
					r.observe(waiting[0], &c)
				}
				if renews && !stalled && r.odd(defaultDriftPPM) {
					t.Fatalf("with a stall at %v (paused: %v), the rate at %v is %d ppm", begins, paused, now, r.ppm)
				}
			}
			if r.ppm != million {
				t.Fatalf("with a stall at %v (paused: %v), the last rate is %d ppm", begins, paused, r.ppm)
			}
		}
	}
}
