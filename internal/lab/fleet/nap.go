package fleet

import (
	"time"

	"golang.org/x/sys/unix"
)

// nap sleeps in the kernel. An idle Go process serves its own timers only once a millisecond.
func nap(d time.Duration) {
	if d > 0 {
		timeout := unix.NsecToTimeval(int64(d))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // an interrupted nap is only a short one
	}
}
