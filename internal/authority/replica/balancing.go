package replica

import (
	"context"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/authority/balance"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
)

// balancing is a server's measure of the pools' load. Every server keeps one, so that it can describe a pool.
type balancing struct {
	meter   atomic.Pointer[balance.Meter]
	hottest hottest
	// These belong to endSpan.
	planner balance.Planner
	picks   []balance.Pick
}

func (b *balancing) latest() balance.Meter {
	if meter := b.meter.Load(); meter != nil {
		return *meter
	}
	return balance.Meter{}
}

// viewState is a balance.View.
func (r *Replica) viewState(f func(*state.Machine)) {
	_, _ = r.view(func(m *state.Machine) error {
		f(m)
		return nil
	})
}

// endSpan runs once in each balance.Span.
func (r *Replica) endSpan() {
	b := &r.balancing
	b.picks = r.takeSpan(b.picks)
	meter := b.latest().With(r.viewState, b.picks)
	b.meter.Store(&meter)

	s := r.raft.Load()
	if !s.Leading {
		return
	}
	for _, command := range b.planner.Plan(r.viewState, meter) {
		if r.submit(s.Ctx, s, &pb.Request{Body: &pb.Request_Rebalance{Rebalance: command}}) != nil {
			return // the next leader makes its own plan
		}
	}
}

// describePool answers a request for one pool with its workers.
func (a asked) describePool(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	const shownFailing, shardsAtOnce = 100, 2048
	resp, err := a.readers.List(ctx, req)
	name := req.GetListPools().GetName()
	if err != nil || name == "" || resp.GetError() != nil {
		return resp, err
	}
	info := resp.GetPools().GetPools()[0]
	info.Busiest = a.balancing.latest().Busiest(a.viewState, name)
	var failing []string
	for from, more := uint32(0), true; more && len(failing) < min(int(info.GetFailing()), shownFailing); from += shardsAtOnce {
		more = false
		a.viewState(func(m *state.Machine) { failing, more = m.FailingIn(failing, name, from, shardsAtOnce) })
	}
	info.FailingShards = failing[:min(len(failing), shownFailing)]
	return resp, nil
}
