package web_test

import (
	"errors"
	"testing"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/door/web"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestACallForAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1, Secure: true})
	config := cluster.Config()
	for _, grpc := range []bool{false, true} {
		call := func(key, expected string) (string, error) {
			c := apiDial(t, cluster, config.Addrs[0], key, grpc)
			ctx, info := connect.NewClientContext(c.ctx)
			info.RequestHeader().Set(web.ClusterHeader, expected)
			c.ctx = ctx
			_, err := apiTry(c, c.OpenSession, &pb.OpenSessionRequest{LeaseMs: 1000})
			return info.ResponseHeader().Get(web.ClusterHeader), err
		}
		for _, expected := range []string{"", config.Cluster} {
			if id, err := call(config.Key, expected); err != nil || id != config.Cluster {
				t.Fatalf("expecting %q gave %q, %v", expected, id, err)
			}
		}
		for _, key := range []string{config.Key, "the other cluster's key"} {
			_, err := call(key, "another")
			if refusal, ok := errors.AsType[*connect.Error](err); !ok || refusal.Meta().Get("Driftproof-Code") != "WRONG_CLUSTER" {
				t.Fatalf("got %v", err)
			}
		}
	}
}
