package replica

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestTheLeadersStatusListsTheMembersAfterItself(t *testing.T) {
	r := startAlone(t)
	r.acquire("s")
	members := r.status(r.ctx, &pb.StatusRequest{}).GetStatus().GetMembers()
	if len(members) != 2 || members[0].GetRole() != "leader" || members[1].GetMember().GetId() != r.cfg.ID {
		t.Errorf("the leader gave the members %v", members)
	}
}
