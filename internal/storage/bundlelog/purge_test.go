package bundlelog

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func purge(t *testing.T, l *Log, below uint64) error {
	l.SetFloor(below)
	return l.Purge(t.Context(), below, allNeeded)
}

func allNeeded(wire.BundleName) (bool, error) { return true, nil }

func TestPurgingKeepsLaterBundlesAndNothingElseThroughACrashAtAnyStep(t *testing.T) {
	const bundles, firstKept = 40, 30
	for step, done := 0, false; !done; step++ {
		fs := disk.NewMem(rand.New(rand.NewPCG(uint64(step), 0)))
		l := open(t, fs)
		for n := uint64(1); n < bundles; n++ {
			if err := store(l, n); err != nil {
				t.Fatal(err)
			}
			_ = drop(l, max(n/5, 3)-3, true) // so that segments are reused
		}
		fs.StopAfter(step)
		done = purge(t, l, firstKept/5) == nil
		l.Close()
		fs.Crash()
		if l = open(t, fs); !done {
			if err := purge(t, l, firstKept/5); err != nil {
				t.Fatal(err)
			}
		}
		for n := uint64(1); n < bundles; n++ {
			if has(l, n) != (n >= firstKept) {
				t.Fatalf("after a crash at step %d, bundle %d is there: %v", step, n, has(l, n))
			}
		}
		l.Close()
		for _, name := range fs.Files() {
			file, _ := disk.ReadFile(fs, name)
			for n := byte(1); n < firstKept; n++ {
				if bytes.Contains(file, bytes.Repeat([]byte{n}, 16)) {
					t.Fatalf("after a crash at step %d, %s has bytes of bundle %d", step, name, n)
				}
			}
		}
	}
}
