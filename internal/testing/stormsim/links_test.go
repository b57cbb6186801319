package stormsim

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/version"
)

func TestRecalledLeasesAreReleasedBehindAFullUplink(t *testing.T) {
	t.Parallel()
	for _, workers := range []int{20, 100} {
		config := storm(t, "recall", workers, 20_000, 1)
		recalled := 2 * workers
		config.StopIf = func(r *Report) bool {
			all := r.Between(20, 90)
			return all.Counts[Releases]+all.Counts[LostLeases] >= recalled
		}
		r := run(t, config)
		var m misses
		m.none(r, Suspensions, LostLeases, Elections)
		released := r.Between(20, 50).Counts[Releases]
		m.unless(released == recalled, "%d of %d recalled leases are released within 30 s", released, recalled)
		confirmed := r.Between(10, 20).Rate(Confirmed)
		m.unless(confirmed > 490 && confirmed < 510, "%.0f events a second cross an uplink for 500", confirmed)
		m.fail(t)
	}
}

// fillLink has a fifth of the workers share a link, and the rate rise sixfold for 15 s.
func fillLink(t *testing.T, change func(*Config)) (*Report, misses) {
	t.Helper()
	config := storm(t, "full-link", 2400, 72_000, 8)
	change(&config)
	r := run(t, config)
	var m misses
	m.none(r, Suspensions, LostLeases, Elections)
	return r, m
}

func TestWorkersThatFillTheirOwnLinkSlowDownAndKeepTheirLeases(t *testing.T) {
	t.Parallel()
	for _, withoutUDP := range []float64{0, 1} {
		r, m := fillLink(t, func(c *Config) { c.WithoutUDP = withoutUDP })
		full, after := r.Between(2, 17), r.Between(24, 25)
		m.unless(full.Counts[LinkLosses] > 0, "the link was never full")
		m.unless(full.Waits.Quantile(0.99) <= 1200*time.Millisecond, "the p99 is %v", full.Waits.Quantile(0.99))
		// TCP's acknowledgements nearly fill this link even at the low rate.
		m.unless(withoutUDP == 1 || after.Waits.Quantile(0.99) <= 100*time.Millisecond, "7 s later the p99 is %v", after.Waits.Quantile(0.99))
		m.fail(t)
	}
}

// Version 8 excuses the workers' silence.
func TestKnownBugALinkTooThinForTheBytesCostsLeasesBeforeUpgradeFinish(t *testing.T) {
	t.Parallel()
	var m misses
	for seed := uint64(1); seed <= 5 && len(m) == 0; seed++ {
		config := storm(t, "full-link", 2400, 72_000, 8)
		config.ThinLink.Packets /= 4
		config.Seed, config.Version, config.StopIf = seed, version.V7, stopIfAny(Expiries)
		m.none(run(t, config), Expiries)
	}
	m.expect(t, "at version 7, workers whose link cannot carry their bytes lose leases")
}

func TestAFarLinkWithRoomSlowsNobody(t *testing.T) {
	t.Parallel()
	const delay = 40 * time.Millisecond
	r, m := fillLink(t, func(c *Config) {
		c.ThinLink.Packets, c.ThinLink.Delay, c.Steps = 0, delay, c.Steps[1:2]
		c.Steps[0].Seconds = 5
	})
	m.unless(r.LongestWait() < 4*delay, "an event has waited for %v", r.LongestWait())
	m.fail(t)
}

func TestACrowdSoonDialsIfOnlyItsLostGatewayTookDatagrams(t *testing.T) {
	t.Parallel()
	for kind, longest := range map[FaultKind]time.Duration{KillGateway: 3500 * time.Millisecond, PauseGateway: 4500 * time.Millisecond} {
		config := storm(t, "last-udp-dies", 2500, 4000, 4)
		config.Faults[0].Kind, config.Faults[0].For, config.Steps[0].Seconds = kind, time.Minute, 16
		r := run(t, config)
		var m misses
		m.none(r, Suspensions, LostLeases, Elections)
		m.unless(r.LongestWait() < longest, "after %s, an event has waited for %v", kind, r.LongestWait())
		m.fail(t)
	}
}
