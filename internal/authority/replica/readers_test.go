package replica

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestAGrantWakesOnlyItsOwnWatchers(t *testing.T) {
	r := startAlone(t)
	var looks atomic.Int32
	done := make(chan error)
	go func() {
		done <- r.readers.Until(r.ctx, func(m *state.Machine) []query.Topic {
			looks.Add(1)
			if _, born := m.Lookup("mine"); born {
				return nil
			}
			return []query.Topic{{Shard: "mine"}}
		})
	}()
	r.until("it waits", func() bool { return r.readers.Watchers.Topics() == 1 })
	for i := range 10 {
		r.acquire(fmt.Sprint("other-", i))
	}
	r.acquire("mine")
	if err := <-done; err != nil || looks.Load() != 2 || r.readers.Watchers.Topics() != 0 {
		t.Errorf("it looked %d times, and left %d topics: %v", looks.Load(), r.readers.Watchers.Topics(), err)
	}
}

func TestTheEndOfASessionWakesTheWatchersOfItsShards(t *testing.T) {
	r := startAlone(t)
	l := r.acquire("a")
	seen := make(chan *pb.Response)
	go func() {
		seen <- must(r.try(r.root, &pb.Request{Body: &pb.Request_Describe{Describe: &pb.DescribeRequest{
			Shard: "a", KnownToken: l.grant.GetToken(), KnownHeld: true, WaitMs: 30_000}}}))
	}()
	r.until("it waits for the shard and for its session", func() bool { return r.readers.Watchers.Topics() == 2 })
	r.call(&pb.Request{Body: &pb.Request_CloseSession{CloseSession: &pb.CloseSessionRequest{Session: l.session}}})
	if r.readers.Watchers.Topics() == 2 || (<-seen).GetShard().GetHeld() {
		t.Error("the watcher was not told")
	}
}

func TestAQueryEndsWhenItIsWithdrawnOrAskedAgain(t *testing.T) {
	r := startAlone(t)
	r.acquire("a")
	conn := must(r.cfg.Net.Dial(r.ctx, &pb.Member{Id: 1}, transport.Query))
	defer conn.Close()
	out, poll := wire.NewOutbox(conn, wire.MaxFrame), feed(&pb.FeedRequest{WaitMs: 30_000})
	poll.KeyId = r.root.GetId()
	for range 50 {
		out.SendCall(wire.TypeRequest, 1, poll)
	}
	out.SendCall(wire.TypeRequest, 2, &pb.Request{KeyId: poll.KeyId, Body: read("a").Body})
	frames := wire.NewReader(conn)
	wantReply := func(want uint64) {
		t.Helper()
		_, body, err := frames.Next()
		if id, _, _ := wire.SplitID(must(body, err)); id != want {
			t.Fatalf("query %d was answered, and not %d", id, want)
		}
	}
	wantReply(2)
	r.until("one copy is left", func() bool { return r.readers.Feeds() == 1 })
	out.SendBytes(wire.TypeRequest, 1, nil)
	r.until("none is left", func() bool { return r.readers.Feeds() == 0 })
	out.SendCall(wire.TypeRequest, 3, &pb.Request{KeyId: poll.KeyId, Body: read("a").Body})
	wantReply(3)
}

func TestFeedsWorkOnlyInTurnsAndNeverHoldUpAppends(t *testing.T) {
	r := startAlone(t)
	l := r.acquire("a")
	taken, release := make(chan struct{}), make(chan struct{})
	for range query.TurnsAtOnce(r.cfg.Limits.Cores) {
		go r.readers.Call(r.ctx, nil, nil, nil).InTurn(0, func(context.Context) error { //nolint:errcheck // it only holds the turn
			taken <- struct{}{}
			<-release
			return nil
		})
		<-taken
	}
	page := make(chan *pb.Response)
	go func() { page <- must(r.try(r.root, feed(&pb.FeedRequest{}))) }()
	r.until("the feed has come", func() bool { return r.readers.Feeds() == 1 })
	r.append(l, 1, "stored while every turn is taken")
	r.acquire("b") // feeds are woken after the append is answered, but before the next entry is applied
	r.call(&pb.Request{Body: &pb.Request_Read{Read: &pb.ReadRequest{Shard: "a", From: 2}}})
	close(release)
	if got := (<-page).GetFeed().GetStreams(); len(got) != 1 {
		t.Errorf("the feed did not wait for its turn: it has %v", got)
	}
}

func TestAFeedsPageCountsItsNames(t *testing.T) {
	r := startAlone(t)
	const streams, limit = 40, 2000
	for i := range streams {
		r.append(r.acquire(fmt.Sprint(strings.Repeat("n", 250), i)), 1, "x")
	}
	seen := 0
	for page := new(pb.FeedResponse); !page.GetCaughtUp(); seen += len(page.GetStreams()) {
		req := feed(&pb.FeedRequest{Position: page.GetPosition()})
		req.PageBytes = limit
		if page = r.call(req).GetFeed(); proto.Size(page) > limit+500 {
			t.Fatalf("a page has %d bytes", proto.Size(page))
		}
	}
	if seen != streams {
		t.Errorf("the feed had %d streams", seen)
	}
}

func TestMakingAPoolWakesThoseWhoAwaitItsShards(t *testing.T) {
	r := startAlone(t)
	var born atomic.Bool
	go func() {
		_ = r.readers.Until(r.ctx, func(m *state.Machine) []query.Topic {
			if _, exists := m.Lookup("p/3"); exists {
				born.Store(true)
				return nil
			}
			return []query.Topic{{Shard: "p/3"}}
		})
	}()
	r.until("the follower waits", func() bool { return r.readers.Watchers.Topics() == 1 })
	r.call(&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: "p", Shards: 4, Partitions: 1}}})
	r.until("the follower has found the shard", born.Load)
}
