package replica

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/metrics"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
	"github.com/driftproof/driftproof/internal/state"
)

// joinGroup fills in a request for a share of a consumer group. It returns the check of the caller's key, which must
// reach the group, or else the streams.
func (a asked) joinGroup(req *pb.FeedRequest) (group *state.Group, authorize func() error, err error) {
	if req.GetGroup() == "" {
		req.Prefix = resumedPrefix(req)
		authorize = func() error {
			_, err := a.view(func(m *state.Machine) error {
				return m.AuthorizePrefix(a.key, pb.Role_ROLE_READ, prefix.Parse(req.GetPrefix()))
			})
			return err
		}
		return nil, authorize, authorize()
	}
	if req.GetPrefix() != "" || req.GetParts() != 0 || req.GetFromNow() {
		return nil, nil, pb.Errorf(pb.Code_CODE_INVALID, "a consumer group supplies the feed's prefix, parts and from_now: leave them out")
	}
	group = new(state.Group)
	authorize = func() error {
		_, err := a.view(func(m *state.Machine) (err error) {
			*group, err = m.Group(a.key, req.GetGroup())
			return err
		})
		return err
	}
	err = authorize()
	req.Prefix, req.Parts = group.Prefix, group.Shares
	return group, authorize, err
}

// addLag fills in the lag of the consumer groups among some pools. A share that has saved no position is as old as its group.
func addLag(m *state.Machine, pools []*pb.PoolInfo) {
	for _, info := range pools {
		if info.GetSpec().GetGroup() == nil {
			continue
		}
		group, cursors := m.Positions(info.GetSpec().GetName())
		for cursor := range cursors {
			reached := group.Created.Milliseconds()
			if p := new(position); p.read(cursor) == nil {
				reached = p.oldestMilli()
			}
			info.LagMs = max(info.LagMs, uint64(max(m.ServiceTime().Milliseconds()-reached, 0)))
		}
	}
}

// poolsInUse describes the pools that are not retired, and whose names are wanted.
func (r *Replica) poolsInUse(wanted func(m *state.Machine, name string) bool) (pools []*pb.PoolInfo) {
	_, _ = r.viewReplayed(func(m *state.Machine) error {
		pools = slices.DeleteFunc(m.Pools(func(name string) bool { return wanted(m, name) }),
			func(p *pb.PoolInfo) bool { return p.GetState() == pb.PoolState_POOL_STATE_RETIRED })
		addLag(m, pools)
		return nil
	})
	return pools
}

func (r *Replica) reportPools(m metrics.Sink) {
	for _, p := range r.poolsInUse(func(*state.Machine, string) bool { return true }) {
		spec := p.GetSpec()
		gauge := func(name, help string, value float64) { m.Gauge(name, help, value, "pool", spec.GetName()) }
		m.Flag("pool_paused", "1 while the pool or consumer group is paused.", p.GetState() == pb.PoolState_POOL_STATE_PAUSED, "pool", spec.GetName())
		gauge("pool_shards", "The pool's shards, or the consumer group's shares.", float64(spec.GetShards()))
		gauge("pool_shards_unowned", "Those of them that have no holder.", float64(spec.GetShards()-p.GetHeld()))
		gauge("pool_workers", "Workers that have joined.", float64(p.GetWorkers()))
		gauge("pool_workers_on_probation", "Workers that are dealt nothing for now, as their handlers fail or they may be crashing in a loop.", float64(p.GetOnProbation()))
		m.Counter("pool_grants_total", "Grants that the pool has dealt.", p.GetGrants(), "pool", spec.GetName())
		if spec.GetGroup() != nil {
			gauge("consumer_lag_seconds", "The age of the oldest position that a consumer group's shares have saved.", (time.Duration(p.GetLagMs()) * time.Millisecond).Seconds())
		}
	}
}
