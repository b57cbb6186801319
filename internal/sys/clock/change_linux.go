package clock

import (
	"math"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A futex on the shared page wakes the processes at once, and costs them nothing meanwhile.
const (
	futexWait = 0
	futexWake = 1
)

// awaitChange returns once version may differ from seen.
func awaitChange(version *atomic.Uint32, seen uint32) {
	timeout := unix.Timespec{Sec: 5} // in case a writer died before it could announce its change
	_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(version)), futexWait, uintptr(seen), uintptr(unsafe.Pointer(&timeout)), 0, 0)
}

func announceChange(version *atomic.Uint32) {
	_, _, _ = unix.Syscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(version)), futexWake, math.MaxInt32)
}
