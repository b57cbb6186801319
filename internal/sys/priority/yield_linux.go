package priority

import "golang.org/x/sys/unix"

// yieldCore lets a thread that the kernel has queued behind this one go first. It would otherwise
// wait out this one's turn, of about 3 ms. With none queued, it returns at once.
func yieldCore() { _, _ = unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0) }
