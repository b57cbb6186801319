package replica

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The load of BenchmarkLeader. A renewal entry comes as often as it would at 7 million appends a second.
const (
	benchShards, benchDoors, shardsPerWorker = 2_000_000, 20, 50
	appendsPerShard, benchBundle, benchSkew  = 6, 200, 0.9
	appendsPerRenewalEntry, renewalsEach     = 7000, 12
	// benchWindow is the bytes that all doors together have in flight.
	benchWindow = 2 << 20
)

// BenchmarkLeader measures all that a leader does for appends, but for Raft and the network: it takes doors'
// entries, orders them, applies them and answers. Each append has one event. Run it with -benchtime 1x.
func BenchmarkLeader(b *testing.B) {
	for _, c := range []struct {
		name           string
		sets, followed int
		snapshots      bool
	}{{"sets=1", 1, 0, false}, {"sets=4", 4, 0, false}, {"sets=8", 8, 0, false}, {"followed", 4, 1000, false}, {"snapshots", 4, 0, true}} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				l := newBenchLeader(b, c.sets, benchShards)
				for i := range c.followed {
					l.readers.Tailers.Join(wire.ShardID(benchShards + i)) // never woken, so they stay
				}
				entries := l.doorsEntries()
				runtime.GC()
				var snapshots sync.WaitGroup
				if c.snapshots {
					snapshots.Go(l.snapshotForEver)
				}
				start := time.Now()
				logged := l.run(entries)
				took := time.Since(start)
				l.fail(nil)
				snapshots.Wait()
				stored := float64(l.machine.Stats().Appends)
				if stored < 0.99*appendsPerShard*benchShards { // the last bundles were not full
					b.Fatalf("%v appends were stored", stored)
				}
				b.ReportMetric(stored/took.Seconds()/1e6, "Mappends/s")
				b.ReportMetric(float64(logged)/stored, "log-B/append")
			}
		})
	}
}

func TestALeaderOfFourSetsStoresEveryAppendAndWakesItsFollowers(t *testing.T) {
	l := newBenchLeader(t, 4, 20_000)
	entries := l.doorsEntries()
	var sent uint64
	followed := map[wire.ShardID]*query.Tail{}
	for _, entry := range slices.Concat(entries[:]...) {
		var heads wire.Heads
		var bundle wire.Bundle
		if e := must(wire.ParseEntry(entry)); e.Kind == wire.KindHeads && heads.Parse(e.Body) == nil && bundle.Parse(heads.Bundle) == nil {
			id := bundle.Appends[0].Shard
			sent, followed[id] = sent+uint64(len(bundle.Appends)), l.readers.Tailers.Join(id)
		}
	}
	var snapshots sync.WaitGroup
	snapshots.Go(l.snapshotForEver)
	l.run(entries)
	l.fail(nil)
	snapshots.Wait()
	if stored := l.machine.Stats().Appends; stored != sent || sent == 0 || len(l.sample.Recent()) == 0 {
		t.Errorf("%d of %d appends were stored, and %d sampled", stored, sent, len(l.sample.Recent()))
	}
	for id, f := range followed {
		if f.Next != 2 {
			t.Errorf("the follower of shard %d was told that %d is next", id, f.Next)
		}
	}
}

type benchLeader struct {
	*Replica
	shards   int
	sessions []*pb.Session
}

type discardingConn struct{ io.Writer }

func (discardingConn) Close() error { return nil }

// newBenchLeader returns a replica without consensus or storage, whose workers hold all the shards.
func newBenchLeader(tb testing.TB, setCount, shards int) *benchLeader {
	network := transport.New(transport.Config{Cluster: "test", Self: 1, SelfAddr: "self"})
	tb.Cleanup(network.Close)
	r := &Replica{cfg: Config{Net: network, Clock: clock.System{}, Logger: slog.New(slog.DiscardHandler)}, started: make(chan struct{}), machine: state.New(nil)}
	r.ctx, r.fail = context.WithCancelCause(context.Background())
	r.readers = query.New(query.Config{}, readable{r}, nil)
	r.passes = new(passSecrets)
	close(r.started)
	r.raft.Store(r.newRaftView(consensus.View{}))
	r.controller = controller.New(r.ctx, controller.Config{Own: new(listener)}, controlled{r})
	r.snapshots.writing.Store(true)
	for range benchDoors {
		r.doors.add(&r.doors.links, &doorLink{out: wire.NewOutbox(discardingConn{io.Discard}, maxDoorSend)})
	}
	l := &benchLeader{Replica: r, shards: shards}
	for set := range uint64(setCount) {
		var members []*pb.SetMember
		steps := &pb.SetSteps{}
		for id := 3*set + 1; id <= 3*set+3; id++ {
			members = append(members, &pb.SetMember{Id: id, PeerAddr: fmt.Sprint("host:", id)})
			steps.Restarts = append(steps.Restarts, &pb.SetSteps_Restart{Node: id, New: 1, AskedAt: math.MaxInt64})
		}
		if set == 0 {
			steps.Voters = members
		} else {
			l.do(&pb.Request{Body: &pb.Request_ChangeSet{ChangeSet: &pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: uint32(set), Members: members}}})
		}
		l.do(&pb.Request{Body: &pb.Request_SetSteps{SetSteps: steps}})
	}
	l.do(&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: "p", Shards: uint32(shards)}}})
	for secret := range uint64(shards / shardsPerWorker) {
		open := &pb.OpenSessionRequest{Secret: secret + 1, LeaseMs: uint32(wire.MaxLease.Milliseconds())}
		s := l.do(&pb.Request{Body: &pb.Request_OpenSession{OpenSession: open}}).GetUpdate().GetSession()
		l.do(&pb.Request{Body: &pb.Request_JoinPool{JoinPool: &pb.JoinPoolRequest{Session: s, Counter: 1, Pool: "p"}}})
		l.sessions = append(l.sessions, s)
	}
	for r.machine.Stats().Held < shards {
		l.applyAlone(wire.TickEntry(wire.TickCap))
		for r.machine.HasWork() {
			l.applyAlone(wire.BeginEntry(nil, wire.KindDeal, 0))
		}
	}
	app{r}.Changed(consensus.View{Leading: true, Term: 1})
	return l
}

func (l *benchLeader) applyAlone(entry []byte) []*pb.Response {
	var out state.Outcome
	l.index++
	must(0, l.machine.Apply(l.index, entry, &out))
	return out.Responses
}

func (l *benchLeader) do(r *pb.Request) *pb.Response {
	response := l.applyAlone(wire.CommandsEntry(wire.KindCommands, 0, r))[0]
	if err := response.GetError(); err != nil {
		panic(err)
	}
	return response
}

// doorsEntries returns what each door will send.
func (l *benchLeader) doorsEntries() (entries [benchDoors][][]byte) {
	m, random := l.machine, rand.New(rand.NewPCG(1, 2))
	placement, next := sets.PlacementOf(m.Layout()), make([]wire.Seq, l.shards)
	builders := make([][benchDoors]wire.BundleBuilder, m.SetCount())
	for n := range appendsPerShard * l.shards {
		rank := math.Pow(1+random.Float64()*(math.Pow(float64(l.shards), 1-benchSkew)-1), 1/(1-benchSkew))
		id := wire.ShardID(uint64(rank) * 1_000_003 % uint64(l.shards))
		set, secret := placement.SetOf(id), m.Holder(id)
		door := secret % benchDoors
		builder := &builders[set][door]
		next[id]++
		if builder.Add(&wire.Append{Secret: secret, Shard: id, Token: m.Token(id), Seq: next[id], Count: 1}, nil); builder.Len() == benchBundle {
			h := wire.Heads{Set: set, Name: wire.BundleName{Door: uint64(door) + 1, Count: uint64(n)},
				Receipts: sets.Receipts(m.SetState(set).Members), Bundle: builder.AppendHeads(nil)}
			entries[door] = append(entries[door], h.AppendEntry(nil, uint64(n)))
			builder.Reset()
		}
		if n%appendsPerRenewalEntry == 0 {
			var renewals []*pb.Request
			for range renewalsEach {
				renew := &pb.RenewRequest{Session: l.sessions[random.IntN(len(l.sessions))], Number: uint64(n + 1), Heard: uint64(n), Have: shardsPerWorker}
				renewals = append(renewals, &pb.Request{Body: &pb.Request_Renew{Renew: renew}})
			}
			entries[door] = append(entries[door], wire.CommandsEntry(wire.KindRenewals, uint64(n), renewals...))
		}
	}
	return entries
}

// run plays the doors and consensus, and returns the bytes that entered the log. Each door takes as long as any other.
func (l *benchLeader) run(entries [benchDoors][][]byte) (logged int) {
	var sending atomic.Int32
	sending.Store(benchDoors)
	total := 0
	for door := range entries {
		total += len(entries[door])
	}
	var applied atomic.Int64
	window := benchWindow / len(entries[0][1])
	for door := range entries {
		go func() {
			defer sending.Add(-1)
			for i, entry := range entries[door] {
				for progress := l.applied.Wait(); i*total/len(entries[door]) > int(applied.Load())+window; progress = l.applied.Wait() {
					<-progress
				}
				must(0, l.enqueue(uint32(door+1), 1, entry))
			}
		}()
	}
	for index := l.index; ; {
		last := sending.Load() == 0
		var batch []consensus.Entry
		for _, data := range (app{l.Replica}).Propose(1, l.cfg.Clock.Now(), 0) {
			index++
			batch, logged = append(batch, consensus.Entry{Index: index, Term: 1, Data: data}), logged+len(data)
			if kind := must(wire.ParseEntry(data)).Kind; kind != wire.KindTick && kind != wire.KindDeal {
				applied.Add(1)
			}
		}
		if len(batch) == 0 && last {
			return logged
		}
		if l.applied.Fire(); len(batch) > 0 {
			app{l.Replica}.Apply(batch)
		}
	}
}

// snapshotForEver begins a snapshot as soon as the last has ended, which is far more often than a server does.
func (l *benchLeader) snapshotForEver() {
	for l.ctx.Err() == nil {
		l.mu.Lock()
		snapshot := l.machine.BeginSnapshot()
		l.mu.Unlock()
		_, _ = l.stream(snapshot, io.Discard)
		l.abort(snapshot)
	}
}
