package state

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

// These tests are of commands that concern every session or every stream, and must not hold up the appends.

// addSetAndDrain moves all slots to set 1, and from there to set 2.
func (f *fleet) addSetAndDrain() {
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: 1, Members: nodes(11, 12, 13)})
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_DRAIN, Set: 0})
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: 2, Members: nodes(21, 22, 23)})
	f.report(nodes(1, 2, 3), nodes(1, 2, 3, 11, 12, 13, 21, 22, 23))
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_DRAIN, Set: 1})
}

func startLatestFleet(tb testing.TB, workers int, shards uint32) *fleet {
	f := startFleet(tb, workers, shards)
	f.must(&pb.ClusterVersion{Version: version.Newest})
	return f
}

// dealInSteps does the pending work, on a machine that is loaded before each step too. It returns a count of members after each.
func (f *fleet) dealInSteps(each func(*pool) int) (seen []int) {
	for seen = []int{each(f.m.pools[0])}; f.m.refiling.next != 0; seen = append(seen, each(f.m.pools[0])) {
		f.twin = reload(f.tb, snapshotOf(f.m))
		if got, want := each(f.twin.pools[0]), each(f.m.pools[0]); got != want {
			f.tb.Fatalf("a loaded machine counts %d members, and not %d", got, want)
		}
		f.apply(dealEntry)
		if !bytes.Equal(snapshotOf(f.m), snapshotOf(f.twin)) {
			f.tb.Fatal("the loaded machine has gone another way")
		}
	}
	return seen
}

func wantSmallSteps(t *testing.T, seen []int, from, to int) {
	t.Helper()
	for i, n := range seen {
		if most := stepBudget / sessionCost; max(n-from, from-n) > most {
			t.Errorf("step %d changed over %d members: %v", i, most, seen)
		}
		from = n
	}
	if from != to {
		t.Errorf("%d members are left, and not %d", from, to)
	}
}

func TestAKeyThatBecomesInvalidIsFencedAtOnceAndRefiledInSteps(t *testing.T) {
	const workers = 2000
	f := startLatestFleet(t, workers, 2*workers)
	var late []wire.Append
	for id := range wire.ShardID(2 * workers) {
		late = append(late, f.nextAppend(id))
	}
	f.must(adminKey("root", "")) // the sessions have no key
	f.apply(bundleEntry(late...))
	if slices.Contains(f.out.Statuses, wire.Stored) {
		t.Error("an append was stored under an invalid key")
	}
	wantSmallSteps(t, f.dealInSteps(func(p *pool) int { return p.mostLoaded.Len() }), workers, 0)
}

func TestANewCapIsRefiledInSteps(t *testing.T) {
	const workers = 2000
	f := startLatestFleet(t, workers, 4*workers)
	withRoom := func(p *pool) int { return p.leastLoaded.Len() }
	f.must(&pb.PoolSpec{Name: "p", Shards: 4 * workers, MaxPerWorker: 3})
	wantSmallSteps(t, f.dealInSteps(withRoom), workers, 0)
	f.run(time.Minute)
	if info := f.info(); info.GetLeastPerWorker() != 3 || info.GetMostPerWorker() != 3 {
		t.Errorf("under a cap of 3 the pool is %v", info)
	}

	// A second change comes before the first is through.
	f.must(&pb.PoolSpec{Name: "p", Shards: 4 * workers, MaxPerWorker: 2})
	f.must(&pb.PoolSpec{Name: "p", Shards: 4 * workers})
	wantSmallSteps(t, f.dealInSteps(withRoom), 0, workers)
	f.run(time.Minute)
	f.requireEven()
}

func TestADrainRecordsTheEndsInStepsAsTheyWere(t *testing.T) {
	f := startLatestFleet(t, 10, 5*endsInAStep)
	f.report(nodes(1, 2, 3), nodes(1, 2, 3))
	f.apply(f.randomBundle(5000))
	var ends, lastAppends []uint64
	for id := range wire.ShardID(f.m.Shards()) {
		ends, lastAppends = append(ends, uint64(f.m.shard(id).last+1)), append(lastAppends, f.m.LastAppend(id))
	}
	want := func(m *Machine, when string) {
		t.Helper()
		if next, last := m.DrainedEnds(1); !slices.Equal(next, ends) || !slices.Equal(last, lastAppends) {
			t.Errorf("%s, the ends are not those of the drain", when)
		}
	}
	f.addSetAndDrain()
	if len(f.m.copying) != 1 || f.m.copying[0].copied > endsInAStep {
		t.Fatal("the ends were copied at once")
	}
	appendToSome := func() {
		var appends []wire.Append
		for id := wire.ShardID(f.random.IntN(50)); int(id) < f.m.Shards(); id += 50 {
			appends = append(appends, f.nextAppend(id))
		}
		if statuses := f.heads(2, 0, nodes(21, 22, 23), appends...); statuses[0] != wire.Stored {
			t.Fatalf("an append got %v", statuses[0])
		}
	}
	appendToSome()
	want(f.m, "at once")

	var all, chunk []byte
	detached := 0
	for snapshot, done := f.m.BeginSnapshot(), false; !done; all = append(all, chunk...) {
		if !snapshot.NeedsMachine() {
			detached++
			snapshot.m = new(Machine) // it would show if this step read the machine
		} else if len(all) == 0 {
			appendToSome()
		}
		if chunk, done = snapshot.Next(chunk); !done {
			snapshot.m = f.m
		}
	}
	if detached == 0 {
		t.Error("the snapshot wrote the ends while it held the machine")
	}
	want(reload(t, all), "in a snapshot")
	if f.run(time.Second); len(f.m.copying) > 0 {
		t.Error("the copy never ends")
	}
	want(f.m, "in the end")
}

// BenchmarkLongestStep gives the longest that each command or scrape keeps the machine from the appends. Run it with -benchtime 1x.
func BenchmarkLongestStep(b *testing.B) {
	for _, size := range []struct{ workers, shards int }{{40_000, 2_000_000}, {100_000, 20_000_000}} {
		b.Run(fmt.Sprint("shards=", size.shards), func(b *testing.B) {
			f := startLatestFleet(b, size.workers, uint32(size.shards))
			f.report(nodes(1, 2, 3), nodes(1, 2, 3))
			f.run(12 * time.Second)
			timed := func(unit string, first func(), more func() bool, next func()) {
				var longest time.Duration
				for step := first; step != nil; {
					start := time.Now()
					step()
					if longest, step = max(longest, time.Since(start)), nil; more() {
						step = next
					}
				}
				b.ReportMetric(float64(longest.Microseconds())/1000, unit)
			}
			never, refiling := func() bool { return false }, func() bool { return f.m.refiling.next != 0 }
			deal, tick := func() { f.apply(dealEntry) }, func() { f.apply(wire.TickEntry(0)) }
			timed("pool-info-ms", func() { f.info() }, never, nil)
			timed("clock-rates-ms", func() { f.m.ClockRates(nil, 0, 2048) }, never, nil)
			timed("set-drain-ms", f.addSetAndDrain, func() bool { return len(f.m.copying) > 0 }, tick)
			timed("new-cap-ms", func() { f.must(&pb.PoolSpec{Name: "p", Shards: uint32(size.shards), MaxPerWorker: 10}) }, refiling, deal)
			timed("revoke-ms", func() { f.must(adminKey("root", "")) }, refiling, deal)
		})
	}
}

func TestAnOpenSnapshotKeepsTheArchivedRunsAsTheyWere(t *testing.T) {
	r := newestRig(t)
	r.must(&pb.ArchiveChange{Add: []*pb.ArchivedRun{{Name: "a"}, {Name: "b"}, {Name: "c"}}})
	want, open := snapshotOf(r.m), r.m.BeginSnapshot()
	r.must(&pb.ArchiveChange{Remove: []string{"a"}, Add: []*pb.ArchivedRun{{Name: "d"}}})
	if got, _ := open.Next(nil); !bytes.Equal(got, want) || len(reload(t, got).Archived()) != 3 {
		t.Error("the change has reached the snapshot")
	}
}

// BenchmarkLongCatalogue gives the steps that grow with the number of archived runs, for one and five years of them.
func BenchmarkLongCatalogue(b *testing.B) {
	for _, runs := range []int{61_000, 305_000} {
		f := startLatestFleet(b, 1, 1)
		name := func(i int) string { return fmt.Sprintf("%012d-%075d", i, 0) }
		for i := range runs {
			f.m.archive = append(f.m.archive, &pb.ArchivedRun{Name: name(i)})
		}
		f.m.nameArchived()
		b.Run(fmt.Sprint("begin-snapshot/runs=", runs), func(b *testing.B) {
			for b.Loop() {
				f.m.BeginSnapshot().Abort()
			}
		})
		b.Run(fmt.Sprint("replace-oldest/runs=", runs), func(b *testing.B) {
			for b.Loop() {
				f.must(&pb.ArchiveChange{Remove: []string{name(0)}, Add: []*pb.ArchivedRun{{Name: name(0)}}})
			}
		})
	}
}
