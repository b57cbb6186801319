package web_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/pb/pbconnect"
)

func TestGRPCHealthFollowsReadinessAndNeedsNoKey(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1, Gateways: 1, Secure: true})
	c := apiDial(t, cluster, cluster.Gateways()[0], "", true)
	health := grpchealth.NewClient(c.http, c.url, connect.WithGRPC())
	await := func(want grpchealth.Status) {
		for apiMust(c, health.Check, &grpchealth.CheckRequest{Service: pbconnect.DriftproofName}).Status != want {
			time.Sleep(10 * time.Millisecond)
		}
	}
	await(grpchealth.StatusServing)
	_, err := health.Check(c.ctx, &grpchealth.CheckRequest{Service: "other"})
	apiEqual(t, "another service", connect.CodeOf(err), connect.CodeNotFound)
	cluster.Stop(cluster.Leader())
	await(grpchealth.StatusNotServing)
}

func TestGRPCReflectionDescribesTheService(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1, Secure: true})
	c := apiDial(t, cluster, cluster.Leader(), cluster.Config().Key, true)
	stream := grpcreflect.NewClient(c.http, c.url, connect.WithGRPC()).NewStream(c.ctx)
	names, err := stream.ListServices()
	if err != nil || len(names) != 1 || names[0] != pbconnect.DriftproofName {
		t.Fatalf("the services are %v, %v", names, err)
	}
	files, err := stream.FileContainingSymbol(names[0])
	apiEqual(t, "the error", err, nil)
	apiEqual(t, "the file", files[0].GetName(), "driftproof/v1/driftproof.proto")
}
