package fleet

import (
	"github.com/driftproof/driftproof/internal/knob"
	"time"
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
	if k := knob.D("PACE", 0); k > 0 {
		return k
	}
	return min(max(pace, minPace), maxPace)
}
