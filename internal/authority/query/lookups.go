package query

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// fewChanges take about as much memory as a query does, and so are told without a turn. While a large pool is dealt, each turn would
// wait for apply to let go of the state, and only a few workers could fetch their grants between two steps.
const fewChanges = 64

// FewChanges waits for a session's next change. The server must have seen the session open. It returns no answer if that would be large.
func (a Call) FewChanges(req *pb.Request) (*pb.Response, error) {
	known := req.GetChanges()
	few := func(m *state.Machine) *pb.Response { // or nil if there are more
		latest := m.Changes(req.GetKeyId(), known, 0).GetUpdate().GetVersion()
		if latest-min(known.GetHave(), latest) > fewChanges {
			return nil
		}
		return m.Changes(req.GetKeyId(), known, fewChanges)
	}
	return a.watch(known.GetWaitMs(), few, func(_ *state.Machine, resp *pb.Response) []Topic {
		if resp == nil || resp.GetUpdate().GetVersion() > known.GetHave() {
			return nil
		}
		return []Topic{{Changed: wire.Secret(known.GetSession().GetSecret())}}
	})
}

// Describe tells of a shard, once it differs from what the caller knows or the wait is over.
func (a Call) Describe(req *pb.Request) (*pb.Response, error) {
	known := req.GetDescribe()
	if known.GetWaitMs() == 0 {
		resp, err := a.LookUp(req)
		if shard := resp.GetShard(); shard != nil {
			resp.NonePushed = !a.pushed.has(wire.ShardID(shard.GetShardId()), a.cfg.Clock.Now())
			if before := wire.Seq(known.GetUnreadBefore()); before > 0 {
				a.server.Peek(func(m *state.Machine) { resp.Seeks = m.Seeks() })
				shard.UnreadBy, err = a.unreadBy(shard, before)
			}
		}
		return resp, err
	}
	return a.watch(known.GetWaitMs(), func(m *state.Machine) *pb.Response { return m.Query(req) }, func(m *state.Machine, resp *pb.Response) []Topic {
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

// SendLarge makes and sends an answer that may be large, under the same bounds as a page.
func (a Call) SendLarge(id uint64, answer func(context.Context) (*pb.Response, error)) error {
	return a.withRoom(0, func(ctx context.Context) error {
		resp, err := answer(ctx)
		if err == nil {
			a.door.SendCall(wire.TypeReply, id, resp)
		}
		return err
	})
}

// List is LookUp for an answer that may name many pools.
func (r *Readers) List(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	resp, err := r.LookUp(req)
	if err != nil {
		return nil, err
	}
	if err := r.addBlockBacklogs(req.GetKeyId(), resp.GetShards().GetShards()); err != nil {
		return nil, err
	}
	dating, cancel := clock.WithTimeout(ctx, r.cfg.Clock, datingWait)
	defer cancel()
	for _, info := range resp.GetPools().GetPools() {
		if info.GetSpec().GetPartitions() > 0 {
			r.date(dating, info.GetSpec().GetName(), false)
		}
	}
	return resp, r.AddLag(ctx, r.server.View, resp.GetPools().GetPools(), reachOf(req.GetKeyId()))
}

// LookUp answers from the state machine alone.
func (r *Readers) LookUp(req *pb.Request) (resp *pb.Response, err error) {
	_, err = r.server.View(func(m *state.Machine) error {
		resp = m.Query(req)
		r.addShareLag(m, append(resp.GetShards().GetShards(), resp.GetShard())...)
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
func (a Call) watch(waitMs uint32, ask func(*state.Machine) *pb.Response, awaits func(*state.Machine, *pb.Response) []Topic) (resp *pb.Response, err error) {
	ctx, cancel := a.pollContext(waitMs)
	defer cancel()
	err = a.Until(ctx, func(m *state.Machine) []Topic {
		if resp = ask(m); resp.GetError() != nil || waitMs == 0 {
			return nil
		}
		return awaits(m, resp)
	})
	return resp, err
}
