package consensus

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestAnIdleServerSleepsThroughTicksAndLosesNone(t *testing.T) {
	c := newCluster(t, 3, Limits{})
	for _, a := range c.running() {
		c.until("a server skips ticks", func() bool {
			a.Node.mu.Lock()
			defer a.Node.mu.Unlock()
			skipped, before := time.Duration(a.sleep.skipped), a.core.time.age
			a.catchUp(a.armedAt.Add(time.Hour))
			if aged := a.core.time.since(before); aged != skipped*TickEvery {
				t.Errorf("%d skipped ticks and a pause counted for %v", skipped, aged)
			}
			return skipped > 0
		})
	}
}

func TestAServerThatLosesItsLeaderSkipsNoTick(t *testing.T) {
	c := newCluster(t, 3, Limits{})
	c.until("a follower skips ticks", func() (skips bool) {
		a := c.running()[2]
		a.Node.mu.Lock()
		defer a.Node.mu.Unlock()
		if a.core.leading() {
			a = c.running()[1]
			a.Node.mu.Lock()
			defer a.Node.mu.Unlock()
		}
		a.runLocked(func(clock.Instant) {
			if skips = a.sleep.skipped > 0 && !a.core.leading(); skips {
				a.core.Disconnected(a.core.leader)
			}
		})
		if skips && a.sleep.skipped > 0 {
			t.Error("it sleeps on, and would campaign late")
		}
		return skips
	})
}
