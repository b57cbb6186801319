package fleet

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A machine with many workers runs on as few threads as keep up with them. Each further thread is woken for every
// append and every answer, which costs a quarter more CPU. But one that is nearly always busy would add its own
// queue to the waits. See journal/measuring.md.
const (
	threadsReview = 100 * time.Millisecond
	// A thread is added once those that run are busier than addThreadAt, and dropped once the rest would be less busy than dropThreadAt.
	addThreadAt, dropThreadAt = 0.75, 0.65
)

// fitThreads goes on until ctx ends, and never uses more threads than the process began with.
func fitThreads(ctx context.Context) {
	most := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(most)
	for threads, at, spent := most, time.Now(), cpuTime(); most > 1 && sleep(ctx, threadsReview); {
		now, spentNow := time.Now(), cpuTime()
		if fitting := threadsFor(float64(spentNow-spent)/float64(now.Sub(at)), threads, most); fitting != threads {
			threads = fitting
			runtime.GOMAXPROCS(threads)
		}
		at, spent = now, spentNow
	}
}

// threadsFor takes how many cores the process has lately kept busy.
func threadsFor(cores float64, threads, most int) int {
	switch {
	case cores > addThreadAt*float64(threads):
		return min(2*threads, most)
	case cores < dropThreadAt*float64(threads-1):
		return threads - 1
	}
	return threads
}

func cpuTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
