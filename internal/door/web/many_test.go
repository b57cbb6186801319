package web_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/pb"
)

func (g apiGrant) item(seq uint64, events ...string) *pb.Batch {
	a := g.batch(seq, events...)
	return &pb.Batch{ShardId: a.ShardId, Token: a.GetToken(), Seq: seq, Events: a.GetEvents()}
}

func outcomes(resp *pb.AppendManyResponse) string {
	text := fmt.Sprint(resp.GetStored(), " stored")
	for _, f := range resp.GetFailures() {
		text += fmt.Sprint(", ", f.GetIndex(), " ", f.GetError().GetCode())
	}
	return text
}

func TestAppendManyAnswersEachBatchByItself(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1})
	for _, grpc := range []bool{false, true} {
		c := apiDial(t, cluster, cluster.Leader(), "", grpc)
		a, stranger := c.acquire(fmt.Sprint("a", grpc)), c.acquire(fmt.Sprint("other", grpc))
		apiMust(c, c.Acquire, &pb.AcquireRequest{Session: a.session, Counter: 2, Shards: []string{fmt.Sprint("b", grpc)}})
		b := apiGrant{a.session, c.change(a.session, 2, pb.Change_KIND_GRANTED)}
		send := func(batches ...*pb.Batch) string {
			return outcomes(apiMust(c, c.AppendMany, &pb.AppendManyRequest{Session: a.session, Batches: batches}))
		}
		apiEqual(t, "new batches", send(a.item(1, "a", "b"), b.item(1, "x"), a.item(3, "c")), "3 stored")
		apiEqual(t, "mixed batches", send(a.item(3, "c"), b.item(1, "y"), b.item(5, "z"), stranger.item(1, "s"), a.item(4), &pb.Batch{}, a.item(4, "d")),
			"2 stored, 1 CODE_CONFLICT, 2 CODE_OUT_OF_ORDER, 3 CODE_FENCED, 4 CODE_INVALID, 5 CODE_INVALID")
		apiEqual(t, "the stream", apiText(apiMust(c, c.Read, &pb.ReadRequest{Shard: a.GetShard()}).GetEvents()), "a b c d")
		apiRefused(c, pb.Code_CODE_INVALID, c.AppendMany, &pb.AppendManyRequest{Batches: []*pb.Batch{a.item(5, "e")}})
		apiRefused(c, pb.Code_CODE_INVALID, c.AppendMany, &pb.AppendManyRequest{Session: a.session, Batches: slices.Repeat([]*pb.Batch{a.item(5, "e")}, 16385)})
	}
}

func TestAppendStreamKeepsOrderWithoutWaiting(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1})
	c := apiDial(t, cluster, cluster.Leader(), "", true)
	g := c.acquire("dock")
	stream, err := c.AppendStream(c.ctx)
	apiEqual(t, "opening", err, nil)
	var want []string
	for i := range 1000 {
		want = append(want, fmt.Sprint(i))
	}
	go func() {
		for i, event := range want {
			_ = stream.Send(&pb.AppendManyRequest{Session: g.session, Batches: []*pb.Batch{g.item(uint64(i+1), event)}})
		}
		_ = stream.CloseRequest()
	}()
	for range want {
		resp, err := stream.Receive()
		apiEqual(t, "receiving", err, nil)
		apiEqual(t, "a reply", outcomes(resp), "1 stored")
	}
	apiEqual(t, "the stream", apiText(apiMust(c, c.Read, &pb.ReadRequest{Shard: "dock"}).GetEvents()), strings.Join(want, " "))
}

// These streams stay open, and together have sent more than the door holds at once.
func TestAnsweredRequestsOfOpenStreamsHoldNoBudget(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1})
	c := apiDial(t, cluster, cluster.Leader(), "", true)
	g := c.acquire("dock")
	tooLarge := g.item(1, strings.Repeat("x", 6<<20))
	for range 45 {
		stream, err := c.AppendStream(c.ctx)
		apiEqual(t, "opening", err, nil)
		apiEqual(t, "sending", stream.Send(&pb.AppendManyRequest{Session: g.session, Batches: []*pb.Batch{tooLarge}}), nil)
		resp, err := stream.Receive()
		apiEqual(t, "receiving", err, nil)
		apiEqual(t, "a reply", outcomes(resp), "0 stored, 0 CODE_INVALID")
	}
}

func TestAStreamsRequestsDoNotWaitOutEachOther(t *testing.T) {
	t.Parallel()
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1, Gateways: 1})
	c := apiDial(t, cluster, cluster.Gateways()[0], "", true)
	g := c.acquire("dock")
	cluster.Stop(cluster.Servers()[0])
	stream, err := c.AppendStream(c.ctx)
	apiEqual(t, "opening", err, nil)
	const requests = 5
	began := time.Now()
	for seq := range uint64(requests) {
		apiEqual(t, "sending", stream.Send(&pb.AppendManyRequest{Session: g.session, Batches: []*pb.Batch{g.item(seq+1, "x")}}), nil)
	}
	for range requests {
		resp, err := stream.Receive()
		apiEqual(t, "receiving", err, nil)
		apiEqual(t, "a reply", outcomes(resp), "0 stored, 0 CODE_UNAVAILABLE")
	}
	if took := time.Since(began); took > 25*time.Second {
		t.Errorf("the answers took %v", took)
	}
}
