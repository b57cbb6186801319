package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readBootClock makes a raw call, because an ordinary one wakes the runtime's monitor thread.
func readBootClock(ts *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(ts)), 0); errno != 0 {
		return errno
	}
	return nil
}
