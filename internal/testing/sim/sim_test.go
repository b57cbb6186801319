package sim

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	firstSeed = flag.Uint64("sim.seed", 1, "the first seed")
	seedCount = flag.Uint64("sim.count", 400, "how many seeds to run")
	tracing   = flag.Int("sim.trace", 0, "1 prints the story of each run, and 2 also every message")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(800) // a run keeps a few MB alive
	os.Exit(m.Run())
}

func options() Options {
	if *tracing == 0 {
		return Options{}
	}
	return Options{Trace: os.Stdout, Messages: *tracing > 1}
}

// heapLimit allows for the garbage of every core's run.
func heapLimit() uint64 { return 4<<30 + uint64(runtime.GOMAXPROCS(0))*256<<20 }

// runWatched runs a seed. A loop inside one call of the code under test would never return to the
// simulation, so this ends the program instead, with the seed and all stacks.
func runWatched(seed uint64) Result {
	done := make(chan Result)
	go func() { done <- Run(seed, options()) }()
	for seconds := 0; ; seconds++ {
		select {
		case r := <-done:
			return r
		case <-time.After(time.Second):
			var memory runtime.MemStats
			if runtime.ReadMemStats(&memory); memory.HeapAlloc > heapLimit() || seconds > 300 && *tracing == 0 {
				debug.SetTraceback("all")
				panic(fmt.Sprintf("seed %d does not end, and %d MiB are in use", seed, memory.HeapAlloc>>20))
			}
		}
	}
}

func TestSeeds(t *testing.T) {
	var (
		taken  atomic.Uint64
		mu     sync.Mutex
		counts = map[string]int{}
		wg     sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		wg.Go(func() {
			for n := taken.Add(1); n <= *seedCount; n = taken.Add(1) {
				seed := *firstSeed + n - 1
				r := runWatched(seed)
				if r.Err != nil {
					t.Errorf("seed %d %v\nreplay: go test ./internal/testing/sim -run TestSeeds -sim.seed %[1]d -sim.count 1 -sim.trace 1", seed, r.Err)
				}
				mu.Lock()
				for what, n := range r.Counts {
					counts[what] += n
				}
				mu.Unlock()
			}
		})
	}
	wg.Wait()

	var summary []string
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		summary = append(summary, fmt.Sprint(what, " ", counts[what]))
	}
	t.Log(strings.Join(summary, ", "))
	// A simulation that never gets to the hard cases passes for nothing.
	for _, what := range []string{
		"append stored", "append repeated", "append fenced", "append out of order", "settled as stored", "settled as not stored",
		"suspended", "resumed", "recalled", "lost", "read", "audit",
		"catches up from a snapshot", "starts damaged", "dies in a write", "exits", "is replaced",
		"stored bundle", "fetches a bundle", "sorts", "checks a run", "copies a run", "sealed", "drops bundles",
	} {
		if counts[what] == 0 && *seedCount >= 400 {
			t.Errorf("no seed reached: %s", what)
		}
	}
}

func TestReplayIsExact(t *testing.T) {
	fingerprints := map[uint64]bool{}
	for seed := range uint64(20) {
		var first, second bytes.Buffer
		untraced := Run(seed, Options{})
		a, b := Run(seed, Options{Trace: &first}), Run(seed, Options{Trace: &second})
		if a.Fingerprint != b.Fingerprint || a.Fingerprint != untraced.Fingerprint || first.String() != second.String() {
			t.Errorf("seed %d does not replay", seed)
		}
		fingerprints[a.Fingerprint] = true
	}
	if len(fingerprints) != 20 {
		t.Error("different seeds have the same fingerprint")
	}
}
