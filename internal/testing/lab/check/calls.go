package check

import "github.com/driftproof/driftproof/internal/testing/lab/record"

// Call is a call on a shard, and when it returned.
type Call struct {
	record.Probe
	Returned record.Time
}

// Calls holds the calls that clients made against promises 1 to 6, as Run does for its probes, and returns
// the violations. All times come from one clock, and messages count them from start.
func Calls(start record.Time, calls []Call) []string {
	h := &history{timed: start, probes: map[string][]probe{}}
	for _, c := range calls {
		h.probes[c.Shard] = append(h.probes[c.Shard], probe{c.Probe, c.Returned})
	}
	h.checkProbes(nil)
	return h.violations.list()
}
