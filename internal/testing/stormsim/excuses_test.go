package stormsim

import (
	"slices"
	"testing"
	"time"
)

// In these storms healthy workers go unheard for longer than their leases.

func TestACrowdThatWaitsForHandshakesLosesNoLease(t *testing.T) {
	t.Parallel()
	config := storm(t, "last-udp-dies", 20_000, 32_000, 32)
	config.Steps[0].Seconds = 30
	r := run(t, config)
	var m misses
	m.none(r, Expiries, LostLeases)
	m.unless(r.LongestWait() > 12*time.Second, "the run is too calm to show much")
	m.fail(t)
}

func TestAFleetAtTheNodesLimitLosesNoLease(t *testing.T) {
	t.Parallel()
	config := storm(t, "no-udp", 24_000, 4000, 16)
	config.Steps[0].Seconds = 30
	var m misses
	m.none(run(t, config), Expiries, LostLeases)
	m.fail(t)
}

func TestADoorThatKeepsConnectionsWaitingKeepsNoDeadWorkersShardsForEver(t *testing.T) {
	t.Parallel()
	var m misses
	config := storm(t, "newcomers", 20_000, 3333, 32)
	config.WithoutUDP, config.Steps[1].Seconds = 0.3, 48
	config.Faults = []Fault{{1, KillWorkers, 0}, {5, KillGateway, 0}}
	r := run(t, config)
	m.none(r, LostLeases)
	m.unless(len(r.Takeovers) == victims && slices.Max(r.Takeovers) < 45*time.Second, "the takeovers took %v", r.Takeovers)
	m.fail(t)
}
