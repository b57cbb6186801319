package door

import (
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestANativeRequestOfTooManyItemsIsRefusedUndecoded(t *testing.T) {
	c := newRig(t).greet()
	c.ask(&pb.Request{Body: &pb.Request_Release{Release: &pb.ReleaseRequest{Leases: slices.Repeat([]*pb.LeaseRef{{}}, 3_000_000)}}})
	if e := c.reply().GetError(); e.GetCode() != pb.Code_CODE_INVALID || !strings.Contains(e.GetMessage(), "too many items") {
		t.Errorf("it gave %v", e)
	}
}
