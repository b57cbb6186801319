package check

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/report"
)

func TestBalanceLeavesOutHotShardsAndTheTimeToSettle(t *testing.T) {
	w := newWorld(t)
	sc := w.in.Scenario
	sc.Duration.Duration, sc.Traffic.HotMovesEvery.Duration, sc.Fleet.Workers = 80*s, 40*s, 5
	parts := []*tally{newTally(&history{Input: w.in}), newTally(&history{Input: w.in})}
	// work gives a worker a lease with so many events in each second from one time to another.
	work := func(part int, worker uint32, rate int, from, until time.Duration) {
		load := parts[part].loadOf(&lease{worker: worker})
		for due := from; due < until; due += s / time.Duration(rate) {
			load.add(due)
		}
	}
	// The mean is 100 a second. Worker 0 has a shard of 250 and one of 50, and worker 1 two shards, in two processes.
	work(0, 0, 250, 0, 80*s)
	work(0, 0, 50, 0, 80*s)
	work(0, 1, 100, 0, 80*s)
	work(1, 1, 20, 0, 80*s)
	// One more shard of 80 lies with worker 1 for the first 30 s after the move, and otherwise with worker 2.
	work(1, 2, 80, 0, 40*s)
	work(1, 1, 80, 40*s, 70*s)
	work(1, 2, 80, 70*s, 80*s)
	parts[0].loads.merge(parts[1].loads)

	r := &report.Report{Timeline: make([]report.Second, 80)}
	parts[0].fillBalance(r)
	near(t, "the busiest", r.Balance.BusiestTimesMean, 1.2, 0)
	near(t, "beside the hot shard", r.Balance.BesideHotTimesMean, 0.5, 0)
	near(t, "the busiest in second 69", r.Timeline[69].BusiestTimesMean, 2, 0)
}

func TestATakeoverIsAMove(t *testing.T) {
	if b := newStory(t).judge().Balance; b.MovedPercent != 50 || b.MostMoves != 1 {
		t.Errorf("one shard of two moved once, but the report has %+v", b)
	}
}
