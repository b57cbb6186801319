package door

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestUnknownFieldsAndForgedVersionsNeverReachTheLog(t *testing.T) {
	r := newRig(t)
	r.lead(r.servers[0], 1)
	c := r.greet()
	unknown := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	session, member := &pb.Session{Secret: 1}, &pb.Member{Id: 9}
	session.ProtoReflect().SetUnknown(unknown)
	member.ProtoReflect().SetUnknown(unknown)
	for want, req := range map[string]*pb.Request{
		"no field 999 in Session": {Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Session: session}}},
		"no field 999 in Member":  {Body: &pb.Request_Member{Member: &pb.MemberRequest{Member: member}}},
		"no value 99 of Role":     {Body: &pb.Request_CreateKey{CreateKey: &pb.Key{Role: 99}}},
		"the cluster's own nodes": {Body: &pb.Request_SetVersion{SetVersion: &pb.ClusterVersion{Version: 9}}},
	} {
		c.ask(req)
		if refusal := c.reply().GetError(); !strings.Contains(refusal.GetMessage(), want) {
			t.Errorf("%v was answered with %v", req, refusal)
		}
	}
	if len(r.servers[0].Bundles) > 0 {
		t.Error("the leader was sent an entry")
	}
}
