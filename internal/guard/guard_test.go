package guard

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// leaping is a clock that moves on by a fixed step at each reading.
type leaping struct {
	clock.System
	now  clock.Instant
	step time.Duration
}

func (c *leaping) Boot() clock.Instant {
	now := c.now
	c.now = now.Add(c.step)
	return now
}

func TestAWarningThatFallsDueDuringALookIsNotPutOff(t *testing.T) {
	g := &guard{Spec: Spec{Deadline: clock.Instant(90 * time.Second), Grace: 20 * time.Second}, clock: &leaping{step: 75 * time.Second}}
	if wait := g.look(); wait > 0 {
		t.Errorf("the guard waits %v more, though its warning was due 5 s ago", wait)
	}
}
