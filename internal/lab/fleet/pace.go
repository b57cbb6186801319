package fleet

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	minPace, maxPace = 250 * time.Microsecond, 50 * time.Millisecond
	// catchUpPace is the longest pace while a shard is behind.
	catchUpPace = 2 * time.Millisecond
	// idlePaces is how many paces a machine with nothing due may sleep. A new grant waits this long.
	idlePaces = 10
)

// paceOf says how often each of a host's machines looks for due events. Together they wake 2,500
// times a second for each core. Where many share a core, each wake-up finds the caches cold and
// costs several times as much, so they wake less often still.
func paceOf(machines, cores int) time.Duration {
	const wakeUps, crowded = 1250, 16
	perCore := float64(machines) / float64(cores)
	pace := time.Duration(perCore / wakeUps * max(1, perCore/crowded) * float64(time.Second))
	return min(max(pace, minPace), maxPace)
}

// nap sleeps precisely. An idle Go process serves its own timers only once a millisecond, so a
// short nap is taken in the kernel. A long one is not, since the runtime polls a thread that is in a
// system call, and may lend its processor to nobody meanwhile.
func nap(d time.Duration) {
	if d >= time.Millisecond {
		time.Sleep(d)
	} else if d > 0 {
		timeout := unix.NsecToTimeval(int64(d))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // an interrupted nap is only a short one
	}
}
