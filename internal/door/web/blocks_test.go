package web_test

import (
	"fmt"
	"testing"

	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/pb"
)

// save has one part for each word, such as "3a" for the event "a" of shard 3.
func (g apiGrant) save(number uint64, cursor string, parts ...string) *pb.Batch {
	b := g.item(1)
	b.Save, b.Cursor = number, []byte(cursor)
	for _, p := range parts {
		b.Parts = append(b.Parts, &pb.Part{PoolIndex: new(uint32(p[0] - '0')), Events: [][]byte{[]byte(p[1:])}})
	}
	return b
}

func TestABlockThroughThePublicInterface(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1})
	for _, grpc := range []bool{false, true} {
		c, pool := apiDial(t, cluster, cluster.Leader(), "", grpc), fmt.Sprint("p", grpc)
		apiMust(c, c.PutPool, &pb.PoolSpec{Name: pool, Shards: 4, Partitions: 1})
		session := c.open()
		apiMust(c, c.JoinPool, &pb.JoinPoolRequest{Session: session, Counter: 1, Pool: pool, Blocks: true})
		g := apiGrant{session, c.change(session, 1, pb.Change_KIND_GRANTED)}
		apiEqual(t, "the grant", fmt.Sprint(g.GetShard(), " ", g.GetPool(), " ", g.GetBlockShards()), pool+"/block/0 "+pool+" 4")
		send := func(batches ...*pb.Batch) string {
			req := &pb.AppendManyRequest{Session: session, Batches: batches}
			if !grpc {
				return outcomes(apiMust(c, c.AppendMany, req))
			}
			stream, err := c.AppendStream(c.ctx)
			apiEqual(t, "opening", err, nil)
			apiEqual(t, "sending", stream.Send(req), nil)
			defer func() { _ = stream.CloseRequest() }()
			resp, err := stream.Receive()
			apiEqual(t, "receiving", err, nil)
			return outcomes(resp)
		}
		apiEqual(t, "new batches", send(g.save(1, "x", "3a", "1b", "3c"), g.save(2, "y"), g.save(3, "z", "3d")), "3 stored")
		apiEqual(t, "repeats", send(g.save(3, "z", "3d"), g.save(3, "z", "3e"), g.save(3, "z", "2d"), g.save(3, "w", "3d"), g.save(2, "y")),
			"2 stored, 1 CODE_CONFLICT, 2 CODE_CONFLICT, 3 CODE_CONFLICT")
		apiEqual(t, "wrong batches", send(g.save(5, "w", "3e"), g.save(4, "w", "3e", "4e"), g.save(4, "", "3e"), g.save(0, "w", "3e"), g.item(1, "e")),
			"0 stored, 0 CODE_OUT_OF_ORDER, 1 CODE_INVALID, 2 CODE_INVALID, 3 CODE_INVALID, 4 CODE_INVALID")
		apiEqual(t, "the stream", apiText(apiMust(c, c.Read, &pb.ReadRequest{Shard: pool + "/3"}).GetEvents()), "a c d")
		apiMust(c, c.CloseSession, &pb.CloseSessionRequest{Session: session})
		s := apiMust(c, c.Settle, &pb.SettleRequest{Leases: g.ref()}).GetSettlements()[0]
		apiEqual(t, "the settlement", fmt.Sprint(s.GetEnded(), s.GetSaves()), "true 3")
	}
}

func TestARepeatedAppendIsNotComparedWithALaterSave(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1})
	c := apiDial(t, cluster, cluster.Leader(), "", false)
	g := c.acquire("dock")
	first, save := g.batch(1, "a"), g.batch(2)
	first.Cursor, save.Cursor, save.Save = []byte("1"), []byte("2"), 1
	apiMust(c, c.Append, first)
	apiEqual(t, "the next number", apiMust(c, c.Append, save).GetNext(), 2)
	apiMust(c, c.Append, first)
	apiEqual(t, "the cursor", string(apiMust(c, c.Describe, &pb.DescribeRequest{Shard: "dock"}).GetCursor()), "2")
}
