package main

import (
	"testing"
	"time"
)

func TestSearchFindsTheHighestRateOfAFullRun(t *testing.T) {
	for _, c := range []struct {
		name                            string
		short, full                     int // the highest rates that pass
		stalls, stolen, want, wantAgain int // the first stalls and stolen runs fail
	}{
		{name: "a rate that the climb tries", short: 16_000, full: 16_000, want: 16_000},
		{name: "one that it skips", short: 20_000, full: 20_000, want: 20_000},
		{name: "a system that tires", short: 100_000, full: 7000, want: 6300},
		{name: "below the first rate", short: 1300, full: 1300, want: 1250},
		{name: "no rate", want: 0},
		{name: "one stall", short: 40_000, full: 40_000, stalls: 1, want: 40_000},
		{name: "a busy host", short: 40_000, full: 40_000, stolen: 5, want: 40_000, wantAgain: 5},
		{name: "a host that stays busy", short: 40_000, full: 40_000, stolen: 1000, wantAgain: maxRepeats},
	} {
		var runs, repeats int
		got, err := search(2500, time.Second, time.Minute, repeatStolen(func(l load) (point, error) {
			p := point{Rate: l.rate, Seconds: l.duration.Seconds(), P99: 5}
			if runs++; runs <= c.stolen {
				p.StolenCores = 4
			}
			if runs <= c.stalls+c.stolen || l.rate > c.short || l.duration == time.Minute && l.rate > c.full {
				p.P99 = 11
			}
			return p, nil
		}, &repeats))
		if err != nil || got.Rate != c.want || c.want > 0 && got.Seconds != 60 || repeats != c.wantAgain {
			t.Errorf("%s: got %+v and %v after %d repeats, want a full run at %d after %d", c.name, got, err, repeats, c.want, c.wantAgain)
		}
	}
}
