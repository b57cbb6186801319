package balance

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

const tick = 100 * time.Millisecond

// rig is a leader with well-behaved workers. Its picks are drawn from the shards' rates.
type rig struct {
	tb      testing.TB
	random  *rand.Rand
	m, twin *state.Machine // the twin is loaded from a snapshot
	index   uint64
	out     state.Outcome
	now     time.Duration

	sessions []*session // by secret, from 1
	behind   []*session
	holders  map[wire.ShardID]*session
	moves    map[wire.ShardID]int
	cutOff   bool // no renewal arrives
	cameBack int  // grants to the session that had the shard last

	rates   []float64 // by shard
	picks   int       // in a span
	meter   Meter
	planner Planner
}

type session struct {
	label                 string
	id                    *pb.Session
	have, counter, number uint64
	closed                bool
}

func newRig(tb testing.TB, seed uint64, specs ...*pb.PoolSpec) *rig {
	r := &rig{tb: tb, random: rand.New(rand.NewPCG(seed, 0)), m: state.New(nil), picks: 4096, holders: map[wire.ShardID]*session{}, moves: map[wire.ShardID]int{}}
	r.m.BeginAt(version.V5)
	for _, spec := range specs {
		r.do(&pb.Request{Body: &pb.Request_PutPool{PutPool: spec}})
	}
	r.rates = make([]float64, r.m.Shards())
	return r
}

// skew gives the first n shards Harborline's skew, in a random order, and returns the hot one.
func (r *rig) skew(n int) (hot int) {
	sum, order := 0.0, r.random.Perm(n)
	for rank, id := range order[1:] {
		r.rates[id] = math.Pow(float64(rank+1), -0.9)
		sum += r.rates[id]
	}
	r.rates[order[0]] = sum / 9
	return order[0]
}

func (r *rig) apply(entry []byte) {
	r.index++
	for _, m := range []*state.Machine{r.twin, r.m} {
		if m != nil {
			if err := m.Apply(r.index, entry, &r.out); err != nil {
				r.tb.Fatal(err)
			}
		}
	}
	for _, n := range r.out.Notices {
		r.behind = append(r.behind, r.sessions[n.Secret-1])
	}
}

func (r *rig) do(request *pb.Request) *pb.Response {
	r.tb.Helper()
	if r.apply(wire.CommandsEntry(wire.KindCommands, 0, request)); r.out.Responses[0].GetError() != nil {
		r.tb.Fatalf("%v: %v", request, r.out.Responses[0])
	}
	return r.out.Responses[0]
}

// start opens a session for each pool, as a worker does.
func (r *rig) start(label string, pools ...string) {
	for _, pool := range pools {
		s, spec := &session{label: label, counter: 1}, r.m.Pools(func(name string) bool { return name == pool })[0].GetSpec()
		r.join(s, &pb.JoinPoolRequest{Pool: pool, Blocks: spec.GetPartitions() > 0, Consumer: spec.GetGroup() != nil})
	}
}

func (r *rig) join(s *session, join *pb.JoinPoolRequest) {
	r.sessions = append(r.sessions, s)
	s.id = r.do(&pb.Request{Body: &pb.Request_OpenSession{OpenSession: &pb.OpenSessionRequest{Secret: uint64(len(r.sessions)), LeaseMs: 10_000, Worker: s.label}}}).GetUpdate().GetSession()
	join.Session, join.Counter = s.id, 1
	r.do(&pb.Request{Body: &pb.Request_JoinPool{JoinPool: join}})
}

func (r *rig) startAll(workers int, pools ...string) {
	for i := range workers {
		r.start(fmt.Sprint("w", i), pools...)
	}
}

func (r *rig) stop(label string) {
	for _, s := range r.sessions {
		if s.label == label && !s.closed {
			s.closed = true
			r.do(&pb.Request{Body: &pb.Request_CloseSession{CloseSession: &pb.CloseSessionRequest{Session: s.id}}})
		}
	}
	r.settle()
}

func (r *rig) view(f func(*state.Machine)) { f(r.m) }

func (r *rig) run(d time.Duration) {
	for range d / tick {
		r.apply(wire.TickEntry(tick))
		if r.now += tick; r.now%Span == 0 {
			for _, s := range r.sessions {
				if s.number++; !s.closed && !r.cutOff {
					r.do(&pb.Request{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Session: s.id, Number: s.number, Heard: s.number - 1, Have: s.have}}})
				}
			}
			r.meter = r.meter.With(r.view, r.draw())
			for _, c := range r.planner.Plan(r.view, r.meter) {
				r.do(&pb.Request{Body: &pb.Request_Rebalance{Rebalance: c}})
			}
		}
		r.settle()
	}
}

func (r *rig) draw() (picks []Pick) {
	sums, sum := make([]float64, len(r.rates)), 0.0
	for i, rate := range r.rates {
		sum += rate
		sums[i] = sum
	}
	for sum > 0 && len(picks) < r.picks {
		picks = append(picks, Pick{wire.ShardID(sort.SearchFloat64s(sums, r.random.Float64()*sum)), 1, 1})
	}
	return picks
}

// settle deals, and has the workers release what is recalled, until nothing is left to do.
func (r *rig) settle() {
	for steps := 0; r.m.HasWork() || len(r.behind) > 0; steps++ {
		if steps > 10_000 {
			r.tb.Fatal("the dealing never ends")
		}
		r.apply(wire.BeginEntry(nil, wire.KindDeal, 0))
		behind := r.behind
		r.behind = nil
		for _, s := range behind {
			for !s.closed && r.catchUp(s) {
				continue
			}
		}
	}
}

func (r *rig) catchUp(s *session) (more bool) {
	u := r.m.Query(&pb.Request{Body: &pb.Request_Changes{Changes: &pb.ChangesRequest{Session: s.id, Have: s.have}}}).GetUpdate()
	var recalled []*pb.LeaseRef
	for _, c := range u.GetChanges() {
		if s.have++; c.GetKind() == pb.Change_KIND_GRANTED {
			if r.holders[wire.ShardID(c.GetShardId())] == s {
				r.cameBack++
			}
			r.holders[wire.ShardID(c.GetShardId())] = s
			r.moves[wire.ShardID(c.GetShardId())]++
		} else {
			recalled = append(recalled, &pb.LeaseRef{ShardId: c.GetShardId(), Token: c.GetToken()})
		}
	}
	if len(recalled) > 0 {
		s.counter++
		r.do(&pb.Request{Body: &pb.Request_Release{Release: &pb.ReleaseRequest{Session: s.id, Counter: s.counter, Have: s.have, Leases: recalled}}})
	}
	return s.have < u.GetVersion()
}

// busiest returns, in multiples of the mean, the greatest load of a worker that has no lease with over 1.5 times the mean,
// and the most that any other has beside that lease. leaseOf says whose load a stream is.
func (r *rig) busiest(workers int, leaseOf func(wire.ShardID) wire.ShardID) (busiest, beside float64) {
	leases, loads, largest, mean := make([]float64, len(r.rates)), map[string]float64{}, map[string]float64{}, 0.0
	for id, rate := range r.rates {
		leases[leaseOf(wire.ShardID(id))] += rate
		mean += rate / float64(workers)
	}
	for id, rate := range leases {
		if rate > 0 {
			label := r.holders[wire.ShardID(id)].label
			loads[label], largest[label] = loads[label]+rate/mean, max(largest[label], rate/mean)
		}
	}
	for label, load := range loads {
		if largest[label] > 1.5 {
			beside = max(beside, load-largest[label])
		} else {
			busiest = max(busiest, load)
		}
	}
	return busiest, beside
}

func (r *rig) requireEven(workers int) {
	r.tb.Helper()
	if busiest, beside := r.busiest(workers, r.m.LeaseOf); busiest > 1.5 || beside > 0.25 {
		r.tb.Errorf("at %v a worker has %.2f times the mean, and one has %.2f beside a hot shard", r.now, busiest, beside)
	}
}

func (r *rig) requireStill(d time.Duration) {
	r.tb.Helper()
	clear(r.moves)
	if r.run(d); len(r.moves) > len(r.rates)/1000 {
		r.tb.Errorf("%d shards moved in the %v before %v", len(r.moves), d, r.now)
	}
}

func (r *rig) counts() (counts []int) {
	byLabel := map[string]int{}
	for _, s := range r.holders {
		byLabel[s.label]++
	}
	for _, n := range byLabel {
		counts = append(counts, n)
	}
	slices.Sort(counts)
	return counts
}

// compareTwin checks that the twin has come to the same state, and loads a new one.
func (r *rig) compareTwin() {
	r.tb.Helper()
	snapshot := func(m *state.Machine) (all []byte) {
		for snap, done := m.BeginSnapshot(), false; !done; {
			var chunk []byte
			chunk, done = snap.Next(nil)
			all = append(all, chunk...)
		}
		return all
	}
	own := snapshot(r.m)
	if r.twin != nil && !bytes.Equal(own, snapshot(r.twin)) {
		r.tb.Fatalf("at %v a machine that was loaded from a snapshot has another state", r.now)
	}
	var err error
	if r.twin, err = state.Load(bytes.NewReader(own)); err != nil {
		r.tb.Fatal(err)
	}
}
