package main

import (
	"fmt"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/pb/pbconnect"
)

func TestRemovingARuleThatIsStillOnItsWayWithdrawsIt(t *testing.T) {
	s, cluster := newCluster(t, 1)
	s.healthy()
	api := pbconnect.NewDriftproofClient(http.DefaultClient, "http://"+cluster.Addrs()[0])
	late, call := connect.NewClientContext(t.Context())
	call.RequestHeader().Set("Driftproof-Stamp", fmt.Sprint(must(api.Stamp(t.Context(), new(pb.StampRequest))).GetStamp()))
	s.pipe("", "retention", "remove", "ledger").exits(1, "no such rule")
	must(api.PutRetention(late, &pb.RetentionRule{Name: "ledger", MaxBytes: 10}))
	s.equal(s.ok("retention", "list", "--json"), "")
}
