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

// awaitChange returns once version may differ from seen. It has no timeout, since each new wait
// holds a processor until the runtime notices, which stops a process that has only one for up to 20 ms.
func awaitChange(version *atomic.Uint32, seen uint32) {
	_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(version)), futexWait, uintptr(seen), 0, 0, 0)
}

func announceChange(version *atomic.Uint32) {
	_, _, _ = unix.Syscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(version)), futexWake, math.MaxInt32)
}
