package fleet

import "time"

const (
	minPace, maxPace = 250 * time.Microsecond, 50 * time.Millisecond
	// catchUpPace is the longest pace while a shard is behind.
	catchUpPace = 2 * time.Millisecond
	// idlePaces is how many paces a machine with nothing due may sleep. A new grant waits this long.
	idlePaces = 10
)

// paceOf says how often each of a host's machines looks for due events: once a millisecond, unless
// they have cores to spare. Together they wake at most 2,500 times a second for each core. Where many
// share a core, each wake-up finds the caches cold and costs several times as much, so they wake less often still.
func paceOf(machines, cores int) time.Duration {
	const wakeUps, crowded = 2500, 2
	perCore := float64(machines) / float64(cores)
	shortest := time.Duration(perCore / wakeUps * max(1, perCore/crowded) * float64(time.Second))
	return min(max(shortest, min(4*shortest, time.Millisecond), minPace), maxPace)
}
