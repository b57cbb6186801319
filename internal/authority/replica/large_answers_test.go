package replica

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestLargeAnswersAreMadeOnlyWhileTheirDoorHasRoom(t *testing.T) {
	r := startAlone(t)
	acquire := &pb.AcquireRequest{Session: r.acquire("first").session, Counter: 2}
	for i := range wire.MaxShardsPerCall {
		acquire.Shards = append(acquire.Shards, fmt.Sprintf("%0250d", i))
	}
	r.call(&pb.Request{Body: &pb.Request_Acquire{Acquire: acquire}})
	const calls = 100 // of over 1 MiB each
	for _, req := range []*pb.Request{
		{Body: &pb.Request_Changes{Changes: &pb.ChangesRequest{Session: acquire.Session}}},
		{Body: &pb.Request_Changes{Changes: &pb.ChangesRequest{Session: acquire.Session, WaitMs: 1000}}},
		{Body: &pb.Request_ListShards{ListShards: &pb.ListShardsRequest{Limit: wire.MaxShardsPerCall}}},
	} {
		near, far := net.Pipe()
		door := wire.NewOutbox(near, maxDoorSend)
		var asking sync.WaitGroup
		for id := range uint64(calls) {
			asking.Add(1)
			go asked{Replica: r.Replica, ctx: r.ctx}.reply(door, id, &pb.Request{KeyId: r.root.GetId(), Body: req.Body}, asking.Done)
		}
		r.until("the door is behind", func() bool { return door.Queued() >= 16<<20 })
		for before := 0; before != door.Queued(); time.Sleep(200 * time.Millisecond) {
			before = door.Queued()
		}
		if door.Queued() > 80<<20 {
			t.Errorf("%d MiB of answers to %T wait for a door that reads none", door.Queued()>>20, req.Body)
		}
		frames := wire.NewReader(far)
		for range calls {
			if _, answer, err := frames.Next(); len(answer) < 1<<20 {
				t.Fatalf("once it reads, the door gets %q: %v", answer, err)
			}
		}
		asking.Wait()
		door.Close()
	}
}

func TestAFloodOfCallsForLargeAnswersKeepsFewGoroutines(t *testing.T) {
	r := startAlone(t)
	acquire := &pb.AcquireRequest{Session: r.acquire("first").session, Counter: 2}
	for i := range 100 {
		acquire.Shards = append(acquire.Shards, fmt.Sprint(i))
	}
	r.call(&pb.Request{Body: &pb.Request_Acquire{Acquire: acquire}})
	for _, req := range []*pb.Request{
		{Body: &pb.Request_Changes{Changes: &pb.ChangesRequest{Session: acquire.Session}}},
		{Body: &pb.Request_ListShards{ListShards: &pb.ListShardsRequest{}}},
	} {
		near, far := net.Pipe()
		door := wire.NewOutbox(near, maxDoorSend)
		const ballast, calls = 18, 1000
		for i := range ballast { // so that the door has no room
			if door.SendBytes(wire.TypeReply, 0, make([]byte, 1<<20)); i == 0 {
				r.until("the door's writer has taken the first", func() bool { return door.Queued() == 0 })
			}
		}
		var returned, done atomic.Int64
		for id := range uint64(calls) {
			go func() {
				defer returned.Add(1)
				asked{Replica: r.Replica, ctx: r.ctx}.reply(door, id, &pb.Request{KeyId: r.root.GetId(), Body: req.Body}, func() { done.Add(1) })
			}()
		}
		r.until("all but a few goroutines have ended", func() bool { return returned.Load() == calls-answersAtOnce })
		if done.Load() != 0 {
			t.Fatalf("%d calls of %T were answered to a door that has no room", done.Load(), req.Body)
		}
		frames := wire.NewReader(far)
		for range ballast + calls {
			if _, answer, err := frames.Next(); len(answer) < 500 {
				t.Fatalf("once it reads, the door gets %q: %v", answer, err)
			}
		}
		r.until("every call is over", func() bool { return done.Load() == calls && returned.Load() == calls })
		door.Close()
	}
}

func TestAFeedsPrefixIsNoLongerThanAName(t *testing.T) {
	r := startAlone(t)
	r.call(feed(&pb.FeedRequest{Prefix: strings.Repeat("x", wire.MaxNameBytes) + "*"}))
	if _, err := r.try(r.root, feed(&pb.FeedRequest{Prefix: strings.Repeat("x", 100_000)})); pb.CodeOf(err) != pb.Code_CODE_INVALID {
		t.Errorf("a prefix of 100 kB gave %v", err)
	}
}
