package state

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
	"github.com/driftproof/driftproof/internal/version"
)

const fleetDeadline = 11250 * time.Millisecond

func startFleetAt(t *testing.T, v uint32, workers int) *fleet {
	f := startFleet(t, workers, uint32(2*workers))
	f.must(&pb.ClusterVersion{Version: v})
	return f
}

// holdUp has the workers' next renewals arrive one by one between two times. Each has lost so many tries by then.
func (f *fleet) holdUp(workers []*worker, from, to time.Duration, tries uint64) {
	for i, w := range workers {
		w.number, w.renewAt = w.number+tries, f.now+from+(to-from)*time.Duration(i)/time.Duration(len(workers))
	}
}

// runReloading replaces the twin every second, so that it shows what a snapshot lacks.
func (f *fleet) runReloading(d time.Duration) {
	for ; d > 0; d -= time.Second {
		f.twin = reload(f.tb, snapshotOf(f.m))
		f.run(min(d, time.Second))
	}
}

func TestNoSessionEndsWhileOthersStraggleIn(t *testing.T) {
	for _, c := range []struct {
		version           uint32
		fleet, stragglers int
		lost              bool
	}{{version.V8, 400, 100, false}, {version.V8, 4000, 1000, false}, {version.V7, 400, 100, true}, {version.V8, graceFleet - 1, 50, true}} {
		f := startFleetAt(t, c.version, c.fleet)
		f.holdUp(f.workers[:c.stragglers], 0, 25*time.Second, 2)
		if f.runReloading(26 * time.Second); f.m.Stats().Expired > 0 != c.lost {
			t.Errorf("%+v: %+v", c, f.m.Stats())
		}
	}
}

func TestTheLastOfALargeCrowdAreAwaitedToo(t *testing.T) {
	f := startFleetAt(t, version.V8, 10_000)
	f.holdUp(f.workers[:1000], 0, 12*time.Second, 2)
	f.holdUp(f.workers[1000:1020], 12*time.Second, 28*time.Second, 2)
	if f.run(30 * time.Second); f.m.Stats().Expired > 0 {
		t.Errorf("%+v", f.m.Stats())
	}
}

func TestWhatDelaysADeadWorkersTakeover(t *testing.T) {
	again := func(workers int, every time.Duration, tries uint64) func(*fleet) {
		return func(f *fleet) {
			for _, w := range f.workers[1 : 1+workers] {
				if w.renewAt == f.now+fleetLease/3 { // it has just renewed
					w.number, w.renewAt = w.number+tries, f.now+every
				}
			}
		}
	}
	keepWaiting := func(f *fleet) { f.obstacles.KeptWaiting = true }
	for name, c := range map[string]struct {
		eachTick    func(*fleet)
		least, most time.Duration
	}{
		"workers that renew seldom":          {again(100, 9*time.Second, 0), 0, 0},
		"tries that are lost, with no delay": {again(100, 5*time.Second, 2), 0, 0},
		"one straggler":                      {again(1, 7*time.Second, 2), 0, time.Second},
		"stragglers for ever": {func(f *fleet) {
			w := f.workers[1+int(f.now/tickEvery)%160]
			w.number, w.renewAt = w.number+2, f.now
			again(160, time.Hour, 0)(f)
		}, maxGrace, maxGrace},
		"a door's word for ever": {keepWaiting, maxGrace, maxGrace},
		"a door's word that is over": {func(f *fleet) {
			f.obstacles.KeptWaiting = f.m.clock.now < f.m.deadline(f.m.bySecret[1])-excuseLasts
		}, 0, 0},
	} {
		f := startFleetAt(t, version.V8, 200)
		dead := f.m.bySecret[1]
		silence(f.workers[:1])
		for !dead.ended && f.now < 2*time.Minute {
			c.eachTick(f)
			f.run(tickEvery)
		}
		if late := f.m.clock.now - dead.renewed - fleetDeadline; late < c.least || late > c.most || f.m.Stats().Expired != 1 {
			t.Errorf("with %s, it ended %v after its deadline: %+v", name, late, f.m.Stats())
		}
	}
}

func TestAnExcuseGivesAHolderNoMoreTime(t *testing.T) {
	f := startFleetAt(t, version.V8, 3)
	w := f.workers[0]
	f.obstacles.KeptWaiting, w.silent = true, true
	f.runReloading(15 * time.Second)
	renewal := &pb.RenewRequest{Session: w.id, Number: w.number, Heard: w.number - 1, Have: w.have}
	if hold := f.must(renewal).GetUpdate().GetHoldMs(); hold != 0 {
		t.Errorf("a copy of its last renewal holds for %d ms", hold)
	}
	renewal.Number, renewal.Heard = w.number+1, w.number
	if hold := f.must(renewal).GetUpdate().GetHoldMs(); hold != 9000 {
		t.Errorf("a new renewal holds for %d ms", hold)
	}
}

func TestAnEarlierVersionTakesATickWithObstaclesForMalformed(t *testing.T) {
	f := startFleetAt(t, version.V7, 3)
	before := f.m.ServiceTime()
	if f.apply(wire.Obstacles{KeptWaiting: true}.AppendTo(wire.TickEntry(tickEvery))); f.m.ServiceTime() != before {
		t.Error("it has counted, which it does not in release 0.7.0")
	}
}

// recallUnheeded has a worker join, and returns once a shard is recalled from one that renews but does not release.
func recallUnheeded(t *testing.T, o wire.Obstacles) *fleet {
	f := startFleetAt(t, version.V8, 1)
	f.obstacles, f.workers[0].stuck = o, true
	f.join(1, 0)
	f.until(func() bool { return f.info().Recalling > 0 })
	return f
}

func (f *fleet) untilARevoke() time.Duration {
	return f.until(func() bool { return f.m.Stats().Revokes > 0 })
}

func TestARecallWaitsWhileItsSetTakesNoAppends(t *testing.T) {
	f := recallUnheeded(t, wire.Obstacles{StoppedSets: []byte{0}})
	f.runReloading(10 * fleetLease)
	f.obstacles.StoppedSets = nil
	if took := f.untilARevoke(); took != fleetLease {
		t.Errorf("the holder had %v after its set was back", took)
	}

	if took := recallUnheeded(t, wire.Obstacles{StoppedSets: []byte{1}}).untilARevoke(); took > fleetLease {
		t.Errorf("another set has put the revoke off to %v", took)
	}

	f = recallUnheeded(t, wire.Obstacles{StoppedSets: []byte{0}})
	f.run(2 * fleetLease)
	f.must(&pb.SetPoolStateRequest{Name: "p", State: pb.PoolState_POOL_STATE_PAUSED})
	if took := f.until(func() bool { return f.m.Stats().Held == 0 }); took > fleetLease+tickEvery {
		t.Errorf("a pause has waited for %v", took)
	}
}

func TestARecallWaitsWhileSilenceIsExcused(t *testing.T) {
	if took := recallUnheeded(t, wire.Obstacles{KeptWaiting: true}).untilARevoke(); took != (1+longestFlush)*fleetLease {
		t.Errorf("the revoke came after %v", took)
	}
}

func TestARecallKeepsItsTimeWhenItsStoppedSetIsDrained(t *testing.T) {
	f := recallUnheeded(t, wire.Obstacles{StoppedSets: []byte{0}})
	f.report(nodes(1, 2, 3), nodes(1, 2, 3))
	f.run(fleetLease * 3 / 2)
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: 1, Members: nodes(11, 12, 13)})
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_DRAIN})
	f.obstacles.StoppedSets = nil
	if took := f.untilARevoke(); took != fleetLease {
		t.Errorf("the holder had %v after the drain", took)
	}
}

func TestStragglersOfOneKeyExcuseOnlyItsOwnSessions(t *testing.T) {
	const sessions = 120
	for stragglersKeys, left := range map[uint64]int{1: sessions - 1, 2: sessions} {
		m := besideStragglers(t, sessions, stragglersKeys)
		if s := m.Stats(); s.Sessions != left || !s.Excusing || m.bySecret[sessions-1] == nil {
			t.Errorf("beside stragglers of %d keys: %+v", stragglersKeys, s)
		}
	}
}

// The service cannot tell workers that are late on purpose from those of an overload.
func TestKnownBugStragglersOfTwoKeysDelayTheTakeoversOfOthers(t *testing.T) {
	const sessions = 120
	knownbug.Expect(t, besideStragglers(t, sessions, 2).bySecret[sessions] != nil, "a dead session of a third key has outlasted its lease")
}

// besideStragglers lets 20 s pass for sessions with leases of 10 s.
func besideStragglers(t *testing.T, sessions, stragglersKeys uint64) *Machine {
	r := &rig{tb: t, m: New(&pb.Genesis{Keys: []*pb.Key{{Name: "a", Role: pb.Role_ROLE_WRITE, Hash: []byte("a")},
		{Name: "b", Role: pb.Role_ROLE_WRITE, Hash: []byte("b")}, {Name: "c", Role: pb.Role_ROLE_WRITE, Hash: []byte("c")}}})}
	r.m.BeginAt(version.V8)
	// The last two are dead. One has the first stragglers' key, and one has a key of its own.
	keyOf := func(i uint64) uint64 { return map[bool]uint64{true: 1 + i%stragglersKeys, false: 3}[i < sessions-1] }
	as := func(i uint64, req *pb.Request) *pb.SessionUpdate {
		req.KeyId, req.KeyBinding = keyOf(i), uint64(wire.BindingOf(r.m.key(keyOf(i))))
		response := r.do(req)[0]
		if response.GetError() != nil {
			t.Fatal(response)
		}
		return response.GetUpdate()
	}
	var ids []*pb.Session
	for i := range sessions {
		ids = append(ids, as(i, request(&pb.OpenSessionRequest{Secret: i + 1, LeaseMs: 10_000})).GetSession())
	}
	for tick := range uint64(400) { // each of the others renews every 7 s
		if r.apply(wire.TickEntry(tickEvery)); tick%20 == 0 {
			r.twin = reload(t, snapshotOf(r.m))
		}
		if i := tick % 140; i < sessions-2 {
			as(i, request(&pb.RenewRequest{Session: ids[i], Number: tick + 2, Heard: tick + 1}))
		}
	}
	return r.m
}
