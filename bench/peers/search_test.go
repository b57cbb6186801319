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

func TestTheFirstAttemptIsReportedBesideTheBest(t *testing.T) {
	for _, stolenAbove := range []int{10_000, 40_000} {
		var searches, repeats int
		first, best, err := searchAgainIfStolen(func(run measure) (point, error) {
			searches++
			return search(2500, time.Second, time.Minute, run)
		}, func(l load) (point, error) {
			switch {
			case l.rate > 40_000:
				return point{P99: 11}, nil
			case l.rate > stolenAbove && searches == 1:
				return point{P99: 11, StolenCores: 4}, nil
			}
			return point{Rate: l.rate, P99: 5}, nil
		}, &repeats)
		if err != nil || first.Rate != stolenAbove || best.Rate != 40_000 || (searches == 2) != (first != best) {
			t.Errorf("got %d and %d after %d searches (%v), want %d and 40000", first.Rate, best.Rate, searches, err, stolenAbove)
		}
	}
}
