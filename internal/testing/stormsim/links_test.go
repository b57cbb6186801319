package stormsim

import "testing"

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
