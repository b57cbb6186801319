package clock

import "golang.org/x/sys/unix"

// readBootClock reads the clock that goes on while a Mac sleeps.
func readBootClock(ts *unix.Timespec) error { return unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, ts) }

// BootID names this boot of this machine, within which readings of the boot clock compare. It is "" if unknown.
func BootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}
