package clock

import "golang.org/x/sys/unix"

// readBootClock reads the clock that goes on while a Mac sleeps.
func readBootClock(ts *unix.Timespec) error { return unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, ts) }
