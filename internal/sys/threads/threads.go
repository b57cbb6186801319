// Package threads fits the number of threads that run a node's goroutines to the node's load.
//
// Go wakes a spare thread whenever a goroutine becomes ready, and that thread searches for work before it sleeps again.
// On a virtual machine this costs more than most of a node's steps, and the woken thread often queues behind a busy one.
// So a node is quicker and cheaper with few spare threads. See journal/threads.md.
package threads

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// With one thread, any long computation would hold up all else.
	fewest = 2
	// Threads are added at once when they are busy for more than this share of their time.
	full        = 0.9
	reviewEvery = 50 * time.Millisecond
	// They are also added once goroutines have waited for them at so many reviews in a row.
	queuedReviews = 3
	// Threads are dropped only after so many reviews in which none was lacking, since each change briefly stops the process.
	calmReviews = 40
)

// Plan suits a kind of node.
type Plan struct {
	// Busy is the share of their time for which the threads should usually work.
	Busy float64
	// Held is how many more there are for system calls that block. Those keep a thread from other goroutines, and show as no CPU time.
	Held int
	// Most bounds their number.
	Most int
}

var (
	// Server is for servers and storage nodes. Under load, a server's log and its record are each syncing nearly all the time.
	Server = Plan{Busy: 0.6, Held: 2, Most: math.MaxInt}
	// Gateway leaves more threads spare, since a bundle's answers all come at once. With over six, a storm of
	// handshakes would take a machine that the gateway shares.
	Gateway = Plan{Busy: 0.45, Most: 6}
)

// Follow goes on until ctx ends, and then restores the number of threads. It never uses more than the plan, or than the process's
// cores and its container's limit allow. If the environment sets GOMAXPROCS, that is the only bound.
//
// Start it after all that sizes itself by runtime.GOMAXPROCS.
func Follow(ctx context.Context, plan Plan) {
	first := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(first)
	bounded := os.Getenv("GOMAXPROCS") != ""
	if bounded {
		plan.Most = first
	}
	var clk clock.System
	f := fit{Plan: plan}
	waiting := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	at, spent := clk.Now(), cpuTime()
	clock.Every(ctx, clk, reviewEvery, func() {
		now, spentNow, threads := clk.Now(), cpuTime(), runtime.GOMAXPROCS(0)
		metrics.Read(waiting)
		wanted := min(f.review(threads, float64(spentNow-spent)/float64(max(now.Sub(at), 1)), int(waiting[0].Value.Uint64())), plan.Most)
		if at, spent = now, spentNow; wanted == threads {
			return
		}
		if !bounded {
			runtime.SetDefaultGOMAXPROCS() // the only way to learn the present limits
			wanted = min(wanted, runtime.GOMAXPROCS(0))
		}
		if wanted != runtime.GOMAXPROCS(0) {
			runtime.GOMAXPROCS(wanted)
		}
	})
}

// fit decides on the number of threads.
type fit struct {
	Plan
	reviews int     // since the number was last chosen
	cores   float64 // the sum of theirs
	queued  int     // the latest reviews in a row at which goroutines waited for a thread
}

// review takes how many cores the process has kept busy since the last call, and how many goroutines now wait for a thread.
// Those show the load of a process that other programs leave only a part of each core.
func (f *fit) review(threads int, cores float64, waiting int) int {
	if f.queued++; waiting <= threads {
		f.queued = 0
	}
	if cores > full*float64(max(threads-f.Held, 1)) || f.queued >= queuedReviews {
		f.reviews, f.cores = 0, 0
		return f.threadsFor(float64(threads))
	}
	if f.reviews, f.cores = f.reviews+1, f.cores+cores; f.reviews == calmReviews {
		threads, f.reviews, f.cores = f.threadsFor(f.cores/calmReviews), 0, 0
	}
	return threads
}

func (f *fit) threadsFor(cores float64) int {
	return max(int(math.Ceil(cores/f.Busy))+f.Held, fewest)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
