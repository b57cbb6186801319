package clock

import "golang.org/x/sys/unix"

// On macOS this is the clock that goes on during sleep.
const bootClock = unix.CLOCK_MONOTONIC_RAW
