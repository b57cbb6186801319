package clock

import (
	"os"
	"strings"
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

// BootID names this boot of this machine, within which readings of the boot clock compare. It is "" if unknown.
func BootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
}
