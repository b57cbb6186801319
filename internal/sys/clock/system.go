package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// System is the machine's own clock.
type System struct{}

var processStart = time.Now()

// Now implements Clock.
func (System) Now() Instant { return Instant(time.Since(processStart)) }

// Boot implements Clock. All processes of one machine read the same value.
func (System) Boot() Instant {
	var ts unix.Timespec
	if err := readBootClock(&ts); err != nil {
		panic("clock: cannot read the boot clock: " + err.Error())
	}
	return Instant(ts.Nano())
}

// Wall implements Clock.
func (System) Wall() time.Time { return time.Now().Round(0) }

// AfterFunc implements Clock.
func (System) AfterFunc(d time.Duration, f func()) Timer { return time.AfterFunc(d, f) }
