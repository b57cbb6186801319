package query

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Changes waits for a session's next change. The server must have seen the session open.
func (a Call) Changes(req *pb.Request) (*pb.Response, error) {
	known := req.GetChanges()
	return a.watch(req, known.GetWaitMs(), func(_ *state.Machine, resp *pb.Response) []Topic {
		if resp.GetUpdate().GetVersion() > known.GetHave() {
			return nil
		}
		return []Topic{{Changed: wire.Secret(known.GetSession().GetSecret())}}
	})
}

// Describe tells of a shard, once it differs from what the caller knows or the wait is over.
func (a Call) Describe(req *pb.Request) (*pb.Response, error) {
	known := req.GetDescribe()
	return a.watch(req, known.GetWaitMs(), func(m *state.Machine, resp *pb.Response) []Topic {
		if resp.GetShard().GetToken() != known.GetKnownToken() || resp.GetShard().GetHeld() != known.GetKnownHeld() {
			return nil
		}
		lease := Topic{Shard: known.GetShard()}
		if id, ok := m.Lookup(lease.Shard); ok {
			lease.Shard = string(m.AppendName(nil, m.LeaseOf(id)))
		}
		if !resp.GetShard().GetHeld() {
			return []Topic{lease}
		}
		return []Topic{lease, {Ended: m.Holder(wire.ShardID(resp.GetShard().GetShardId()))}}
	})
}

// List is LookUp for answers that take long enough to need a turn.
func (a Call) List(req *pb.Request) (resp *pb.Response, err error) {
	err = a.InTurn(0, func(context.Context) (err error) {
		resp, err = a.LookUp(req)
		return err
	})
	return resp, err
}

// LookUp answers from the state machine alone.
func (r *Readers) LookUp(req *pb.Request) (resp *pb.Response, err error) {
	_, err = r.server.View(func(m *state.Machine) error {
		resp = m.Query(req)
		AddLag(m, resp.GetPools().GetPools())
		addShareLag(m, append(resp.GetShards().GetShards(), resp.GetShard())...)
		return nil
	})
	return resp, err
}

// pollContext returns the context of a long poll. It also ends if this server loses its leader,
// since it may then hear of nothing for a long time.
func (a Call) pollContext(waitMs uint32) (context.Context, context.CancelFunc) {
	ctx, cancel := clock.WithTimeout(a.ctx, a.cfg.Clock, min(time.Duration(waitMs)*time.Millisecond, wire.MaxWait))
	stop := context.AfterFunc(a.server.UnderLeader(), cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// watch asks the state machine until its answer is an error, awaits finds nothing in it to wait for, or the wait is over.
func (a Call) watch(req *pb.Request, waitMs uint32, awaits func(*state.Machine, *pb.Response) []Topic) (resp *pb.Response, err error) {
	if waitMs == 0 {
		return a.LookUp(req)
	}
	ctx, cancel := a.pollContext(waitMs)
	defer cancel()
	err = a.Until(ctx, func(m *state.Machine) []Topic {
		if resp = m.Query(req); resp.GetError() != nil {
			return nil
		}
		return awaits(m, resp)
	})
	return resp, err
}
