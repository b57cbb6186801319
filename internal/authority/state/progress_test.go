package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// failAfter runs the fleet while some workers' handlers give each shard back after a time, with nothing stored.
// It returns the part of the shards' time that they spent with those workers.
func (f *fleet) failAfter(after, total time.Duration, failing ...*worker) float64 {
	var withFailing, all int
	for end := f.now + total; f.now < end; f.run(time.Second) {
		all += f.m.Shards()
		for _, w := range failing {
			h := f.m.bySecret[wire.Secret(w.id.Secret)].holdings[1]
			withFailing += len(h.shards)
			for _, id := range slices.Clone(h.shards) {
				if sh := f.m.shard(id); sh.phase == held && f.m.heldFor(sh) >= after {
					w.counter++
					f.must(&pb.ReleaseRequest{Session: w.id, Counter: w.counter, Have: w.have, Leases: []*pb.LeaseRef{{ShardId: uint32(id), Token: uint64(sh.token)}}})
				}
			}
		}
	}
	return float64(withFailing) / float64(all)
}

func TestShardsLeaveAWorkerHoweverSlowlyItFails(t *testing.T) {
	for _, after := range []time.Duration{5 * time.Second, 30 * time.Second, 2 * time.Minute} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			f := startFleet(t, 2, 8)
			f.failAfter(after, 4*after+5*time.Second, f.workers[0])
			if i := f.info(); i.OnProbation != 1 || i.LeastPerWorker != 8 {
				t.Errorf("after four rounds of failures, the pool is %v", i)
			}
			part := f.failAfter(after, time.Hour, f.workers[0])
			if t.Logf("the failing worker had %.3f of the shards' time", part); part > 0.15 {
				t.Error("that is too much")
			}

			f = startFleet(t, 4, 12)
			for range 60 {
				if f.failAfter(after, 10*time.Second, f.workers...); f.info().OnProbation > 0 {
					t.Fatalf("all fail alike, and at %v the pool is %v", f.now, f.info())
				}
			}
		})
	}
}

// onDatagrams runs the fleet while a worker renews only by datagram, and so fetches no change.
func (f *fleet) onDatagrams(w *worker, d time.Duration) {
	w.silent = true
	for end := f.now + d; f.now < end; f.run(time.Second) {
		w.number++
		r := request(&pb.RenewRequest{Session: w.id, Number: w.number, Heard: w.number - 1, Have: w.have})
		r.ByDatagram = true
		f.twin = reload(f.tb, snapshotOf(f.m))
		f.do(r)
	}
}

func TestAWorkerWithOnlyDatagramsKeepsItsShardsAndGetsNoMore(t *testing.T) {
	for name, closes := range map[string]bool{"dealt later": false, "dealt as its connection is lost": true} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, 3, 12)
			healthy, dead, cut := f.workers[0], f.workers[1], f.workers[2]
			holds := func(w *worker) int { return f.m.bySecret[wire.Secret(w.id.Secret)].holdings[1].kept }
			dead.silent, cut.silent = true, true
			wait := 12 * time.Second
			if closes {
				f.must(&pb.CloseSessionRequest{Session: dead.id})
				wait = 22 * time.Second
			}
			if f.onDatagrams(cut, wait); holds(healthy) != 8 || holds(cut) != 4 {
				t.Errorf("the healthy worker has %d shards, and the one with no connection %d", holds(healthy), holds(cut))
			}
			cut.silent = false
			f.catchUp(cut)
			if f.run(fleetLease); holds(cut) != 6 {
				t.Errorf("once it has a connection again, the worker has %d shards", holds(cut))
			}
		})
	}
}
