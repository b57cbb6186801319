package source

import (
	"math"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

func newSource(t testing.TB, overrides ...string) *Source {
	t.Helper()
	s, err := scenario.Parse([]byte(`
seed = 1
warmup = "2s"
duration = "8s"
[fleet]
machines = 1
workers = 1
shards = 5000
[traffic]
rate = 20000
zipf = 0.9
hot = [2000, 1000]
payload = { median = 200, p99 = 600, max = 4096 }
[[phase]]
at = "6s"
scale = 1.0
`), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	return New(s)
}

func eachEvent(s *Source, f func(*Stream)) {
	for shard := range s.Shards() {
		for st := s.Stream(shard); st.Due != Never; s.Advance(&st) {
			f(&st)
		}
	}
}

// wantCount allows five standard deviations of a count of Poisson arrivals that come in groups.
func wantCount(t *testing.T, what string, got int, want, group float64) {
	t.Helper()
	if math.Abs(float64(got)-want) > 5*math.Sqrt(want*group) {
		t.Errorf("%s: %d events, want about %.0f", what, got, want)
	}
}

func TestRatesFollowPhasesAndMovingHotShards(t *testing.T) {
	s := newSource(t, "phase.0.scale=3.0", "traffic.hot_moves_every=3s")
	var all, hot, first [10]int
	eachEvent(s, func(st *Stream) {
		second := st.Due / time.Second
		all[second]++
		if s.IsHot(st) {
			hot[second]++
		}
		if st.Shard == s.Hot(0, st.Due) {
			first[second]++
		}
	})
	for second := range all {
		scale := 1.0
		if second >= 8 {
			scale = 3
		}
		wantCount(t, "all shards", all[second], 20000*scale, 1)
		wantCount(t, "hot shards", hot[second], 3000*scale, 1)
		wantCount(t, "the first hot shard", first[second], 2000*scale, 1)
	}
	a, b, c := s.Hot(0, 4*time.Second), s.Hot(0, 5*time.Second), s.Hot(0, 8*time.Second)
	if a != s.Hot(0, 0) || a == b || b == c || a == c {
		t.Errorf("the hot shard went from %d to %d, %d and %d", s.Hot(0, 0), a, b, c)
	}
}

func TestSkewAndPickAgree(t *testing.T) {
	s := newSource(t)
	counts := make([]int, s.Shards())
	eachEvent(s, func(st *Stream) { counts[st.Shard]++ })
	var total float64
	for rank := 1; rank <= 4998; rank++ {
		total += math.Pow(float64(rank), -0.9)
	}
	var before float64
	for rank := 1; rank <= 4998; rank++ {
		share := math.Pow(float64(rank), -0.9) / total
		shard := s.Pick(scenario.PickTraffic, before+share/2, 0)
		if got := s.ranks.forward(shard); int(got) != rank+1 {
			t.Fatalf("picked rank %d for %d", got, rank+1)
		}
		if rank <= 200 {
			wantCount(t, Name(shard), counts[shard], 170000*share, 1)
		}
		before += share
	}
}

func TestGapsAreExponential(t *testing.T) {
	s := newSource(t)
	var long, n int
	var last time.Duration
	for st := s.Stream(s.Hot(0, 0)); st.Due != Never; s.Advance(&st) {
		if n++; st.Due-last > time.Millisecond { // twice the mean
			long++
		}
		last = st.Due
	}
	wantCount(t, "long gaps", long, float64(n)*math.Exp(-2), 1)
}

func TestGroupsAndPreload(t *testing.T) {
	s := newSource(t, "traffic.group=4", "traffic.preload=50000")
	var preloaded, live int
	together := map[[2]int64]int{}
	eachEvent(s, func(st *Stream) {
		if st.Due == Preloaded {
			preloaded++
			return
		}
		live++
		together[[2]int64{int64(st.Shard), int64(st.Due)}]++
	})
	wantCount(t, "preloaded", preloaded, 50000, 1)
	wantCount(t, "live", live, 200000, 4)
	for key, n := range together {
		if n%4 != 0 {
			t.Fatalf("%d events arrive together at %v", n, key)
		}
	}
}

func TestCursorResumesAnywhere(t *testing.T) {
	s := newSource(t, "traffic.preload=1000", "rate=4000")
	for shard := range s.Shards() {
		for st := s.Stream(shard); ; s.Advance(&st) {
			cursor := st.AppendCursor(nil)
			if again, ok := s.Resume(shard, cursor); !ok || again != st || len(cursor) > 16 {
				t.Fatalf("%+v came back from %x as %+v, %v", st, cursor, again, ok)
			}
			if st.Due == Never {
				break
			}
		}
	}
	for _, bad := range []string{"\x01", "\x80", "\x01\x01\x01"} {
		if _, ok := s.Resume(0, []byte(bad)); ok {
			t.Errorf("%q passed as a cursor", bad)
		}
	}
}

func TestPermutation(t *testing.T) {
	for _, n := range []uint32{1, 2, 3, 16, 1000} {
		p := newPermutation(7, n)
		for x := range n {
			if y := p.forward(x); y >= n || p.backward(y) != x {
				t.Fatalf("n = %d: %d goes to %d and back to %d", n, x, y, p.backward(y))
			}
		}
	}
	if newSource(t).Hot(0, 0) == newSource(t, "seed=2").Hot(0, 0) {
		t.Error("the seed does not shuffle the ranks")
	}
}

func BenchmarkEvent(b *testing.B) {
	s := newSource(b, "duration=24h")
	st := s.Stream(s.Hot(0, 0))
	var buf []byte
	b.ReportAllocs()
	for b.Loop() {
		buf = st.AppendCursor(s.AppendPayload(buf[:0], st.Shard, st.N))
		s.Advance(&st)
	}
}
