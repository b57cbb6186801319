package main

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/pb/pbconnect"
)

// A copy that a paused door or the network has held looks to the door like one that is sent now.
func TestLateCopiesOfErasedAppendsReachNoDisk(t *testing.T) {
	v := newVault(t)
	api := pbconnect.NewDriftproofClient(http.DefaultClient, "http://"+v.Addrs()[0])
	session := must(untilAvailable(v, api.OpenSession, &pb.OpenSessionRequest{Secret: 1, LeaseMs: 600_000})).GetSession()
	var shards []string
	for i := range 8 { // enough for both sets to get some
		shards = append(shards, fmt.Sprint("late/", i))
	}
	var appends []*pb.AppendRequest
	for _, grant := range must(untilAvailable(v, api.Acquire, &pb.AcquireRequest{Session: session, Counter: 1, Shards: shards})).GetChanges() {
		appends = append(appends, &pb.AppendRequest{Session: session, ShardId: new(grant.GetShardId()), Token: grant.GetToken(), Seq: 1, Events: [][]byte{v.random}})
		must(untilAvailable(v, api.Append, appends[len(appends)-1]))
	}
	if len(v.search(v.Storage[0].Dir, v.Storage[1].Dir)) == 0 || len(v.search(v.Servers[0].Dir, v.Servers[1].Dir)) == 0 {
		t.Fatal("a set has none of the events")
	}
	for _, shard := range shards {
		v.ok("trim", shard, "--all")
	}
	v.check(v.client.Admin().Erase(v.Context()))

	for _, late := range appends {
		if _, err := untilAvailable(v, api.Append, late); connect.CodeOf(err) != connect.CodeOutOfRange {
			t.Errorf("a repeat of trimmed numbers got %v", err)
		}
	}
	for _, late := range appends {
		late.Token++
		if _, err := untilAvailable(v, api.Append, late); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("a fenced copy got %v", err)
		}
		late.Token, late.Seq, late.Events = late.GetToken()-1, 2, [][]byte{[]byte("new")}
		must(untilAvailable(v, api.Append, late))
	}
	v.wantClean(v.Nodes()...)
}

func untilAvailable[Q, R any](v *vault, call func(context.Context, *Q) (*R, error), req *Q) (resp *R, err error) {
	eventually(v.T, "an answer", func() bool {
		resp, err = call(v.Context(), req)
		return connect.CodeOf(err) != connect.CodeUnavailable
	})
	return resp, err
}
