package dial

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func (c *fakeCluster) takeDials() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	dials := c.dials
	c.dials = 0
	return dials
}

func TestAFalseAlarmCountsAsAFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, f, at := connect(t, false)
		for addr := range c.doors {
			c.set(addr, paused)
		}
		for range 2 {
			ctx, recovered := context.WithTimeout(t.Context(), 200*time.Millisecond)
			_, _ = f.Another(ctx, at, Silent)
			recovered()
		}
		c.takeDials()
		ctx, cancel := context.WithTimeout(t.Context(), firstStay-time.Millisecond)
		defer cancel()
		if _, _ = f.Another(ctx, at, Silent); c.takeDials() > 0 {
			t.Error("the third search began at once")
		}
	})
}
