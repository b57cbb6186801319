package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// crashLoop runs a worker that is started again after a pause whenever dies says that it has died.
// It returns the longest time that any shard went without a living holder.
func (f *fleet) crashLoop(pause time.Duration, dies func(age time.Duration, shards int) bool) (longest time.Duration) {
	lastHeld := make([]time.Duration, f.m.Shards())
	for id := range lastHeld {
		lastHeld[id] = f.now
	}
	var sick *worker
	for end, changed := f.now+30*fleetLease, f.now-pause; f.now < end; {
		if sick == nil && f.now-changed >= pause {
			sick, changed = f.join(1, 0)[0], f.now
		}
		f.run(tickEvery)
		if sick != nil && dies(f.now-changed, len(f.m.bySecret[wire.Secret(sick.id.Secret)].holdings[1].shards)) {
			sick.silent, sick, changed = true, nil, f.now
		}
		for id := range lastHeld {
			if sh := f.m.shard(wire.ShardID(id)); f.m.live(sh) && !f.workers[f.m.sessions[sh.holder].secret-1].silent {
				lastHeld[id] = f.now
			}
			longest = max(longest, f.now-lastHeld[id])
		}
	}
	return longest
}

func TestACrashLoopStarvesNoShard(t *testing.T) {
	lives := map[string]func(time.Duration, int) bool{"of its work": func(_ time.Duration, shards int) bool { return shards > 0 }}
	for _, life := range []time.Duration{50, 1000, 4000, 6000, 9000, 13_000, 17_000, 25_000} {
		life *= time.Millisecond
		lives[fmt.Sprint("after ", life)] = func(age time.Duration, _ int) bool { return age >= life }
	}
	for name, dies := range lives {
		for _, sound := range []int{1, 3, 20} {
			for _, pause := range []time.Duration{100 * time.Millisecond, time.Second, 5 * time.Second} {
				f := startFleet(t, sound, 60)
				f.run(fleetLease)
				f.twin = reload(t, snapshotOf(f.m))
				// Those that joined before the first silence was noticed can cost a second takeover.
				if longest := f.crashLoop(pause, dies); longest > 5*fleetLease/2 {
					t.Errorf("beside %d others, one dies %s and is back after %v: a shard waited for %v", sound, name, pause, longest)
				}
				reload(t, snapshotOf(f.m))
			}
		}
	}
}

// fleetAfterEarlyDeath has ten established members, and an eleventh has died young.
func fleetAfterEarlyDeath(t *testing.T, spec *pb.PoolSpec) *fleet {
	f := newFleet(t, spec)
	f.join(10, 0)
	f.run(2 * fleetLease)
	silence(f.join(1, 0))
	f.run(2 * fleetLease)
	return f
}

func TestProbationEnds(t *testing.T) {
	everyoneWorks := func(f *fleet) func() bool {
		return func() bool { return f.m.pools[0].probation.Len() == 0 && f.info().LeastPerWorker > 0 && f.allHeld() }
	}
	f := fleetAfterEarlyDeath(t, &pb.PoolSpec{Shards: 1000})
	f.join(1, 0)
	if took := f.until(everyoneWorks(f)); took < fleetLease || took > 2*fleetLease+defaultRebalanceDelay {
		t.Errorf("a sound newcomer had its share after %v", took)
	}

	f = fleetAfterEarlyDeath(t, &pb.PoolSpec{Shards: 1000})
	f.join(100, 0)
	if f.run(fleetLease); f.m.pools[0].mostLoaded.Len() < 54 {
		t.Errorf("%d of 110 members do all the work", f.m.pools[0].mostLoaded.Len())
	}

	f = fleetAfterEarlyDeath(t, &pb.PoolSpec{Shards: 1000})
	f.join(10, 0)
	for _, w := range f.workers[:10] {
		f.must(&pb.CloseSessionRequest{Session: w.id})
	}
	f.run(tickEvery)
	f.requireEven()

	f = fleetAfterEarlyDeath(t, &pb.PoolSpec{Shards: 1100, MaxPerWorker: 100})
	f.join(1, 0)
	if f.run(tickEvery); !f.allHeld() {
		t.Errorf("shards wait although a member has room: %v", f.info())
	}
}

func TestRebalancingIsPaced(t *testing.T) {
	f := startFleet(t, 600, 200_000)
	f.join(400, 0)
	var most uint64
	took := f.until(func() bool {
		before := f.info().Grants
		f.run(tickEvery)
		most = max(most, f.info().Grants-before)
		return f.info().LeastPerWorker == 200
	})
	if f.requireEven(); most > 3000 || took > defaultRebalanceDelay+2*time.Second {
		t.Errorf("80,000 shards moved in %v, and up to %d in one tick", took, most)
	}
}

func TestRebalancingWaitsForSlowWorkers(t *testing.T) {
	f := startFleet(t, 600, 200_000)
	f.applied = nil // the workers hear of no recall
	f.join(400, 0)
	f.run(defaultRebalanceDelay + 3*time.Second)
	if n := f.info().Recalling; n < maxRecalling || n > maxRecalling+1024 {
		t.Errorf("%d shards are on their way back", n)
	}
}
