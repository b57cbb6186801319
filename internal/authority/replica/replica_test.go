package replica

import (
	"runtime"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestAFullDiskRefusesOnlyAppends(t *testing.T) {
	r := startAlone(t)
	l := r.acquire("a")
	r.append(l, 1, "a", "b")
	r.low.Store(true)
	r.until("appends are refused", func() bool { return r.append(l, 1, "a", "b") == wire.DiskFull })
	if got := r.append(l, 3, "c"); got != wire.DiskFull {
		t.Fatal(got)
	}
	r.renew(l)
	r.call(trim("a", 2))
	if page := r.call(read("a")).GetRead(); len(page.GetEvents()) != 1 || page.GetEnd() != 3 {
		t.Errorf("read %v", page)
	}
	r.low.Store(false)
	r.until("appends go on", func() bool { return r.append(l, 3, "c") == wire.Stored })
}

func TestTheWallClockEndsNoSession(t *testing.T) {
	r := startAlone(t)
	l := r.acquire("a")
	for range 3 {
		before := r.totals().ServiceTime
		r.wallAhead.Add(int64(2 * wire.MaxLease))
		r.until("ticks have followed", func() bool { return r.totals().ServiceTime > before+wire.TickCap })
	}
	r.renew(l)
}

func TestAKeysPrefixHoldsForEveryQuery(t *testing.T) {
	r := startAlone(t)
	k := r.createKey(key("mine", pb.Role_ROLE_ADMIN, "mine/"))
	r.createKey(key("secret", pb.Role_ROLE_READ, "secret/"))
	r.append(r.acquire("mine/a"), 1, "x")
	other := r.acquire("secret/a")
	r.append(other, 1, strings.Fields(strings.Repeat("secret ", 200))...)
	r.call(trim("secret/a", 100))
	r.call(&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: "secret/p", Shards: 4}}})
	r.call(&pb.Request{Body: &pb.Request_PutRetention{PutRetention: &pb.RetentionRule{Name: "secret/", IsPrefix: true, MaxBytes: 1 << 30}}})

	member := func(a pb.MemberRequest_Action) *pb.Request {
		return &pb.Request{Body: &pb.Request_Member{Member: &pb.MemberRequest{Action: a, Member: &pb.Member{Id: 1}}}}
	}
	for _, req := range []*pb.Request{
		read("secret/a"), read("secret/none"),
		{Body: &pb.Request_Read{Read: &pb.ReadRequest{Shard: "secret/a", From: 1, WaitMs: 1}}},
		{Body: &pb.Request_Read{Read: &pb.ReadRequest{Shard: "secret/a", Stale: true}}},
		feed(&pb.FeedRequest{}), feed(&pb.FeedRequest{Prefix: "mine"}), feed(&pb.FeedRequest{Prefix: "secret/"}),
		{Body: &pb.Request_Describe{Describe: &pb.DescribeRequest{Shard: "secret/a"}}},
		{Body: &pb.Request_Settle{Settle: &pb.SettleRequest{Leases: []*pb.LeaseRef{{ShardId: other.grant.ShardId, Token: other.grant.Token}}}}},
		{Body: &pb.Request_Changes{Changes: &pb.ChangesRequest{Session: other.session}}},
		{Body: &pb.Request_ListShards{ListShards: &pb.ListShardsRequest{Prefix: "secret/"}}},
		{Body: &pb.Request_ListPools{ListPools: &pb.ListPoolsRequest{Name: "secret/p"}}},
		{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{Server: 1}}},
		member(pb.MemberRequest_ACTION_REMOVE), member(pb.MemberRequest_ACTION_VOUCH),
	} {
		if _, err := r.try(k, req); pb.CodeOf(err) != pb.Code_CODE_DENIED || strings.Contains(err.Error(), "secret") {
			t.Errorf("%v: %v", req, err)
		}
	}
	for _, req := range []*pb.Request{
		read("mine/a"), feed(&pb.FeedRequest{Prefix: "mine/"}),
		{Body: &pb.Request_ListShards{ListShards: &pb.ListShardsRequest{}}},
		{Body: &pb.Request_ListPools{ListPools: &pb.ListPoolsRequest{}}},
		{Body: &pb.Request_ListRetention{ListRetention: &pb.ListRetentionRequest{}}},
		{Body: &pb.Request_ListKeys{ListKeys: &pb.ListKeysRequest{}}},
		{Body: &pb.Request_Activity{Activity: &pb.ActivityRequest{}}},
		{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}},
	} {
		if resp, err := r.try(k, req); err != nil || strings.Contains(resp.String(), "secret") {
			t.Errorf("%v: %v, %v", req, resp, err)
		}
	}
}

func TestARevokedKeyGetsNoEventsThatItWasWaitingFor(t *testing.T) {
	r := startAlone(t)
	l, k := r.acquire("a"), r.createKey(key("reader", pb.Role_ROLE_READ, ""))
	const wait = 20_000
	position := r.call(feed(&pb.FeedRequest{FromNow: true})).GetFeed().GetPosition()
	answers := make(chan error)
	for _, req := range []*pb.Request{
		feed(&pb.FeedRequest{Position: position, WaitMs: wait}),
		{Body: &pb.Request_Read{Read: &pb.ReadRequest{Shard: "a", From: 1, WaitMs: wait}}},
	} {
		go func() {
			_, err := r.try(k, req)
			answers <- err
		}()
	}
	r.until("both wait", func() bool {
		return r.readers.Tailers.Streams() > 0 && r.readers.Feeds() > 0
	})
	r.call(&pb.Request{Body: &pb.Request_RevokeKey{RevokeKey: &pb.RevokeKeyRequest{Id: k.GetId()}}})
	r.append(l, 1, "x")
	for range 2 {
		if err := <-answers; pb.CodeOf(err) != pb.Code_CODE_UNAUTHENTICATED {
			t.Errorf("got %v", err)
		}
	}
}

// A server with no majority cannot know which keys were made since its state. A refusal would end a
// worker for good, and so would a welcome as nobody, once the server has caught up.
func TestAServerThatMayBeBehindJudgesNoUnknownKey(t *testing.T) {
	for known, keys := range map[string][]*pb.Key{"root": {rootKey}, "": nil} {
		t.Run(known, func(t *testing.T) {
			r := start(t, 3, keys...)
			r.until("a caller that it knows is let in", func() bool {
				_, err := r.door.Authenticate(r.ctx, known)
				return err == nil
			})
			if k, err := r.door.Authenticate(r.ctx, "newer"); pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
				t.Errorf("got %v, %v", k, err)
			}
		})
	}
}

func TestAServerThatIsStillJoiningHonoursNoKeyByItself(t *testing.T) {
	r := startAmong(t, 3, false, rootKey)
	r.until("it has replayed its log", func() bool {
		_, err := r.view(func(*state.Machine) error { return nil })
		return err == nil
	})
	r.until("it says that it cannot tell", func() bool {
		k, err := r.door.Authenticate(r.ctx, "root")
		if pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
			t.Fatalf("a key that may have been revoked since got %v, %v", k, err)
		}
		return strings.Contains(err.Error(), "cannot confirm with a majority")
	})
}

func TestManyReadsAtOnceDoNotOverflowASlowDoor(t *testing.T) {
	r := startAlone(t)
	r.append(r.acquire("a"), 1, strings.Repeat("x", query.PageBytes))
	r.call(read("a"))
	conn := must(r.cfg.Net.Dial(r.ctx, &pb.Member{Id: 1}, transport.Query))
	defer conn.Close()
	for _, req := range []*pb.Request{read("a"), feed(&pb.FeedRequest{})} {
		const pages = 3 * maxDoorSend / query.PageBytes / 2
		var requests []byte
		req.KeyId = r.root.GetId()
		for id := range uint64(pages) {
			requests = wire.AppendFrame(requests, wire.TypeRequest, wire.AppendMessage(wire.AppendID(nil, id), req))
		}
		must(conn.Write(requests))
		r.until("the replies wait for the door", pagesWaitForADoor)
		frames := wire.NewReader(conn)
		for i := range pages {
			if _, _, err := frames.Next(); err != nil {
				t.Fatalf("%v: after %d replies: %v", req, i, err)
			}
		}
	}
}

// pagesWaitForADoor reports whether some pages wait for a door to take the earlier ones, and none is being made.
func pagesWaitForADoor() bool {
	stacks := make([]byte, 16<<20)
	all := string(stacks[:runtime.Stack(stacks, true)])
	pages := strings.Count(all, "Call.sendPage(")
	return pages > 0 && pages == strings.Count(all, "(*Outbox).WaitBelow(")
}
