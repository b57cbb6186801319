package report

import "testing"

func TestACatchUpEndsWithTheFirstSecondOfFreshEvents(t *testing.T) {
	r := Report{Timeline: []Second{
		{Second: 0, P99Ms: 10},
		{Second: 1, P99Ms: 10},
		{Second: 2, P99Ms: 40, Read: 500, ReadLagMs: 9000},
		{Second: 3, P99Ms: 40, Read: 400, ReadLagMs: 4000},
		{Second: 4, P99Ms: 10, Read: 100, ReadLagMs: 50},
		{Second: 5, P99Ms: 10, Read: 100, ReadLagMs: 3000},
	}}
	r.FillCatchUp(1)
	if want := (CatchUp{Events: 900, Seconds: 3, EventsPerS: 300, EndLagMs: 50, CalmP99Ms: 10, P99Ms: 30, TimesCalm: 3}); r.CatchUp != want {
		t.Errorf("got %+v, want %+v", r.CatchUp, want)
	}
}
