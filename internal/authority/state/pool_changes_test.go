package state

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func newestRig(t *testing.T) *rig {
	r := newRig(t)
	r.m.BeginAt(version.Newest)
	return r
}

// appendByName gives a new stream one event and the cursor "row-1". It returns the session that holds the stream.
func (r *rig) appendByName(name string) *pb.Session {
	r.tb.Helper()
	session := r.must(&pb.OpenSessionRequest{Secret: 1, LeaseMs: 10_000}).GetUpdate().GetSession()
	r.must(&pb.AcquireRequest{Session: session, Counter: 1, Shards: []string{name}})
	id, _ := r.m.Lookup(name)
	r.apply(bundleEntry(wire.Append{Secret: r.m.writers[r.m.shard(id).holder].bound, Shard: id, Token: 1, Seq: 1, Count: 1, Cursor: []byte("row-1")}))
	if _, next := r.m.Bounds(id); next != 2 {
		r.tb.Fatalf("the append gave %v", r.out.Statuses)
	}
	return session
}

func TestAnAdoptionShowsTheCursorsAndCanBeUndone(t *testing.T) {
	r := newestRig(t)
	r.must(&pb.CloseSessionRequest{Session: r.appendByName("p/1")})
	r.deal()
	check := func(when string) {
		r.m = reload(t, snapshotOf(r.m))
		if id, ok := r.m.Lookup("p/1"); !ok || string(r.m.info(id).GetCursor()) != "row-1" || r.m.info(id).GetNext() != 2 {
			t.Errorf("after the %s, the stream is %v", when, r.m.info(id))
		}
	}
	r.must(&pb.PoolSpec{Name: "p", Shards: 4, Partitions: 2, Adopt: true, StartPaused: true})
	check("adoption")
	r.must(&pb.DeletePoolRequest{Name: "p"})
	check("deletion")
}

func TestAGroupIsSplitByAPoolThatItReads(t *testing.T) {
	r := newestRig(t)
	r.must(&pb.PoolSpec{Name: "other", Shards: 1000})
	r.must(&pb.PoolSpec{Name: "scans", Shards: 100})
	r.must(&pb.PoolSpec{Name: "g", Shards: 2, Group: &pb.GroupSpec{Prefix: "scans/"}})
	if first, count := r.m.WidestRange("g"); first != 1000 || count != 100 {
		t.Errorf("it is split by %d shards from %d", count, first)
	}
}

func newestFleet(t *testing.T, spec *pb.PoolSpec) *fleet {
	f := newFleet(t, &pb.PoolSpec{Shards: spec.GetShards()})
	for v := uint32(version.V4); v <= version.Newest; v++ {
		f.must(&pb.ClusterVersion{Version: v})
	}
	spec.Name = "p"
	f.must(spec)
	return f
}

func TestAPoolBecomesEvenThoughAWorkerKeepsRestarting(t *testing.T) {
	f := newestFleet(t, &pb.PoolSpec{Shards: 260, ByCount: true})
	workers := append([]*worker(nil), f.join(11, 0)...)
	f.until(f.allHeld)
	restart := func(i int, runs time.Duration) {
		f.must(&pb.CloseSessionRequest{Session: workers[i].id})
		workers[i].ended = true
		f.run(time.Second)
		workers[i] = f.join(1, 0)[0]
		f.run(runs)
	}
	for i := range 2 * len(workers) {
		restart(i%len(workers), 2*time.Second)
	}
	f.join(2, 0)
	for range 6 {
		restart(0, 25*time.Second)
	}
	f.requireEven()
}

func TestARetiredPoolTellsItsWorkers(t *testing.T) {
	f := newestFleet(t, &pb.PoolSpec{Shards: 4})
	f.join(2, 0)
	f.until(f.allHeld)
	f.must(&pb.SetPoolStateRequest{Name: "p", State: pb.PoolState_POOL_STATE_RETIRED})
	told := 0
	for _, s := range reload(t, snapshotOf(f.m)).sessions {
		if s != nil && s.log.changes[len(s.log.changes)-1].kind == pb.Change_KIND_RETIRED {
			told++
		}
	}
	if told != 2 {
		t.Errorf("%d of 2 workers were told", told)
	}
}
