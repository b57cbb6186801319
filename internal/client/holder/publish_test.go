package holder

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestAPublishCrossesASlowLinkOnceAndRenewalsPassIt(t *testing.T) {
	h := newHarness(t)
	var passed []*pb.RenewRequest
	h.core.UseSideRenewals(func(r *pb.RenewRequest) { passed = append(passed, r) })
	h.core.Call(&pb.Request{Body: &pb.Request_Publish{Publish: make([]byte, 1<<20)}}, 0, func(*pb.Response, error) {})
	copiesWhile := func(door wire.Probed) (copies int) {
		for range 600 {
			h.pass(100 * time.Millisecond)
			h.probedWith(door)
			for _, r := range passed {
				update := &pb.SessionUpdate{HoldMs: uint32(testHold.Milliseconds())}
				h.core.CopyAnswered(7, r.Number, &pb.Response{Body: &pb.Response_Update{Update: update}})
			}
		}
		for _, r := range h.requests {
			copies += min(len(r.GetPublish()), 1)
		}
		return copies
	}
	h.want("one copy while it is arriving", copiesWhile(wire.Probed{HasLeader: true, Receiving: true}) == 1)
	h.want("no suspension", h.count(Suspended) == 0)
	h.want("another once it has arrived, and gone unanswered", copiesWhile(wire.Probed{HasLeader: true}) > 1)
}
