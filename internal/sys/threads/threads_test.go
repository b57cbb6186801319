package threads

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

// play gives a process a load of so many cores, of which each thread gets at most share. It counts the changes.
func play(f *fit, threads *int, load, share float64, lasts time.Duration) (changes int) {
	for range lasts / reviewEvery {
		cores, waiting := min(load, share*float64(*threads)), 0
		if cores < load {
			waiting = 100
		}
		if wanted := f.review(*threads, cores, waiting); wanted != *threads {
			*threads, changes = wanted, changes+1
		}
	}
	return changes
}

func TestThreadsSettleAtAnySteadyLoad(t *testing.T) {
	for load := 0.0; load < 30; load += 0.1 {
		f := fit{Plan: Server}
		threads := 64
		play(&f, &threads, load, 1, 3*time.Second)
		if changes := play(&f, &threads, load, 1, time.Minute); changes > 0 || threads < fewest || float64(threads-f.Held) < load/full || float64(threads) > load/f.Busy+float64(f.Held+fewest) {
			t.Errorf("a load of %.1f cores has %d threads, after %d more changes", load, threads, changes)
		}
	}
}

func TestASurgeGetsItsThreadsWithinAQuarterOfASecond(t *testing.T) {
	f := fit{Plan: Server}
	threads := fewest
	if play(&f, &threads, 30, 1, 250*time.Millisecond); threads < 30 {
		t.Errorf("there are %d threads", threads)
	}
}

func TestAProcessThatGetsOnlyAPartOfEachCoreGetsMoreThreads(t *testing.T) {
	f := fit{Plan: Server}
	threads := fewest
	if play(&f, &threads, 3, 0.3, 300*time.Millisecond); threads < 10 {
		t.Errorf("there are %d threads", threads)
	}
}

func TestOneBurstOfGoroutinesAddsNoThread(t *testing.T) {
	f := fit{Plan: Server}
	for i := range 2 * calmReviews {
		if threads := f.review(1+f.Held, 0.5, i%2*100); threads != 1+f.Held {
			t.Fatalf("review %d asks for %d threads", i, threads)
		}
	}
}

func TestABusyProcessGrowsToItsBound(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	const most = 3
	if runtime.SetDefaultGOMAXPROCS(); runtime.GOMAXPROCS(0) < most {
		t.Skip("the machine has too few cores")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(fewest))
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var group sync.WaitGroup
	group.Go(func() { Follow(ctx, Plan{Busy: Server.Busy, Most: most}) })
	for range 20 {
		group.Go(func() {
			for ctx.Err() == nil {
				runtime.Gosched()
			}
		})
	}
	for runtime.GOMAXPROCS(0) != most && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	if ctx.Err() != nil {
		t.Errorf("there are %d threads", runtime.GOMAXPROCS(0))
	}
	stop()
	if group.Wait(); runtime.GOMAXPROCS(0) != fewest {
		t.Errorf("%d threads are left", runtime.GOMAXPROCS(0))
	}
}
