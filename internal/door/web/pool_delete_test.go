package web_test

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestAPIDeletesAPoolAndStillSettlesItsTokens(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1})
	for _, grpc := range []bool{false, true} {
		c, pool := apiDial(t, cluster, cluster.Servers()[0], "", grpc), fmt.Sprint("grpc-", grpc)
		apiMust(c, c.PutPool, &pb.PoolSpec{Name: pool, Shards: 2, StartPaused: true})
		g := c.acquire(pool + "/1")
		apiMust(c, c.Release, &pb.ReleaseRequest{Session: g.session, Counter: 2, Have: g.GetVersion(), Leases: g.ref()})
		apiRefused(c, pb.Code_CODE_REFUSED, c.ShrinkPool, &pb.ShrinkPoolRequest{Name: pool, Shards: 1}) // for want of a stamp

		ctx, call := connect.NewClientContext(t.Context())
		call.RequestHeader().Set("Driftproof-Stamp", fmt.Sprint(apiMust(c, c.Stamp, &pb.StampRequest{}).GetStamp()))
		for range 2 { // a repeat gets the same answer
			if _, err := c.DeletePool(ctx, &pb.DeletePoolRequest{Name: pool}); err != nil {
				t.Fatal(err)
			}
		}
		for _, next := range []string{"takes-id-0", "takes-id-1", ""} {
			settled := apiMust(c, c.Settle, &pb.SettleRequest{Leases: g.ref()}).GetSettlements()[0]
			apiEqual(t, "the settlement", fmt.Sprint(settled.GetEnded(), settled.GetEnd()), "true 0")
			apiRefused(c, pb.Code_CODE_FENCED, c.Append, g.batch(1, "late"))
			if next != "" {
				apiMust(c, c.Append, c.acquire(pool+next).batch(1, "another stream's"))
			}
		}
	}
}
