package main

import (
	"context"
	"math"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"
)

// fakeCluster stores events in memory, and takes none until it opens.
type fakeCluster struct {
	*site
	opensAt     time.Duration
	loses       int64
	takesStale  bool
	garbles     bool
	mu          sync.Mutex
	last        map[uint32]uint32
	misnumbered int
}

func newFake(conns int) *fakeCluster {
	return &fakeCluster{site: &site{workload: newWorkload(1, 1000, conns)}, last: map[uint32]uint32{}}
}

func (f *fakeCluster) offer(conn int, events []event) int {
	if now() < f.opensAt {
		return 0
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, e := range events {
		if f.last[e.shard]++; f.last[e.shard] != e.seq {
			f.misnumbered++
		}
		f.tallies.acknowledge(conn, e.due, now())
	}
	return len(events)
}

func (f *fakeCluster) killLeader(context.Context) error { return nil }

func (f *fakeCluster) read(_ context.Context, shard uint32) (events [][]byte, _ error) {
	for seq := range f.last[shard] {
		if !f.garbles {
			seq++
		}
		events = append(events, f.appendPayload(nil, event{shard: shard, seq: seq}))
	}
	return events, nil
}

func (f *fakeCluster) appendStale(context.Context) error {
	if f.takesStale {
		return nil
	}
	return errFenced
}

func (f *fakeCluster) stored(context.Context) (int64, error) {
	sum := -f.loses
	for _, n := range f.last {
		sum += int64(n)
	}
	return sum, nil
}

func mustMeasure(t *testing.T, f *fakeCluster, rate int) *driver {
	t.Helper()
	d := newDriver(f.site, f, 0)
	if _, err := d.measure(t.Context(), load{rate: rate, duration: 125 * time.Millisecond, fault: noFault}); err != nil {
		t.Fatal(err)
	}
	if f.misnumbered > 0 {
		t.Fatalf("%d events came out of order", f.misnumbered)
	}
	return d
}

func TestEveryConnectionCountGetsTheSameEvents(t *testing.T) {
	few, many := newFake(2), newFake(500)
	for _, f := range []*fakeCluster{few, many} {
		if acked := mustMeasure(t, f, 400_000).acked(); acked != 50_000 {
			t.Fatalf("%d events were acknowledged, want 50000", acked)
		}
	}
	for shard, n := range few.last {
		if many.last[shard] != n {
			t.Fatalf("shard %d got %d events, then %d", shard, n, many.last[shard])
		}
	}
}

// The stall is lifted only once every event is due, so half of them have waited half of the run.
func TestWaitsCountFromTheDueTime(t *testing.T) {
	f := newFake(4)
	stalled := &stallingCluster{fakeCluster: f, stall: 200 * time.Millisecond}
	p, err := newDriver(f.site, stalled, 0).measure(t.Context(), load{rate: 1000, duration: stalled.stall, fault: noFault})
	if err != nil || p.P50 < 95 {
		t.Fatalf("p50 is %v ms and the error %v, want at least 95 ms", p.P50, err)
	}
}

// stallingCluster opens some time after the first offer.
type stallingCluster struct {
	*fakeCluster
	stall time.Duration
	once  sync.Once
}

func (s *stallingCluster) offer(conn int, events []event) int {
	s.once.Do(func() { s.opensAt = now() + s.stall })
	return s.fakeCluster.offer(conn, events)
}

func TestOverloadEndsARunAndLeavesNothingUnsent(t *testing.T) {
	f := newFake(4)
	d := newDriver(f.site, &stallingCluster{fakeCluster: f, stall: 2 * maxBehind}, 0)
	p, err := d.measure(t.Context(), load{rate: 1000, duration: time.Minute})
	if err != nil || !p.GivenUp {
		t.Fatalf("got %v and %v, want an overload", p, err)
	}
	if _, err := d.measure(t.Context(), load{rate: 1000, duration: 50 * time.Millisecond}); err != nil || f.misnumbered > 0 {
		t.Fatalf("the next run had %d events out of order, and the error %v", f.misnumbered, err)
	}
}

func TestCheckFindsWrongAnswers(t *testing.T) {
	f := newFake(4)
	d := mustMeasure(t, f, 8000)
	if err := d.check(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.loses = 1
	if err := d.check(t.Context()); err == nil || !strings.Contains(err.Error(), "are stored") {
		t.Errorf("a lost event gave %v", err)
	}
	f.loses, f.garbles = 0, true
	if err := d.check(t.Context()); err == nil || !strings.Contains(err.Error(), "not the one") {
		t.Errorf("a wrong payload gave %v", err)
	}
	f.takesStale = true
	if err := d.check(t.Context()); err == nil || !strings.Contains(err.Error(), "was accepted") {
		t.Errorf("an accepted stale token gave %v", err)
	}
}

func TestWorkload(t *testing.T) {
	const shards, draws = 100_003, 1_000_000
	w := newWorkload(1, shards, 12)
	placed := 0
	for conn := range w.conns {
		for index := range w.owned(conn) {
			shard := w.shardAt(conn, index)
			if c, i := w.place(shard); shard >= shards || int(c) != conn || int(i) != index {
				t.Fatalf("shard %d is at %d of connection %d, but is placed at %d of %d", shard, index, conn, i, c)
			}
			placed++
		}
	}
	if placed != shards {
		t.Errorf("%d shards are owned, want %d", placed, shards)
	}

	var gotHot, gotHead, wantHead, total float64
	for rank := 1; rank < shards; rank++ {
		if total += math.Pow(float64(rank), -0.9); rank == 100 {
			wantHead = total
		}
	}
	wantHead *= (1 - hotShare) / total
	picker := w.picker(0)
	for range draws {
		if shard := picker.next(); shard == hotShard {
			gotHot += 1.0 / draws
		} else if shard <= 100 {
			gotHead += 1.0 / draws
		}
	}
	if math.Abs(gotHot-hotShare) > 0.002 || math.Abs(gotHead-wantHead) > 0.005 {
		t.Errorf("the hot shard has %.3f and the next 100 have %.3f, want %.3f and %.3f", gotHot, gotHead, hotShare, wantHead)
	}

	a, b := w.appendPayload(nil, event{shard: 5, seq: 1}), w.appendPayload(nil, event{shard: 5, seq: 2})
	if len(a) != eventBytes || len(b) != eventBytes || string(a) == string(b) {
		t.Errorf("two events of a shard are %q and %q", a, b)
	}
}

func TestDriftproofTrial(t *testing.T) {
	p := &plan{Conns: 20, Shards: 1000, LightRate: 1000, Probe: 250 * time.Millisecond, KillFor: time.Second, Bin: t.TempDir(), Data: t.TempDir()}
	if out, err := exec.Command("go", "build", "-C", "../..", "-o", p.Bin, "./cmd/driftproof").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	var result trial
	if err := result.run(t.Context(), systems[0], p); err != nil || result.Events != 1250 {
		t.Errorf("got %+v and %v, want 1250 events", result, err)
	}
}
