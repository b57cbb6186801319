package balance

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
)

var (
	seeds = flag.Uint64("seeds", 1, "how many seeds each random test tries")
	full  = flag.Bool("full", false, "use the 200 workers and 200,000 shards of scenarios/balance-*.toml")
)

// withSkew runs a test on a fleet that has had Harborline's skew for 30 s. Seeds that have failed before are tried too.
func withSkew(t *testing.T, test func(r *rig, workers, hot int), failedBefore ...uint64) {
	tried := slices.DeleteFunc(failedBefore, func(seed uint64) bool { return seed < *seeds })
	for seed := range *seeds {
		tried = append(tried, seed)
	}
	for _, seed := range tried {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			workers, shards, picks := 50, 10_000, picksPerSpan/4
			if *full {
				workers, shards, picks = 200, 200_000, picksPerSpan
			}
			r := newRig(t, seed, &pb.PoolSpec{Name: "p", Shards: uint32(shards)})
			r.picks = picks
			r.startAll(workers, "p")
			r.run(time.Duration(r.random.IntN(40)+10) * tick)
			hot := r.skew(shards)
			before, _ := r.busiest(workers, r.m.LeaseOf)
			clear(r.moves)
			r.run(30 * time.Second)
			r.requireEven(workers)
			t.Logf("the busiest had %.2f times the mean, and %d shards moved", before, len(r.moves))
			test(r, workers, hot)
		})
	}
}

func TestASteadyLoadMovesNothing(t *testing.T) {
	withSkew(t, func(r *rig, workers, _ int) {
		r.requireStill(5 * time.Minute)
		r.meter, r.planner = Meter{}, Planner{} // a leader that has just started
		r.requireStill(5 * time.Minute)
		r.requireEven(workers)
		clear(r.rates)
		r.requireStill(time.Minute)
	})
}

func TestNothingMovesForLoadJustAfterAStartOrAnOutage(t *testing.T) {
	r := newRig(t, 1, &pb.PoolSpec{Name: "p", Shards: 4000})
	r.startAll(100, "p") // enough for the service to wait for them
	r.run(time.Minute)
	r.picks = picksPerSpan / 4
	r.skew(4000)
	r.requireStill((spans - 1) * Span)
	r.cutOff = true
	r.requireStill(2 * Span)
	r.cutOff = false
	r.requireStill(spans * Span)
	r.run(2 * Span)
	r.requireEven(100)
}

func TestAHotShardIsFollowedUnlessItIsBrief(t *testing.T) {
	withSkew(t, func(r *rig, workers, hot int) {
		for range 3 {
			cold := slices.Index(r.rates, slices.Min(r.rates))
			was := r.rates[cold]
			r.rates[cold] = 10 * r.rates[hot]
			r.requireStill(2 * Span)
			r.rates[cold] = was
			r.requireStill(30 * time.Second)

			r.rates[cold], r.rates[hot], hot = r.rates[hot], 2*was, cold
			r.run(30 * time.Second)
			if r.requireEven(workers); len(r.moves) > 5*len(r.rates)/workers {
				r.tb.Errorf("%d shards moved for one that became hot", len(r.moves))
			}
			r.tb.Logf("%d moved", len(r.moves))
		}
	})
}

func TestARollingDeployMovesAShardAtMostTwice(t *testing.T) {
	withSkew(t, func(r *rig, workers, _ int) {
		clear(r.moves)
		for machine := range 10 {
			for _, i := range r.random.Perm(workers / 10) {
				r.stop(fmt.Sprint("w", 10*i+machine))
			}
			r.run(2 * time.Second)
			for i := range workers / 10 {
				r.start(fmt.Sprint("w", 10*i+machine), "p")
			}
			r.run(2 * time.Second)
		}
		r.run(28 * time.Second)
		r.requireEven(workers)
		busiest, beside := r.busiest(workers, r.m.LeaseOf)
		r.run(time.Minute)
		times := map[int]int{}
		for _, n := range r.moves {
			times[n]++
		}
		if r.tb.Logf("shards by their moves: %v; busiest %.2f, beside a hot shard %.2f", times, busiest, beside); slices.Max(slices.Collect(maps.Keys(times))) > 2 {
			r.tb.Fail()
		}
		r.requireStill(time.Minute)
		r.requireEven(workers)
	}, 12, 15)
}

func TestAServerThatLoadsASnapshotDuringADeployDealsAsTheOthersDo(t *testing.T) {
	withSkew(t, func(r *rig, workers, _ int) {
		for machine := range 10 {
			for i := range workers / 10 {
				r.compareTwin()
				r.stop(fmt.Sprint("w", 10*i+machine))
			}
			r.run(3 * tick)
			for i := range workers / 10 {
				r.start(fmt.Sprint("w", 10*i+machine), "p")
			}
			r.run(3 * tick)
		}
		r.compareTwin()
	}, 9)
}

func TestBlocksAndSharesAreDealtByLoad(t *testing.T) {
	for name, specs := range map[string][]*pb.PoolSpec{
		"blocks":     {{Name: "p", Shards: 256, Block: 8}},
		"partitions": {{Name: "p", Shards: 256, Partitions: 32}},
		"shares":     {{Name: "read", Shards: 256}, {Name: "p", Shards: 32, Group: &pb.GroupSpec{Prefix: "read/"}}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, specs...)
			leaseOf := func(id wire.ShardID) wire.ShardID {
				if name == "shares" {
					return 256 + wire.ShardID(storage.Share{Of: 32}.ShareOf(id))
				}
				return r.m.LeaseOf(id)
			}
			r.startAll(4, "p")
			r.run(5 * time.Second)
			for id := range wire.ShardID(256) { // all that one worker has is busy
				if r.rates[id] = 1; r.holders[leaseOf(id)].label == "w0" {
					r.rates[id] = 20
				}
			}
			r.run(30 * time.Second)
			if busiest, _ := r.busiest(4, leaseOf); busiest > 1.25 {
				t.Errorf("a worker has %.2f times the mean", busiest)
			}
			r.requireStill(2 * time.Minute)
			listed, shards, load := r.meter.Busiest(r.view, "p"), uint32(0), 0.0
			for _, w := range listed {
				shards, load = shards+w.GetShards(), load+w.GetLoad()
			}
			if len(listed) != 4 || shards != specs[len(specs)-1].GetShards() || math.Abs(load*Span.Seconds()-float64(r.picks)) > 1 {
				t.Errorf("the workers are %v", listed)
			}
			r.start("w4", "p")
			r.run(30 * time.Second)
			if least := r.meter.Busiest(r.view, "p")[4]; least.GetLoad() < load/5/2 {
				t.Errorf("a worker has only %v of %v", least, load)
			}
		})
	}
}

func TestAllOfAWorkersPoolsCount(t *testing.T) {
	t.Run("hot shards of another pool", func(t *testing.T) {
		r := newRig(t, 1, &pb.PoolSpec{Name: "few", Shards: 2}, &pb.PoolSpec{Name: "many", Shards: 600})
		r.startAll(8, "few", "many")
		for id := range r.rates {
			r.rates[id] = 1
		}
		r.rates[0], r.rates[1] = 100, 100
		r.run(30 * time.Second)
		r.requireEven(8)
		r.requireStill(2 * time.Minute)
	})
	t.Run("a pool that only some have joined", func(t *testing.T) {
		r := newRig(t, 1, &pb.PoolSpec{Name: "some", Shards: 200}, &pb.PoolSpec{Name: "all", Shards: 600})
		r.startAll(2, "some")
		r.startAll(8, "all")
		for id := range r.rates {
			r.rates[id] = 1
		}
		r.run(30 * time.Second)
		r.requireEven(8)
		r.requireStill(2 * time.Minute)
	})
	t.Run("small pools with no load", func(t *testing.T) {
		var specs []*pb.PoolSpec
		var names []string
		for i := range 12 {
			names = append(names, fmt.Sprint("p", i))
			specs = append(specs, &pb.PoolSpec{Name: names[i], Shards: 2})
		}
		r := newRig(t, 1, specs...)
		r.startAll(8, names...)
		if r.run(20 * time.Second); !slices.Equal(r.counts(), slices.Repeat([]int{3}, 8)) {
			t.Errorf("the workers have %v shards", r.counts())
		}
		r.requireStill(time.Minute)
	})
}

func TestAHugeFleetOnlyPartsItsBusiestShards(t *testing.T) {
	const workers = manyWorkers + 1
	r := newRig(t, 1, &pb.PoolSpec{Name: "p", Shards: 2 * workers})
	for range workers {
		r.join(&session{counter: 1}, &pb.JoinPoolRequest{Pool: "p"})
	}
	r.run(Span)
	r.rates[0] = 1
	if r.requireStill(6 * Span); len(r.moves) > 0 {
		t.Errorf("%d shards moved away from one that is alone", len(r.moves))
	}
	var other wire.ShardID
	for other = 1; r.holders[other] != r.holders[0]; {
		other++
	}
	r.rates[other] = 1
	if r.run(6 * Span); r.holders[other] == r.holders[0] {
		t.Error("one worker has both")
	}
}

func TestByCountIgnoresLoad(t *testing.T) {
	r := newRig(t, 1, &pb.PoolSpec{Name: "p", Shards: 400})
	r.startAll(20, "p")
	r.skew(400)
	if r.run(30 * time.Second); r.counts()[0] != 1 {
		t.Fatalf("the workers have %v shards", r.counts())
	}
	r.do(&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: "p", Shards: 400, ByCount: true}}})
	if r.run(time.Minute); !slices.Equal(r.counts(), slices.Repeat([]int{20}, 20)) {
		t.Errorf("the workers have %v shards", r.counts())
	}
}

// TestRandomChanges mixes sound plans with wild ones. Dealing must always end with every shard held that has room, within the cap,
// and a machine that is loaded from a snapshot must do the same.
func TestRandomChanges(t *testing.T) {
	for seed := range 10 * *seeds {
		specs := []*pb.PoolSpec{{Name: "a", Shards: 61, Block: 1 + uint32(seed%3)}, {Name: "b", Shards: 24, Partitions: 6}, {Name: "c", Shards: 5}}
		r := newRig(t, seed, specs...)
		r.picks = 256
		for range 150 {
			spec, label, n := specs[r.random.IntN(3)], fmt.Sprint("w", r.random.IntN(5)), r.random.Uint32N
			switch n(8) {
			case 0, 1:
				r.start(label, spec.GetName())
			case 2:
				r.stop(label)
			case 3:
				r.skew(len(r.rates))
			case 4:
				spec.MaxPerWorker, spec.ByCount = 4*n(2)*n(8), n(6) == 0
				r.do(&pb.Request{Body: &pb.Request_PutPool{PutPool: spec}})
			case 5:
				r.do(&pb.Request{Body: &pb.Request_Rebalance{Rebalance: &pb.Rebalance{Pool: spec.GetName(),
					Blocks:    []*pb.Rebalance_Block{{Block: n(30), Part: n(1 << 21), Weight: n(30)}, {Block: n(8), Part: 1, Weight: 1 << n(32)}},
					Elsewhere: []*pb.Rebalance_Elsewhere{{Session: n(12), Weight: n(30)}},
					Moves:     []*pb.Rebalance_Move{{Block: n(8), From: n(6), To: n(12)}}}}})
			default:
				r.run(time.Duration(n(30)) * time.Second)
				r.run(Span)
				for _, p := range r.m.Pools(func(string) bool { return true }) {
					most := p.GetSpec().GetMaxPerWorker()
					if most > 0 && p.GetMostPerWorker() > most || most == 0 && p.GetWorkers() > 0 && p.GetHeld() != p.GetSpec().GetShards() {
						t.Fatalf("seed %d at %v: %v", seed, r.now, p)
					}
				}
			}
			r.compareTwin()
		}
	}
}

func TestTheSamplerCountsEventsAndBytes(t *testing.T) {
	out := &state.Outcome{Parts: []wire.Append{{Shard: 0, Count: 1, Size: 0}, {Shard: 1, Count: 3, Size: 0}, {Shard: 2, Count: 1, Size: 9 * eventBytes}}}
	var s Sampler
	for _, entries := range []int{100, 500_000, 500_000, 1000, 100} {
		for range entries {
			s.Prepare(1)
			s.Pick(0, out)
			s.Keep(0)
		}
		picks, loads := s.EndSpan(nil), [3]float64{}
		for _, p := range picks {
			loads[p.Shard] += float64(p.Load) / float64(entries)
		}
		for shard, want := range []float64{1, 3, 10} {
			if len(picks) > 2*picksPerSpan || math.Abs(loads[shard]-want) > 0.25 {
				t.Fatalf("%d picks of %d entries give the loads %v", len(picks), entries, loads)
			}
		}
	}
}

// BenchmarkSpan measures the leader's work in one span, with 40,000 workers and 2 million shards.
func BenchmarkSpan(b *testing.B) {
	r := newRig(b, 1, &pb.PoolSpec{Name: "p", Shards: 2_000_000}, &pb.PoolSpec{Name: "g", Shards: 16, Group: &pb.GroupSpec{Prefix: "p/"}})
	for i := range 40_000 {
		r.join(&session{label: fmt.Sprint("worker", i), counter: 1}, &pb.JoinPoolRequest{Pool: "p"})
	}
	r.startAll(8, "g")
	r.picks = picksPerSpan
	r.skew(2_000_000)
	r.run(Span)
	for _, d := range []time.Duration{30 * time.Second, 10 * time.Minute} {
		clear(r.moves)
		r.run(d)
		b.Logf("%d shards moved in %v, and %d are heavy", len(r.moves), d, len(r.m.Survey().HeavyBlocks("p")))
	}
	var holds []time.Duration
	picks, view := r.draw(), func(f func(*state.Machine)) {
		began := time.Now()
		f(r.m)
		holds = append(holds, time.Since(began))
	}
	for b.Loop() {
		r.planner.Plan(view, r.meter.With(view, picks))
	}
	slices.Sort(holds)
	b.ReportMetric(float64(holds[len(holds)/2].Microseconds()), "µs/hold-p50")
	b.ReportMetric(float64(holds[len(holds)*99/100].Microseconds()), "µs/hold-p99")
	b.ReportMetric(float64(len(holds))/float64(b.N), "holds")
}

// A newcomer was dealt again each shard that had been recalled from it, without end. A few may come back once, when it has given up more than the other newcomers lack.
func TestRecalledShardsSeldomComeBack(t *testing.T) {
	for seed := range uint64(200) {
		r := newRig(t, seed, &pb.PoolSpec{Name: "p", Shards: 2 + uint32(seed%50)})
		r.startAll(5, "p")
		for i := range 6 {
			r.run(4 * time.Second)
			r.stop(fmt.Sprint("w", r.random.IntN(5+i)))
			if r.run(4 * time.Second); r.random.IntN(3) > 0 {
				r.start(fmt.Sprint("w", 5+i), "p")
			}
		}
		if r.run(2 * time.Minute); r.cameBack > len(r.rates)/8 || slices.Max(r.counts())-r.counts()[0] > 1 {
			t.Fatalf("seed %d: %d shards came back, and the workers have %v", seed, r.cameBack, r.counts())
		}
	}
}
