// Package sched tells the kernel's scheduler what kind of process this is.
package sched

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// slice is the shortest that Linux allows.
const slice = 100 * time.Microsecond

// PreferShortTurns asks that this process's threads run sooner, and for less long at a time. Their
// share of the CPU stays the same, and it takes no privilege. An append passes through several
// threads, and by default each may wait 3 ms for a core that is compressing a run. Kernels before
// 6.12 ignore it.
func PreferShortTurns() {
	threads, _ := os.ReadDir("/proc/self/task") // later ones inherit it
	for _, t := range threads {
		id, _ := strconv.Atoi(t.Name())
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
			attr.Runtime = uint64(slice)
			_ = unix.SchedSetAttr(id, attr, 0) // it is only a hint
		}
	}
}
