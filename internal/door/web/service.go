package web

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"time"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/retention"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// callTimeout is how long a call waits for a leader, beyond any wait that it asked for.
	callTimeout = 10 * time.Second
)

// service passes each call to the door, where it meets the native protocol's requests.
type service struct {
	door    *door.Door
	clock   clock.Clock
	pages   *pageBudget
	inboxes *inboxCache
}

// call counts a large reply until ctx ends, which it does once the reply is written.
func call[T any](ctx context.Context, s service, req *pb.Request, body func(*pb.Response) *T) (*T, error) {
	reply := &heldReply{budget: s.pages, conn: useOf(ctx), indivisible: true}
	resp, err := s.ask(ctx, req, reply)
	if err == nil && reply.isCounted() {
		context.AfterFunc(ctx, reply.release)
	}
	return body(resp), err
}

// ask releases the reply only if it fails.
func (s service) ask(ctx context.Context, req *pb.Request, reply *heldReply) (resp *pb.Response, _ error) {
	wait := req.GetRead().GetWaitMs() | req.GetFeed().GetWaitMs() | req.GetDescribe().GetWaitMs() | req.GetChanges().GetWaitMs()
	ctx, cancel := clock.WithTimeout(ctx, s.clock, callTimeout+min(time.Duration(wait)*time.Millisecond, wire.MaxWait))
	defer cancel()
	req.Stamp = stampOf(ctx)
	coded, err := s.door.CallCoded(ctx, keyOf(ctx), req, reply.keep)
	if err == nil {
		var streams []byte
		if req.GetFeed() != nil && !wantsJSON(ctx) {
			coded, streams = cutStreams(coded)
		}
		resp, err = s.door.Decode(ctx, coded, reply.admitItems)
		restoreStreams(resp.GetFeed(), streams)
	}
	if err != nil {
		reply.release()
	}
	return resp, connectError(err)
}

// requireSession refuses a request that leaves out its session, or half of it. The service would
// take that for a session that has ended, and so confirm a close that closed nothing.
func requireSession(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if r, ok := req.Any().(interface{ GetSession() *pb.Session }); ok && (r.GetSession().GetSecret() == 0 || r.GetSession().GetOpened() == 0) {
			return nil, invalid("the request needs the session that OpenSession returned, with both secret and opened")
		}
		return next(ctx, req)
	}
}

func done(*pb.Response) *pb.Done { return &pb.Done{} }

func (s service) Append(ctx context.Context, req *pb.AppendRequest) (*pb.AppendResponse, error) {
	ctx, cancel := door.WithPatience(ctx, s.clock, callTimeout)
	defer cancel()
	var b door.Batch
	err := readBatch(&b, req.GetSession(), &pb.Batch{ShardId: req.ShardId, Token: req.GetToken(), Seq: req.GetSeq(),
		Events: req.GetEvents(), Subjects: req.GetSubjects(), Cursor: req.GetCursor(), Save: req.GetSave(), Parts: req.GetParts()})
	if err == nil {
		b.Status, err = s.door.Append(ctx, keyOf(ctx), &b)
	}
	if err == nil {
		err = appendError(&b)
	}
	if err != nil {
		return nil, connectError(err)
	}
	return &pb.AppendResponse{Seq: req.GetSeq(), Next: req.GetSeq() + uint64(len(req.GetEvents()))}, nil
}

func (s service) Activity(ctx context.Context, req *pb.ActivityRequest) (*pb.ActivityResponse, error) {
	resp, err := call(ctx, s, &pb.Request{Body: &pb.Request_Activity{Activity: req}}, (*pb.Response).GetActivity)
	if err == nil {
		resp.WaitBoundsMs, resp.WaitCounts = s.door.Waits()
	}
	return resp, err
}

// OpenSession picks the secret for a caller who gives none.
func (s service) OpenSession(ctx context.Context, req *pb.OpenSessionRequest) (*pb.SessionUpdate, error) {
	for req.GetSecret() == 0 {
		var random [8]byte
		_, _ = rand.Read(random[:]) // it never fails
		req.Secret = binary.LittleEndian.Uint64(random[:])
	}
	return call(ctx, s, &pb.Request{Body: &pb.Request_OpenSession{OpenSession: req}}, (*pb.Response).GetUpdate)
}

func (s service) Renew(ctx context.Context, req *pb.RenewRequest) (*pb.SessionUpdate, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_Renew{Renew: req}}, (*pb.Response).GetUpdate)
}

func (s service) CloseSession(ctx context.Context, req *pb.CloseSessionRequest) (*pb.Done, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_CloseSession{CloseSession: req}}, done)
}

func (s service) Acquire(ctx context.Context, req *pb.AcquireRequest) (*pb.SessionUpdate, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_Acquire{Acquire: req}}, (*pb.Response).GetUpdate)
}

func (s service) Release(ctx context.Context, req *pb.ReleaseRequest) (*pb.SessionUpdate, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_Release{Release: req}}, (*pb.Response).GetUpdate)
}

func (s service) JoinPool(ctx context.Context, req *pb.JoinPoolRequest) (*pb.SessionUpdate, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_JoinPool{JoinPool: req}}, (*pb.Response).GetUpdate)
}

func (s service) Changes(ctx context.Context, req *pb.ChangesRequest) (*pb.SessionUpdate, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_Changes{Changes: req}}, (*pb.Response).GetUpdate)
}

func (s service) Settle(ctx context.Context, req *pb.SettleRequest) (*pb.SettleResponse, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_Settle{Settle: req}}, (*pb.Response).GetSettle)
}

func (s service) Read(ctx context.Context, req *pb.ReadRequest) (*pb.ReadResponse, error) {
	resp, err := s.onePage(ctx, &pb.Request{Body: &pb.Request_Read{Read: req}})
	return resp.GetRead(), err
}

func (s service) Feed(ctx context.Context, req *pb.FeedRequest) (*pb.FeedResponse, error) {
	resp, err := s.onePage(ctx, &pb.Request{Body: &pb.Request_Feed{Feed: req}})
	page := resp.GetFeed()
	if gap := page.Gap(); gap != nil && !req.GetSkipTrimmed() {
		return nil, connectError(gap)
	}
	if page != nil {
		page.Missed, page.Skipped = append(page.Missed, page.Skipped...), nil
	}
	return page, err
}

func (s service) Describe(ctx context.Context, req *pb.DescribeRequest) (*pb.ShardInfo, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_Describe{Describe: req}}, (*pb.Response).GetShard)
}

func (s service) ListShards(ctx context.Context, req *pb.ListShardsRequest) (*pb.ListShardsResponse, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_ListShards{ListShards: req}}, (*pb.Response).GetShards)
}

func (s service) ListPools(ctx context.Context, req *pb.ListPoolsRequest) (*pb.ListPoolsResponse, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_ListPools{ListPools: req}}, (*pb.Response).GetPools)
}

func (s service) Status(ctx context.Context, req *pb.StatusRequest) (*pb.ClusterStatus, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_Status{Status: req}}, (*pb.Response).GetStatus)
}

func (s service) Stamp(ctx context.Context, req *pb.StampRequest) (*pb.StampResponse, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_TakeStamp{TakeStamp: req}}, (*pb.Response).GetStamp)
}

func (s service) SetPoolState(ctx context.Context, req *pb.SetPoolStateRequest) (*pb.ListPoolsResponse, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_SetPoolState{SetPoolState: req}}, (*pb.Response).GetPools)
}

func (s service) ResizeGroup(ctx context.Context, req *pb.ResizeGroupRequest) (*pb.Done, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_ResizeGroup{ResizeGroup: req}}, done)
}

func (s service) DeletePool(ctx context.Context, req *pb.DeletePoolRequest) (*pb.Done, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_DeletePool{DeletePool: req}}, done)
}

func (s service) ShrinkPool(ctx context.Context, req *pb.ShrinkPoolRequest) (*pb.Done, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_ShrinkPool{ShrinkPool: req}}, done)
}

func (s service) PutPool(ctx context.Context, req *pb.PoolSpec) (*pb.ListPoolsResponse, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_PutPool{PutPool: req}}, (*pb.Response).GetPools)
}

func (s service) Seek(ctx context.Context, req *pb.SeekRequest) (*pb.Done, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_Seek{Seek: req}}, done)
}

func (s service) Skip(ctx context.Context, req *pb.SkipRequest) (*pb.Done, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_Skip{Skip: req}}, done)
}

func (s service) Revoke(ctx context.Context, req *pb.RevokeRequest) (*pb.Done, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_Revoke{Revoke: req}}, done)
}

func (s service) Trim(ctx context.Context, req *pb.TrimRequest) (*pb.ShardInfo, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_Trim{Trim: req}}, (*pb.Response).GetShard)
}

func (s service) PutRetention(ctx context.Context, req *pb.RetentionRule) (*pb.Done, error) {
	resp, err := call(ctx, s, &pb.Request{Body: &pb.Request_PutRetention{PutRetention: req}}, done)
	if err != nil {
		return nil, err
	}
	warning, _ := retention.Warning(req, func(query *pb.Request) (*pb.Response, error) { // the rule is set, even if this fails
		return call(ctx, s, query, func(r *pb.Response) *pb.Response { return r })
	})
	if info, ok := connect.CallInfoForHandlerContext(ctx); ok && warning != "" {
		info.ResponseHeader().Set(warningHeader, warning)
	}
	return resp, nil
}

func (s service) ListRetention(ctx context.Context, req *pb.ListRetentionRequest) (*pb.ListRetentionResponse, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_ListRetention{ListRetention: req}}, (*pb.Response).GetRetention)
}
