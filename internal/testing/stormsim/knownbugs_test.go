package stormsim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

// These tests have the targets for overloads. To make one an ordinary test, replace its call of expect by one of fail.

func (m misses) expect(t *testing.T, fault string) {
	t.Helper()
	t.Log("missed:", strings.Join(m, "; "))
	knownbug.Expect(t, len(m) > 0, fault)
}

// stopIfAny ends a run once it cannot meet a target of zero. A collapse is slow to simulate.
func stopIfAny(counters ...Counter) func(*Report) bool {
	return func(r *Report) bool {
		var m misses
		m.none(r, counters...)
		return len(m) > 0
	}
}

// loseAGateway has a gateway killed while all nodes share one core, and six workers offer one event a second.
func loseAGateway(t *testing.T, workers int, seed uint64) (m misses) {
	t.Helper()
	config := storm(t, "gateway-dies", workers, workers/6, 8)
	config.Seed, config.StopIf = seed, stopIfAny(Suspensions, LostLeases)
	r := run(t, config)
	m.none(r, Suspensions, LostLeases, Elections)
	all := r.All()
	m.unless(all.Rate(Confirmed) >= 0.95*all.Rate(Offered), "%.0f of %.0f events a second are confirmed", all.Rate(Confirmed), all.Rate(Offered))
	return m
}

func TestOneCoreCarries32000WorkersThroughAGatewaysDeath(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 5; seed++ {
		loseAGateway(t, 32_000, seed).fail(t)
	}
}

func TestNewcomersDoNotSlowTheWorkersThatWereAdmitted(t *testing.T) {
	t.Parallel()
	const admitted, rate = 32_000, 5333
	r := run(t, storm(t, "newcomers", admitted, rate, 8))
	var m misses
	m.none(r, Expiries, LostLeases)
	confirmed := r.Between(2, 22).Rate(Confirmed)
	m.unless(confirmed >= 0.95*rate, "%.0f events a second are confirmed, and those that were admitted offer %d", confirmed, rate)
	m.fail(t)
}

// About one seed in five misses, and which one changes with the code.
func TestKnownBugWorkersBeyondCapacityStopThoseThatWereAdmitted(t *testing.T) {
	t.Parallel()
	const admitted, rate = 32_000, 5333
	var m misses
	for seed := uint64(1); seed <= 20 && len(m) == 0; seed++ {
		config := storm(t, "newcomers", admitted, rate, 8)
		config.Seed, config.StopIf = seed, stopIfAny(Suspensions, LostLeases)
		r := run(t, config)
		m.none(r, Suspensions, LostLeases, Elections)
		confirmed := r.Between(2, 22).Rate(Confirmed)
		m.unless(confirmed >= 0.95*rate, "%.0f events a second are confirmed, and those that were admitted offer %d", confirmed, rate)
	}
	m.expect(t, "64,000 workers stop the 32,000 that one core should carry")
}

// Real workers are then suspended too, as bench/crowd shows.
func TestKnownBugAFleetAtTheNodesLimitDoesNotOutlastAGatewaysDeath(t *testing.T) {
	t.Parallel()
	loseAGateway(t, 48_000, 1).expect(t, "a fleet whose renewals fill the nodes is suspended when a gateway dies")
}

// capacity is about the most events a second that one core of nodes confirms, in large batches.
const capacity = 250_000

func TestKnownBugGoodputIsNotFlatFromOneToFourTimesCapacity(t *testing.T) {
	t.Parallel()
	const workers, seconds, unsettled = 4000, 5, 2
	config := storm(t, "steady", workers, 0, 16)
	config.Steps, config.StopIf = nil, stopIfAny(Suspensions, LostLeases)
	for times := 1; times <= 4; times++ {
		config.Steps = append(config.Steps, Step{Seconds: seconds, Workers: workers, Rate: times * capacity})
	}
	r := run(t, config)
	var confirmed []float64
	for i := range config.Steps {
		confirmed = append(confirmed, r.Between(i*seconds+unsettled, (i+1)*seconds).Rate(Confirmed))
	}
	var m misses
	m.none(r, Suspensions, LostLeases, Elections)
	best := slices.Max(confirmed)
	m.unless(best >= 0.8*capacity, "at best %.0f events a second are confirmed", best)
	for i, step := range config.Steps {
		m.unless(confirmed[i] >= 0.95*min(best, float64(step.Rate)), "%.0f of %d events a second are confirmed", confirmed[i], step.Rate)
	}
	m.expect(t, "goodput collapses when the rate jumps past capacity")
}

func TestAnOverloadSuspendsNoLeaseAndKeepsNoDeadWorkersShards(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 5; seed++ {
		config := storm(t, "takeover", 4000, 3*capacity, 16)
		config.Seed, config.Steps[0].Seconds = seed, 18
		r := run(t, config)
		var m misses
		m.none(r, Suspensions, LostLeases, Elections)
		m.unless(len(r.Takeovers) == victims && slices.Max(r.Takeovers) < 13*time.Second, "the takeovers took %v", r.Takeovers)
		confirmed := r.Between(6, 18).Rate(Confirmed)
		m.unless(confirmed >= 0.8*capacity, "%.0f events a second are confirmed", confirmed)
		m.fail(t)
	}
}

// About one seed in 30 misses, and which one changes with the code.
func TestKnownBugAnOverloadCanDelayATakeoverOrMoveTheLeader(t *testing.T) {
	t.Parallel()
	var m misses
	for seed := uint64(1); seed <= 200 && len(m) == 0; seed++ {
		config := storm(t, "takeover", 4000, 3*capacity, 16)
		config.Seed, config.Steps[0].Seconds = seed, config.Faults[0].Second+13
		r := run(t, config)
		m.none(r, Suspensions, LostLeases, Elections)
		m.unless(len(r.Takeovers) == victims, "%d of %d shards have moved within 13 s", len(r.Takeovers), victims)
	}
	m.expect(t, "at three times capacity, a dead worker's shards take over 13 s to move, or the leader changes")
}

func TestKnownBugAFleetOf40000TakesOverTenSecondsToStart(t *testing.T) {
	t.Parallel()
	config := storm(t, "cold-start", 40_000, 0, 16)
	config.Cores, config.Steps[0].Seconds = 8, 10
	r := run(t, config)
	var m misses
	m.none(r, Suspensions, LostLeases, Elections)
	m.unless(r.UpAfter > 0, "only %d workers are up after 10 s", r.All().Counts[Started])
	m.expect(t, "40,000 workers take over 10 s to start on eight cores of nodes")
}

// failDoors has a gateway killed, and then another paused, under a large fleet with cores to spare.
func failDoors(t *testing.T, withoutUDP, large float64, longest time.Duration) (m misses) {
	t.Helper()
	costs := DefaultCosts()
	costs.Sync = time.Millisecond
	r := run(t, Config{Seed: 1, Gateways: 4, Cores: 8, GatewayCores: 16, Scale: 16, Costs: costs, WithoutUDP: withoutUDP, Large: large,
		Steps:  []Step{{Seconds: 6, Workers: 40_000, Rate: 200_000}},
		Faults: []Fault{{1, KillGateway, 0}, {3, PauseGateway, 7 * time.Second}}})
	m.none(r, Suspensions, LostLeases, Elections)
	m.fail(t)
	m.unless(r.LongestWait() <= longest, "an event has waited for %v", r.LongestWait())
	return m
}

func TestGatewaysThatFailDelayNoAppendOfACrowdLong(t *testing.T) {
	t.Parallel()
	failDoors(t, 0, 0, 700*time.Millisecond).fail(t)
}

func TestGatewaysThatFailDelayNoLargeAppendOfACrowdLong(t *testing.T) {
	t.Parallel()
	failDoors(t, 0, 0.005, 700*time.Millisecond).fail(t)
}

func TestGatewaysThatFailDelayNoAppendOfACrowdWithoutUDPLong(t *testing.T) {
	t.Parallel()
	failDoors(t, 1, 0, 1500*time.Millisecond).fail(t)
}
