package query

import (
	"math"
	"math/rand/v2"
	"sort"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage"
)

func TestASearchByTimeProbesASteadyStreamAFewTimes(t *testing.T) {
	const events, searches = 1 << 20, 200
	random := rand.New(rand.NewPCG(1, 2))
	for name, c := range map[string]struct {
		gap  func(i int) float64
		mean int
	}{
		"steady":          {func(int) float64 { return 4000 * random.ExpFloat64() }, 9},
		"ever slower":     {func(i int) float64 { return math.Pow(float64(i)/1e4, 3) }, 20 + mostGuesses},
		"in a few bursts": {func(i int) float64 { return 1e9 * float64(1/(1+i%100_000)) }, 20 + mostGuesses},
	} {
		labels := make([]int64, events+1)
		for i := 1; i <= events; i++ {
			labels[i] = labels[i-1] + int64(c.gap(i))
		}
		probes := 0
		for range searches {
			since, first, end := random.Int64N(labels[events]+2), wire.Seq(1), wire.Seq(events+1)
			for g := (guesser{unixMilli: since}); first < end; probes++ {
				at := g.next(first, end)
				if at < first || at >= end {
					t.Fatalf("%s: it probes %d, outside %d to %d", name, at, first, end)
				}
				if g.note(storage.Event{Seq: at, UnixMilli: labels[at]}, labels[at] < since); labels[at] < since {
					first = at + 1
				} else {
					end = at
				}
			}
			if want := 1 + sort.Search(events, func(i int) bool { return labels[i+1] >= since }); int(first) != want {
				t.Fatalf("%s: it finds %d, not %d", name, first, want)
			}
		}
		if t.Logf("%s: %.1f probes", name, float64(probes)/searches); probes > c.mean*searches {
			t.Errorf("%s: a search takes %d probes", name, probes/searches)
		}
	}
}
