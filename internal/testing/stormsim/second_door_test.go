package stormsim

import (
	"testing"
	"time"
)

func TestACrowdWhoseDatagramsReachOneDoorKeepsStandbys(t *testing.T) {
	t.Parallel()
	for kind, longest := range map[FaultKind]time.Duration{KillGateway: 500 * time.Millisecond, PauseGateway: 2 * time.Second} {
		config := storm(t, "last-udp-dies", 2500, 4000, 8)
		config.Faults, config.Steps[0].Seconds = []Fault{{12, kind, time.Minute}}, 18
		r := run(t, config)
		var m misses
		m.none(r, Suspensions, LostLeases, Elections)
		m.unless(r.LongestWait() < longest, "after %s, an event has waited for %v", kind, r.LongestWait())
		m.fail(t)
	}
}
