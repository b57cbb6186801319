package replica

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/authority/commit"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func TestTheLeaderLogsNothingThatWouldStopTheServers(t *testing.T) {
	r := startAlone(t)
	l := r.acquire("s")
	req := &pb.Request{Body: &pb.Request_TakeStamp{TakeStamp: &pb.StampRequest{}}}
	req.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	if err := r.enqueue(commit.OwnLink, r.raft.Load().Term, wire.CommandsEntry(wire.KindCommands, 0, req)); !errors.Is(err, wire.ErrVersion) {
		t.Errorf("an entry with an unknown field gave %v", err)
	}
	if r.renew(l); r.Err() != nil {
		t.Error(r.Err())
	}
}

// As when a server goes back to the earlier release between the leader's check and the commit.
func TestAServerStopsAtARaiseThatItDoesNotSupport(t *testing.T) {
	r := startAlone(t)
	r.acquire("s")
	_ = r.commitVersion(r.ctx, r.raft.Load(), &pb.ClusterVersion{Version: version.Newest + 1, Release: "v9"}) // it stops before it answers
	<-r.Done()
	if tooNew, ok := errors.AsType[*version.TooNew](r.Err()); !ok || tooNew.Needs != "v9" {
		t.Errorf("the server stopped with %v", r.Err())
	}
}
