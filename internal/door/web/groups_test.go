package web_test

import (
	"fmt"
	"testing"

	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestAGroupThroughThePublicInterface(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1})
	for _, grpc := range []bool{false, true} {
		c, group := apiDial(t, cluster, cluster.Leader(), "", grpc), fmt.Sprint("g", grpc)
		writer := c.acquire(group + "-dock")
		apiMust(c, c.PutPool, &pb.PoolSpec{Name: group, Shards: 1, Group: &pb.GroupSpec{Prefix: group + "-"}})
		for i, event := range []string{"a", "b"} { // each time, a new consumer takes over
			apiMust(c, c.Append, writer.batch(uint64(i+1), event))
			session := c.open()
			apiMust(c, c.JoinPool, &pb.JoinPoolRequest{Session: session, Counter: 1, Pool: group, Consumer: true})
			share := apiGrant{session, c.change(session, 1, pb.Change_KIND_GRANTED)}
			page := apiMust(c, c.Feed, &pb.FeedRequest{Group: group, Part: share.GetPoolIndex(), Position: share.GetCursor()})
			apiEqual(t, "the page", apiText(page.GetStreams()[0].GetEvents()), event)
			save := share.batch(1)
			save.Save, save.Cursor = 1, page.GetPosition()
			apiMust(c, c.Append, save)
			apiMust(c, c.CloseSession, &pb.CloseSessionRequest{Session: session})
		}
		info := apiMust(c, c.SetPoolState, &pb.SetPoolStateRequest{Name: group, State: pb.PoolState_POOL_STATE_RETIRED}).GetPools()[0]
		apiEqual(t, "the state", info.GetState(), pb.PoolState_POOL_STATE_RETIRED)
	}
}

// The importer may ask what it stored long after a block has taken its stream over.
func TestATokenFromBeforeAnAdoptionIsSettled(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1})
	c := apiDial(t, cluster, cluster.Leader(), "", false)
	importer := c.acquire("p/1")
	apiMust(c, c.Append, importer.batch(1, "a", "b"))
	apiMust(c, c.Release, &pb.ReleaseRequest{Session: importer.session, Counter: 2, Leases: importer.ref()})
	apiMust(c, c.PutPool, &pb.PoolSpec{Name: "p", Shards: 2, Partitions: 1, Adopt: true})
	session := c.open()
	apiMust(c, c.JoinPool, &pb.JoinPoolRequest{Session: session, Counter: 1, Pool: "p", Blocks: true})
	block := apiGrant{session, c.change(session, 1, pb.Change_KIND_GRANTED)}
	for save := range uint64(3) {
		s := apiMust(c, c.Settle, &pb.SettleRequest{Leases: importer.ref()}).GetSettlements()[0]
		apiEqual(t, "the settlement", fmt.Sprint(s.GetEnded(), s.GetEnd()), "true 3")
		apiMust(c, c.AppendMany, &pb.AppendManyRequest{Session: session, Batches: []*pb.Batch{block.save(save+1, "x", "1c")}})
	}
	apiEqual(t, "the stream", apiText(apiMust(c, c.Read, &pb.ReadRequest{Shard: "p/1"}).GetEvents()), "a b c c c")
}
