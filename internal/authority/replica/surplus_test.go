package replica

import (
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func TestTheLeaderBoundsUnappliedChangesAtVersion5(t *testing.T) {
	r := startAs(t, version.This(), version.V5, 1, true, rootKey).serving("root")
	r.acquire("held")
	var first *pb.AcquireRequest
	try := func(a *pb.AcquireRequest) error {
		_, err := r.door.Call(r.ctx, r.root, &pb.Request{Body: &pb.Request_Acquire{Acquire: a}})
		return err
	}
	for sessions := uint64(1); ; sessions++ {
		open := &pb.OpenSessionRequest{Secret: 1000 + sessions, LeaseMs: uint32(wire.MaxLease.Milliseconds())}
		s := r.call(&pb.Request{Body: &pb.Request_OpenSession{OpenSession: open}}).GetUpdate().GetSession()
		flood := &pb.AcquireRequest{Session: s, Counter: 1, Shards: slices.Repeat([]string{"held"}, wire.MaxShardsPerCall)}
		if err := try(flood); pb.CodeOf(err) == pb.Code_CODE_UNAVAILABLE && strings.Contains(err.Error(), "unapplied") && first != nil {
			break
		} else if err != nil || sessions > 2+1<<20/wire.MaxShardsPerCall {
			t.Fatalf("session %d got %v", sessions, err)
		} else if first == nil {
			first = flood
		}
	}
	if err := try(first); err != nil {
		t.Errorf("a repeat gave %v", err)
	}
	r.acquire("modest")
	if err := try(&pb.AcquireRequest{Session: first.GetSession(), Counter: 2, Have: wire.MaxShardsPerCall, Shards: []string{"free"}}); err != nil {
		t.Errorf("a session that has applied its changes got %v", err)
	}
}
