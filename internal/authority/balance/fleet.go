package balance

import (
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
)

// fleet is pools that share workers, and those workers. Every load in it is a part of the whole, from 0 to 1.
type fleet struct {
	view    View
	pools   []*pool
	workers []*worker
	load    [spans]float64
	picks   float64 // in a span
	// warm says that the meter has dropped the first span after a start or an outage, which shows the backlog and not the load.
	warm bool
	// blocks are the heavy ones. During weigh, it also has those that may become so.
	blocks []*block
}

type pool struct {
	state.PoolSurvey
	spans   [spans]poolSpan
	members []*member // the fit ones
	fleet   *fleet
	// ordinary is the part of all its blocks that are not heavy. It is 0 in a fleet of one pool, where it would decide nothing.
	ordinary float64
	heavy    int
	moves    []*pb.Rebalance_Move
}

type member struct {
	*state.MemberSurvey
	pool   *pool
	worker *worker
	// settled is the part of its ordinary blocks that may not move for now.
	settled float64
}

// worker is a process, which has a session for each of its pools.
type worker struct {
	members []*member
	blocks  []*block
	burden  float64 // the sum of their parts
}

type block struct {
	state.BlockSurvey
	pool   *pool
	holder *member // nil unless a fit member keeps it
	// part is what the plan goes by, or 0 if the block is ordinary.
	part     float64
	measured estimate
}

// surveyFleets returns the fleets that are dealt by load and have several workers.
func surveyFleets(view View, mt Meter) (fleets []*fleet) {
	var surveys []state.PoolSurvey
	view(func(m *state.Machine) { surveys = m.Survey().Pools() })
	pools := map[string]*pool{}
	for _, s := range surveys {
		if s.ByLoad {
			p := &pool{PoolSurvey: s, spans: mt.of(s.Name), fleet: &fleet{view: view}, ordinary: fraction(s.OrdinaryPart)}
			pools[s.Name], p.fleet.pools, fleets = p, []*pool{p}, append(fleets, p.fleet)
		}
	}
	if len(pools) == 0 {
		return nil
	}
	workers := groupByWorker(surveyMembers(view), pools)
	for _, w := range workers {
		for _, m := range w.members[1:] {
			w.members[0].pool.fleet.absorb(m.pool.fleet)
		}
	}
	for _, w := range workers {
		f := w.members[0].pool.fleet
		f.workers = append(f.workers, w)
	}
	return slices.DeleteFunc(fleets, func(f *fleet) bool { return len(f.workers) < 2 })
}

// groupByWorker takes sessions with the same key and label for one worker. A label that is in one pool twice does not name a process.
func groupByWorker(surveys []state.MemberSurvey, pools map[string]*pool) (workers []*worker) {
	members, labelled := make([]member, len(surveys)), map[state.Worker]*worker{}
	for i := range surveys {
		s, m := &surveys[i], &members[i]
		if *m = (member{MemberSurvey: s, pool: pools[s.Pool], worker: labelled[s.Worker]}); m.pool == nil || !s.Fit {
			continue
		}
		if m.worker == nil {
			m.worker = new(worker)
			if workers = append(workers, m.worker); len(pools) > 1 && s.Worker.Label != "" {
				labelled[s.Worker] = m.worker
			}
		}
		m.pool.members, m.worker.members = append(m.pool.members, m), append(m.worker.members, m)
	}
	seenWith := map[*pool]*worker{}
	for _, w := range workers {
		if len(w.members) > 1 && slices.ContainsFunc(w.members, func(m *member) (twice bool) {
			twice, seenWith[m.pool] = seenWith[m.pool] == w, w
			return twice
		}) {
			for _, m := range w.members[1:] {
				m.worker = &worker{members: []*member{m}}
				workers = append(workers, m.worker)
			}
			w.members = w.members[:1]
		}
	}
	return workers
}

func (f *fleet) absorb(other *fleet) {
	if other != f {
		for _, p := range other.pools {
			p.fleet = f
		}
		f.pools, other.pools = append(f.pools, other.pools...), nil
	}
}

// mean is a worker's part if all are even.
func (f *fleet) mean() float64 { return 1 / float64(len(f.workers)) }

func fraction(part uint32) float64 { return float64(part) / state.WholeLoad }
