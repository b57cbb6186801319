package nodesim

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seedCount = flag.Uint64("seeds", 0, "how many seeds to run (default: the fixed set, or as many as fit in -for)")
	length    = flag.Duration("for", 0, "start no seed after this long")
	repeat    = flag.Uint64("repeat", 1, "how often to run each seed")
	failures  = flag.Int64("failures", 3, "stop after this many seeds have failed")
	stories   = flag.String("stories", "", "the folder for the stories of failed seeds (default: a new temporary one)")
	with      = flag.String("with", "", "run only the seeds whose setup, as the story's first line gives it, matches this regular expression")
	story     = flag.Bool("story", false, "print the story of each seed, even if it passes")
	roundTrip = flag.Duration("round-trip", 0, "spread the hosts over three zones that are this far apart")
)

// seedVar makes the test program play one seed and exit.
const seedVar = "DRIFTPROOF_NODESIM_SEED"

// zonedSeeds end the fixed set, and have a round trip between their zones even without the flag.
var zonedSeeds = func() map[uint64]time.Duration {
	seeds := map[uint64]time.Duration{}
	for i := range uint64(18) {
		seeds[121+i] = []time.Duration{2, 30, 80}[i%3] * time.Millisecond
	}
	return seeds
}()

func TestSeeds(t *testing.T) {
	if seed, isChild := childSeed(t); isChild {
		report(t, Run(seed, cmp.Or(*roundTrip, zonedSeeds[seed]), t.TempDir(), os.Stdout)) // the story goes out as it happens, so that a panic leaves it whole
		return
	}
	count := *seedCount
	switch {
	case count != 0:
	case *length != 0:
		count = 1 << 40
	case testing.Short():
		count = 20
	default:
		count = 120 + uint64(len(zonedSeeds))
	}
	var started, passed, failed atomic.Int64
	var players sync.WaitGroup
	began, wanted := time.Now(), regexp.MustCompile(*with)
	for range runtime.GOMAXPROCS(0) {
		players.Go(func() {
			for failed.Load() < *failures && (*length == 0 || time.Since(began) < *length) {
				run := uint64(started.Add(1) - 1)
				if run >= count**repeat {
					return
				}
				seed := *firstSeed + run / *repeat
				if !wanted.MatchString(fmt.Sprintf("%+v", newSetup(newDice(seed, "setup")))) {
					continue
				}
				output, err := child(t.Name(), seed).CombinedOutput()
				if *story {
					t.Logf("%s", output)
				}
				if err == nil {
					passed.Add(1)
					continue
				}
				failed.Add(1)
				t.Errorf("seed %d: %s\n  its story: %s\n  to look for it again: go test ./internal/testing/nodesim -seed %[1]d -seeds 1 -repeat 50 -round-trip %[4]v",
					seed, verdict(string(output), err), keep(t, seed, output), *roundTrip)
			}
		})
	}
	players.Wait()
	t.Logf("%d runs passed and %d failed in %v", passed.Load(), failed.Load(), time.Since(began).Round(time.Second))
}

// child returns the process in which a test plays one seed.
func child(test string, seed uint64) *exec.Cmd {
	cmd := exec.Command(os.Args[0], "-test.run=^"+test+"$", "-test.timeout=30m", fmt.Sprint("-round-trip=", *roundTrip))
	if dir := flag.Lookup("test.gocoverdir").Value.String(); dir != "" {
		cmd.Args = append(cmd.Args, "-test.gocoverdir="+dir)
	}
	cmd.Env = append(os.Environ(), fmt.Sprint(seedVar, "=", seed), "GOMAXPROCS=1")
	return cmd
}

func childSeed(t *testing.T) (seed uint64, isChild bool) {
	text, isChild := os.LookupEnv(seedVar)
	if _, err := fmt.Sscan(text, &seed); isChild && err != nil {
		t.Fatal(err)
	}
	return seed, isChild
}

func report(t *testing.T, failure error) {
	if failure != nil {
		fmt.Println("VIOLATION", failure)
		t.Fail()
	}
}

// verdict finds the line that says what went wrong.
func verdict(output string, err error) string {
	for line := range strings.Lines(output) {
		for _, start := range []string{"VIOLATION", "panic:", "fatal error:", "WARNING: DATA RACE"} {
			if strings.HasPrefix(line, start) {
				return strings.TrimSpace(line)
			}
		}
	}
	return err.Error()
}

var storyFolder = sync.OnceValues(func() (string, error) {
	if *stories != "" {
		return *stories, os.MkdirAll(*stories, 0o700)
	}
	return os.MkdirTemp("", "nodesim-")
})

func keep(t *testing.T, seed uint64, output []byte) string {
	dir, err := storyFolder()
	path := filepath.Join(dir, fmt.Sprint(seed, ".txt"))
	if err == nil {
		err = os.WriteFile(path, output, 0o600)
	}
	if err != nil {
		t.Logf("cannot keep the story (%v):\n%s", err, output)
	}
	return path
}
