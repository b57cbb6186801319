package replica

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	// catchUpTimeout is how long a query waits for this server to catch up before the door tries another.
	catchUpTimeout = 500 * time.Millisecond
	freshBeats     = 2
)

// asked is one query being answered.
type asked struct {
	*Replica
	ctx context.Context // ends when the door withdraws the query, or its connection ends
	// from is the server that asks, or 0 for a gateway.
	from uint64
	key  uint64
	// binding is the request's, for another server that judges the key.
	binding  uint64
	push     *query.Push
	withdraw context.CancelFunc
	// large, once respond has set it, makes an answer that may be large.
	large func(context.Context) (*pb.Response, error)
}

// serveQueries answers a door's queries, each in its own goroutine.
func (r *Replica) serveQueries(conn net.Conn, from uint64) {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	frames, out := wire.NewReader(conn), wire.NewOutbox(conn, maxDoorSend)
	var running sync.Map // of *asked, by the query's id
	for {
		t, body, err := frames.Next()
		if err == nil && t == wire.TypeProbe {
			out.Send(wire.TypeProbed, func(b []byte) []byte { return b })
			frames.Partial = r.lifeShower(out) // a caller that never probes expects only replies
			continue
		} else if err != nil || t != wire.TypeRequest {
			return
		}
		if frames.Partial != nil {
			frames.Partial()
		}
		req := new(pb.Request)
		id, body, err := wire.SplitID(body)
		if err != nil || wire.ParseMessage(body, req) != nil {
			return
		}
		if req.GetRenew() != nil {
			r.relayRenewal(out, id, req)
			continue
		}
		if wire.AllowsMore(req) {
			if a, ok := running.Load(id); ok {
				a.(*asked).push.Allow(req.GetPushBytes())
			}
			continue
		}
		if earlier, ok := running.LoadAndDelete(id); ok {
			earlier.(*asked).withdraw()
		}
		if wire.IsWithdrawal(body) {
			continue
		}
		who, places := caller{out, req.GetCaller()}, wire.Places(len(body)+wire.ItemCost(req))
		if !r.queries.take(who, req, places) {
			out.SendCall(wire.TypeReply, id, pb.Failure(r.unavailable("is full of unanswered reads: add a server, or have fewer readers wait")))
			continue
		}
		a := &asked{Replica: r, from: from, key: req.GetKeyId(), binding: req.GetKeyBinding()}
		a.push = query.NewPush(req.GetPushBytes())
		a.ctx, a.withdraw = context.WithCancel(ctx)
		running.Store(id, a)
		go a.reply(out, id, req, func() {
			running.CompareAndDelete(id, a)
			a.withdraw()
			r.queries.giveBack(who, places)
		})
	}
}

// lifeShower returns what tells a door, at most at every other beat, that its queries are arriving. Its probes may wait behind them.
func (r *Replica) lifeShower(door *wire.Outbox) func() {
	shownIn := r.beats.Load()
	return func() {
		if now := r.beats.Load(); now > shownIn+1 {
			shownIn = now
			door.Send(wire.TypeProbed, func(b []byte) []byte { return b })
		}
	}
}

// reply calls done once the query is over, which may be after it has returned.
func (a asked) reply(door *wire.Outbox, id uint64, req *pb.Request, done func()) {
	var resp *pb.Response
	err := a.settleKey(req)
	if err == nil && (req.GetRead() != nil || req.GetFeed() != nil) {
		err = a.checkVersion()
	}
	a.key = req.GetKeyId()
	if err == nil && req.GetRead().GetStale() {
		err = a.confirmKey(pb.Code_CODE_UNAVAILABLE, true)
	}
	call := a.readers.Call(a.ctx, door, req, a.push)
	switch {
	case err != nil:
	case req.GetRead() != nil:
		err = call.Read(id, req.GetRead())
	case req.GetFeed() != nil:
		err = call.Feed(id, req.GetFeed())
	default:
		resp, err = a.respond(call, req)
		a.logIfCommand(req, err)
	}
	if a.large == nil {
		a.end(door, id, resp, err, done)
		return
	}
	a.lines.do(lineName{caller{door, req.GetCaller()}, req.GetChanges() != nil}, func() { a.end(door, id, nil, call.SendLarge(id, a.large), done) })
}

// end sends a query's last reply, if it has one.
func (a asked) end(door *wire.Outbox, id uint64, resp *pb.Response, err error, done func()) {
	defer done()
	if a.ctx.Err() != nil {
		return // nobody wants this answer, and a refusal could be taken for that of a later copy
	}
	if errors.Is(err, context.Canceled) {
		err = a.unavailable("stopped waiting, because it is shutting down or its leader changed")
	}
	if a.push.Began() {
		err = wire.ErrPushEnded
	}
	if err != nil {
		resp = pb.Failure(err)
	}
	if resp != nil {
		door.SendCall(wire.TypeReply, id, resp)
	}
}

// respond returns no response if it has set a.large.
func (a *asked) respond(call query.Call, req *pb.Request) (*pb.Response, error) {
	switch body := req.GetBody().(type) {
	case *pb.Request_Changes:
		// Changes are numbered and never altered, so any server that has seen the session open may tell them.
		if err := a.waitApplied(a.ctx, body.Changes.GetSession().GetOpened()); err != nil {
			return nil, err
		}
		if resp, err := call.FewChanges(req); resp != nil || err != nil {
			return resp, err
		}
		return a.answerLarge(func(context.Context) (*pb.Response, error) { return a.readers.LookUp(req) })
	case *pb.Request_Screen:
		return a.screen(body.Screen, req.GetScreenFor())
	case *pb.Request_Authenticate:
		return a.authenticate(req)
	case *pb.Request_ConfirmEpoch:
		return a.confirmEpoch(body.ConfirmEpoch)
	case *pb.Request_Digest:
		return a.digest(body.Digest.GetIndex())
	case *pb.Request_MemberStatus:
		if req.GetRefuseDurably() {
			return &pb.Response{}, a.barredDurably()
		}
		status := a.status(a.ctx, body.MemberStatus)
		if !body.MemberStatus.GetDoorsOnly() {
			a.addRetentionNotes(status.GetStatus())
		}
		return status, a.barred()
	case *pb.Request_StatusOf:
		return a.statusOf(body.StatusOf.GetId()), a.barred()
	case *pb.Request_Incarnation:
		return &pb.Response{Body: &pb.Response_Stamp{Stamp: &pb.StampResponse{Stamp: a.vouches.stamp()}}}, nil
	case *pb.Request_Activity:
		if err := a.confirmKey(pb.Code_CODE_UNAVAILABLE, false); err != nil {
			return nil, err
		}
		return a.answerLarge(a.activity)
	case *pb.Request_CheckAdmin:
		return a.checkKey(req.GetCheckAdmin().GetToRead())
	case *pb.Request_Halt:
		if a.from != 0 { // a server has taken a vouch
			return &pb.Response{}, a.giveUpInquiry()
		}
	case *pb.Request_ChangeSets:
		return a.changeSets(req)
	case *pb.Request_ChangeArchive:
		return a.changeArchive(req)
	case *pb.Request_RaiseVersion:
		return &pb.Response{}, a.raiseVersion(req.GetStamp(), body.RaiseVersion.GetVersion())
	case *pb.Request_Member:
		if wire.IsVouch(req) {
			return &pb.Response{}, a.vouch(req.GetStamp(), body.Member.GetVouch())
		}
		return &pb.Response{}, a.changeMembers(req.GetStamp(), body.Member)
	}
	if err := cmp.Or(a.readBarrier(a.ctx), a.checkVersion()); err != nil {
		return nil, err
	}
	switch body := req.GetBody().(type) {
	case *pb.Request_ConfirmPage:
		return &pb.Response{}, call.ConfirmPage(body.ConfirmPage)
	case *pb.Request_Compare:
		return call.Compare(body.Compare)
	case *pb.Request_DescribeArchive:
		return a.getArchive()
	case *pb.Request_GetErasure:
		return a.getErasure()
	case *pb.Request_Settle:
		return call.Settle(body.Settle)
	case *pb.Request_Describe:
		return call.Describe(req)
	case *pb.Request_ListRetention:
		if rule := body.ListRetention.GetTrial(); rule != nil {
			return call.TryRule(rule, a.controller.Try)
		}
	case *pb.Request_ResizeGroup:
		return &pb.Response{}, a.resizeGroup(req)
	case *pb.Request_ListPools:
		if body.ListPools.GetWorkers() {
			return a.answerLarge(func(ctx context.Context) (*pb.Response, error) { return a.describePool(ctx, req) })
		}
	}
	return a.answerLarge(func(ctx context.Context) (*pb.Response, error) { return a.readers.List(ctx, req) })
}

func (a *asked) answerLarge(answer func(context.Context) (*pb.Response, error)) (*pb.Response, error) {
	a.large = answer
	return nil, nil
}

func (a asked) authorize(role pb.Role, name string) error {
	_, err := a.view(func(m *state.Machine) error { return m.Authorize(a.key, role, name) })
	return err
}
