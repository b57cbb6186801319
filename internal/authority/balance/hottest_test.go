package balance

import (
	"math"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestTheHottestShardsAreRankedBothWaysAndForgotten(t *testing.T) {
	out := &state.Outcome{Parts: []wire.Append{{Shard: 0, Count: 1, Size: 10}, {Shard: 1, Count: 30, Size: 600}, {Shard: 2, Count: 2, Size: 50_000}}}
	for _, entries := range []float64{100, 500_000} { // the second is too many to keep each
		var s Sampler
		for i := range int(entries) {
			s.Prepare(1)
			s.Pick(0, out)
			if s.Keep(0); i == 50 {
				s.EndSpan(nil)
			}
		}
		near := func(got, each Traffic) bool {
			return got.Shard == each.Shard && math.Abs(got.Events/entries/each.Events-1) < 0.03 && math.Abs(got.Bytes/entries/each.Bytes-1) < 0.03
		}
		many, large := Traffic{1, 30, 600}, Traffic{2, 2, 50_000}
		r := Rank(s.Recent(), 2)
		if !slices.EqualFunc(r.ByEvents, []Traffic{many, large}, near) || !slices.EqualFunc(r.ByBytes, []Traffic{large, many}, near) || math.Abs(r.Events/entries-33) > 1 {
			t.Errorf("%v entries are ranked as %+v", entries, r)
		}
		if s.EndSpan(s.EndSpan(nil)); len(s.Recent()) > 0 {
			t.Error("shards are still hot after a whole span with no append")
		}
	}
}
