package fleet

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/testing/lab/past"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

func TestAFeedsDelayLeavesOutOnlyTheWaitToBeStored(t *testing.T) {
	const s = time.Second
	leader := time.Unix(1e9, 0)
	events := []driftproof.Event{{Time: leader.Add(11 * s)}, {Time: leader.Add(12 * s)}, {Time: leader.Add(time.Hour)}}
	var got []time.Duration
	for _, stored := range storedAt(events, []time.Duration{s, 11 * s, 3 * s}, 20*s) {
		got = append(got, stored)
	}
	if want := []time.Duration{10 * s, 11 * s, 3 * s}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestHistoryReadsDoNotWaitForEachOther(t *testing.T) {
	sc, err := scenario.Load("../../../../scenarios/small.toml", "warmup=1s", "duration=9s", "fault=[]")
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		s := &schedule{block: scenario.Reader{Pick: "even", Rate: 100}, source: source.New(sc), random: rand.New(rand.NewPCG(1, 1))}
		var reads, late atomic.Int64
		epoch := time.Now()
		s.run(func(due time.Duration) bool {
			time.Sleep(due - time.Since(epoch))
			return true
		}, func(_ uint32, due time.Duration) {
			if time.Since(epoch) > due {
				late.Add(1)
			}
			time.Sleep(time.Second)
			reads.Add(1)
		})
		if reads.Load() < 900 || late.Load() > 0 {
			t.Errorf("%d of %d reads began late", late.Load(), reads.Load())
		}
	})
}

func TestAReadThatTheRunsEndCutsShortCounts(t *testing.T) {
	sc, err := scenario.Load("../../../../scenarios/small.toml", "warmup=1s", "duration=9s", "fault=[]")
	if err != nil {
		t.Fatal(err)
	}
	r := &readers{process: &process{Config: Config{Scenario: sc}, source: source.New(sc)}}
	r.epoch.Store(int64(record.Now().Add(-12 * time.Second)))
	ended, end := context.WithCancel(t.Context())
	end()
	r.readWhole(ended, driftprooftest.New(t, driftprooftest.Options{Servers: 1}).Client(), 0, 2*time.Second)
	if got := &r.durations[record.HistoryRead]; got.Count() != 1 || got.Max < 10*time.Second {
		t.Errorf("%d reads were counted, and the longest took %v", got.Count(), got.Max)
	}
}

func TestALookupThatIsGivenUpCounts(t *testing.T) {
	sc, err := scenario.Load("../../../../scenarios/ci/past.toml")
	if err != nil {
		t.Fatal(err)
	}
	r := &readers{process: &process{Config: Config{Scenario: sc}, source: source.New(sc)}}
	r.epoch.Store(int64(record.Now().Add(-r.source.End() - lookupGrace)))
	r.lookUp(t.Context(), driftprooftest.New(t, driftprooftest.Options{Servers: 1}).Client(), past.New(sc), 0, r.source.End()-time.Second)
	if got := &r.durations[record.SubjectRead]; got.Count() != 1 || got.Max < lookupGrace || r.tails.Load() != 0 {
		t.Errorf("%d lookups were counted, the longest took %v, and %d are under way", got.Count(), got.Max, r.tails.Load())
	}
}
