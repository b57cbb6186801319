package state

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

const fleetLease = 10 * time.Second

// fleet is many well-behaved workers of one pool, on a network with no delay.
type fleet struct {
	*rig
	random    *rand.Rand
	now       time.Duration
	workers   []*worker // by secret, from 1
	behind    []*worker
	obstacles wire.Obstacles // of each tick
	// Counts since the start.
	notices, deals int
	dealing        time.Duration // real time spent in KindDeal entries
}

type worker struct {
	id                    *pb.Session
	have, counter, number uint64
	renewAt               time.Duration
	rate                  float64
	silent, ended         bool
	stuck                 bool // it releases nothing
}

func newFleet(tb testing.TB, spec *pb.PoolSpec) *fleet {
	f := &fleet{rig: newRig(tb), random: rand.New(rand.NewPCG(1, 2))}
	spec.Name = "p"
	f.must(spec)
	f.applied = func() {
		for _, n := range f.out.Notices {
			if w := f.workers[n.Secret-1]; n.Version == wire.SessionEnded {
				w.ended = true
			} else {
				f.behind = append(f.behind, w)
				f.notices++
			}
		}
	}
	return f
}

// join starts n workers, evenly over a time.
func (f *fleet) join(n int, over time.Duration) []*worker {
	first, start := len(f.workers), f.now
	for i := range n {
		f.run(start + over*time.Duration(i)/time.Duration(n) - f.now)
		w := &worker{counter: 1, rate: 1, renewAt: f.now + time.Duration(f.random.Int64N(int64(fleetLease/3)))}
		f.workers = append(f.workers, w)
		w.id = f.must(&pb.OpenSessionRequest{Secret: uint64(len(f.workers)), LeaseMs: uint32(fleetLease.Milliseconds())}).GetUpdate().Session
		f.must(&pb.JoinPoolRequest{Session: w.id, Counter: 1, Pool: "p"})
	}
	return f.workers[first:]
}

func (f *fleet) run(d time.Duration) {
	for end := f.now + d; f.now+tickEvery <= end; {
		f.now += tickEvery
		f.apply(f.obstacles.AppendTo(wire.TickEntry(tickEvery)))
		var renewals []*pb.Request
		for _, w := range f.workers {
			if !w.silent && !w.ended && w.renewAt <= f.now {
				w.number, w.renewAt = w.number+1, f.now+fleetLease/3
				renewals = append(renewals, &pb.Request{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Session: w.id, Number: w.number,
					Heard: w.number - 1, Have: w.have, ClockMs: uint64(float64(f.now.Milliseconds()) * w.rate)}}})
			}
		}
		f.do(renewals...)
		for f.m.HasWork() || len(f.behind) > 0 {
			start := time.Now()
			f.deals += f.deal()
			f.dealing += time.Since(start)
			behind := f.behind
			f.behind = nil
			for _, w := range behind {
				f.catchUp(w)
			}
		}
	}
}

// catchUp applies a worker's changes, and releases what is recalled.
func (f *fleet) catchUp(w *worker) {
	for s := f.m.bySecret[wire.Secret(w.id.Secret)]; s != nil && !w.silent && w.have < s.log.version(); {
		release := &pb.ReleaseRequest{Session: w.id, Counter: w.counter + 1}
		changes := s.log.after(w.have)
		for _, c := range changes[:min(len(changes), maxChangesPerPage)] {
			if w.have++; c.kind == pb.Change_KIND_RECALLED && !w.stuck {
				release.Leases = append(release.Leases, &pb.LeaseRef{ShardId: uint32(c.shard), Token: uint64(c.token)})
			}
		}
		if release.Have = w.have; len(release.Leases) > 0 {
			w.counter++
			f.must(release)
		}
	}
}

// until runs until the condition holds, and returns how long that took.
func (f *fleet) until(condition func() bool) time.Duration {
	f.tb.Helper()
	start := f.now
	for !condition() {
		if f.run(tickEvery); f.now-start > 2*time.Minute {
			f.tb.Fatalf("it never happened: %v, %+v", f.info(), f.m.Stats())
		}
	}
	return f.now - start
}

func (f *fleet) info() *pb.PoolInfo { return f.m.pools[0].info() }
func (f *fleet) allHeld() bool      { return f.m.Stats().Held == f.m.Shards() }

func (f *fleet) requireEven() {
	f.tb.Helper()
	i := f.info()
	if !f.allHeld() || i.Recalling > 0 || i.MostPerWorker-i.LeastPerWorker >= 2*i.Spec.Block {
		f.tb.Fatalf("the pool is not even: %v", i)
	}
	checkBlocks(f.tb, f.m)
}

// startFleet returns a fleet that holds all its shards and has renewed since.
func startFleet(tb testing.TB, workers int, shards uint32) *fleet {
	f := newFleet(tb, &pb.PoolSpec{Shards: shards})
	f.join(workers, 0)
	f.run(8 * time.Second)
	f.requireEven()
	return f
}

func silence(workers []*worker) {
	for _, w := range workers {
		w.silent = true
	}
}

func TestColdStart(t *testing.T) {
	f := newFleet(t, &pb.PoolSpec{Shards: 2_000_000})
	f.join(40_000, 4*time.Second)
	if f.until(f.allHeld); f.now > 6*time.Second {
		t.Errorf("all shards were held after %v", f.now)
	}
	f.run(5 * time.Second)
	f.requireEven()
	if grants := f.info().Grants; grants != 2_000_000 || f.notices != 40_000 {
		t.Errorf("%d grants in %d notices; want one grant a shard and one notice a worker", grants, f.notices)
	}
}

func TestALargePoolIsDealtWhileTheLastWorkersJoin(t *testing.T) {
	f := newFleet(t, &pb.PoolSpec{Shards: 2_000_000})
	f.must(&pb.ClusterVersion{Version: version.V7})
	f.join(4000, 6500*time.Millisecond)
	if f.info().Grants == 0 {
		t.Errorf("nothing was dealt after %v", f.now)
	}
	f.run(15 * time.Second)
	if f.requireEven(); f.info().Grants > 2_200_000 {
		t.Errorf("it took %d grants", f.info().Grants)
	}
}

func TestLoneWorkerStartsQuickly(t *testing.T) {
	f := newFleet(t, &pb.PoolSpec{Shards: 3000})
	f.join(1, 0)
	if took := f.until(f.allHeld); took > 500*time.Millisecond {
		t.Errorf("it took %v", took)
	}
}

func TestEndlessJoinsDelayNothingForEver(t *testing.T) {
	f := newFleet(t, &pb.PoolSpec{Shards: 10_000})
	f.join(36, 7200*time.Millisecond)
	if f.run(tickEvery); !f.allHeld() {
		t.Fatalf("nothing was dealt after %v", f.now)
	}
	if f.join(150, 30*time.Second); f.info().Grants == 10_000 {
		t.Fatalf("nothing was rebalanced after %v", f.now)
	}
}

func TestOneWorkerMovesOnlyItsShare(t *testing.T) {
	for _, spec := range []*pb.PoolSpec{{Shards: 5000}, {Shards: 5050}, {Shards: 5077}, {Shards: 5003, Block: 8}} {
		f := newFleet(t, spec)
		f.join(100, 0)
		f.run(5 * time.Second)
		for _, event := range []func(){
			func() { f.join(1, 0) },
			func() { f.must(&pb.CloseSessionRequest{Session: f.workers[7].id}) },
		} {
			before := f.info()
			event()
			f.run(5 * time.Second)
			f.requireEven()
			if moved := f.info().Grants - before.Grants; moved == 0 || moved > uint64(before.MostPerWorker) {
				t.Errorf("%v: %d shards moved, and a share is %d", spec, moved, before.MostPerWorker)
			}
		}
	}
}

func TestRollingDeployMovesEachShardAboutOnce(t *testing.T) {
	f := startFleet(t, 2000, 100_000)
	for machine := range 10 {
		for _, w := range f.workers[machine*100:][:100] {
			f.must(&pb.CloseSessionRequest{Session: w.id})
		}
		if f.run(tickEvery); !f.allHeld() {
			t.Fatalf("machine %d's shards were not dealt at once", machine)
		}
		f.run(2*time.Second - tickEvery)
		f.join(100, 0)
		f.run(2 * time.Second)
	}
	f.run(5 * time.Second)
	f.requireEven()
	if moved := f.info().Grants - 100_000; moved > 60_000 {
		t.Errorf("%d shards moved, for 50,000 that lost their worker", moved)
	}
}

func TestALargeHandoverTellsFewWorkers(t *testing.T) {
	f := startFleet(t, 20_000, 1_000_000)
	before := f.notices
	for _, w := range f.workers[:1000] {
		f.must(&pb.CloseSessionRequest{Session: w.id})
	}
	f.run(tickEvery)
	if notices, most := f.notices-before, f.info().MostPerWorker; !f.allHeld() || notices > 5000 || most > 65 {
		t.Errorf("%d notices were sent, and a worker has %d shards", notices, most)
	}
	f.run(defaultRebalanceDelay + 2*time.Second)
	f.requireEven()
}

func TestDeadWorkersAreTakenOverOnTime(t *testing.T) {
	for _, dead := range []int{1, 200, 1000, 1700} {
		f := startFleet(t, 2000, 200_000)
		silence(f.workers[:dead])
		took := f.until(func() bool { return f.m.Stats().Sessions == 2000-dead })
		f.requireEven()
		if moved := f.info().Grants - 200_000; took > 11250*time.Millisecond || moved != uint64(100*dead) {
			t.Errorf("%d dead: %d shards moved in %v", dead, moved, took)
		}
		if notices := f.notices - 2000; dead == 1000 && notices > 1100 {
			t.Errorf("1,000 survivors got %d notices", notices)
		}
	}
}

func TestFleetCutOffLosesNothing(t *testing.T) {
	f := startFleet(t, 1000, 10_000)
	silence(f.workers)
	f.run(15 * time.Second)
	if !f.m.Stats().InGrace {
		t.Error("no grace")
	}
	for _, w := range f.workers {
		w.silent, w.renewAt = false, f.now+time.Duration(f.random.Int64N(int64(4*time.Second)))
	}
	f.run(20 * time.Second)
	if s := f.m.Stats(); s.Expired != 0 || s.Grants != 10_000 || s.InGrace || s.Overdue != 0 || s.OddClocks != 0 {
		t.Errorf("%+v", s)
	}
}

func TestGraceIsBounded(t *testing.T) {
	die := func(f *fleet) time.Duration {
		silence(f.workers)
		return f.until(func() bool { return f.m.Stats().Sessions == 0 }) - 11250*time.Millisecond
	}
	if extra := die(startFleet(t, graceFleet-1, 1000)); extra > 0 {
		t.Errorf("a small fleet had %v of grace", extra)
	}
	f := startFleet(t, graceFleet, 1000)
	if extra := die(f); extra < maxGrace-time.Second || extra > maxGrace {
		t.Errorf("a large fleet had %v of grace", extra)
	}
	f.join(graceFleet, 0)
	f.run(20 * time.Second)
	if extra := die(f); extra < time.Second || extra > 3*time.Second {
		t.Errorf("20 s later it had %v of grace", extra)
	}
}

func TestClockRates(t *testing.T) {
	f := newFleet(t, &pb.PoolSpec{Shards: 3})
	want := []float64{1, 0.91, 1.05}
	for i, w := range f.join(3, 0) {
		w.rate = want[i]
	}
	for range 2 {
		for range 50 { // for a loss of 9% to outgrow the time between renewals
			f.run(time.Second)
			for _, r := range f.clockRates() {
				if r.Odd && r.Rate > 1 {
					t.Fatalf("at %v a clock looks fast: %+v", f.now, r)
				}
			}
		}
		rates := f.clockRates()
		if len(rates) != 3 || f.m.Stats().OddClocks != 1 || !rates[1].Odd {
			t.Fatalf("%+v", rates)
		}
		for i, r := range rates {
			if off := r.Rate - want[i]; off < -0.001 || off > 0.001 {
				t.Errorf("a clock of rate %v was measured at %v", want[i], r.Rate)
			}
		}
		// A stall of the service must not make every clock look fast.
		f.now += 15 * time.Second
		f.apply(wire.TickEntry(15 * time.Second))
	}
}

func TestAnErasureDoesNotWaitOutAGrace(t *testing.T) {
	f := startFleet(t, graceFleet, 1000)
	silence(f.workers)
	f.until(f.m.clock.inGrace)
	f.m.erasure = &pb.ErasureState{Index: f.m.index, BeganMs: f.m.clock.now.Milliseconds()}
	if f.run(2 * secondCutAfter); f.m.Erasure().GetCut() == 0 {
		t.Error("the second cut waits for service time, which stands still")
	}
}

// A site has lost power, and its workers come back as new ones.
func TestNewWorkersEndAGraceAtOnce(t *testing.T) {
	f := startFleet(t, 1000, 10_000)
	f.must(&pb.ClusterVersion{Version: version.V7})
	silence(f.workers)
	f.run(15 * time.Second)
	f.join(120, 0)
	if f.run(2 * tickEvery); f.m.Stats().InGrace {
		t.Error("the grace goes on, though nobody has returned")
	}
	if took := f.until(func() bool { return f.m.Stats().Expired == 1000 }); took > 7*time.Second {
		t.Errorf("the dead sessions ended after %v", took)
	} else {
		t.Log(took)
	}
}

func TestNewWorkersDoNotEndAGraceWhileTheOthersReturn(t *testing.T) {
	f := startFleet(t, 1000, 10_000)
	f.must(&pb.ClusterVersion{Version: version.V7})
	silence(f.workers)
	f.run(15 * time.Second)
	for _, w := range f.workers {
		w.silent, w.renewAt = false, f.now+time.Duration(f.random.Int64N(int64(4*time.Second)))
	}
	f.run(tickEvery)
	f.join(120, 0)
	if f.run(2 * time.Second); !f.m.Stats().InGrace {
		t.Error("the grace has ended")
	}
	if f.run(20 * time.Second); f.m.Stats().Expired != 0 {
		t.Errorf("%+v", f.m.Stats())
	}
}
