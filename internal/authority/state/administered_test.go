package state

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
)

// Every server logs what apply reports. The leader commits these two in the place of an operator's request.
func TestResizesAndChangesOfSetsAreReportedWithTheirKey(t *testing.T) {
	r := lockedRig(t)
	for _, body := range []proto.Message{
		&pb.SplitGroup{Resize: &pb.ResizeGroupRequest{Name: "g"}, Positions: [][]byte{{1}}},
		&pb.SetRequest{Action: pb.SetRequest_ACTION_DRAIN},
	} {
		r.doAs(1, body)
		if got := r.out.Administered; len(got) != 1 || got[0].Request.GetKeyId() != 1 {
			t.Errorf("%T was reported as %v", body, got)
		}
	}
}

func TestANewKeyIsReportedWithItsID(t *testing.T) {
	r := lockedRig(t)
	id := r.doAs(1, numberedKey(2, pb.Role_ROLE_READ, "")).GetKey().GetId()
	if got := r.out.Administered; len(got) != 1 || id == 0 || got[0].NewKey != id {
		t.Errorf("key %d was reported as %v", id, got)
	}
}
