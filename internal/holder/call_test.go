package holder

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestACallIsRetriedUntilItHasOneOutcome(t *testing.T) {
	h := newHarness(t)
	var outcomes []error
	call := h.core.Call(&pb.Request{Body: &pb.Request_Read{Read: &pb.ReadRequest{}}}, time.Second,
		func(_ *pb.Response, err error) { outcomes = append(outcomes, err) })
	h.pass(time.Second)
	h.want("a poll is not overdue while it may wait", h.probes == 0)

	for range 10 {
		h.core.Reply(take(h, (*pb.Request).GetRead).id, pb.Failure(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no leader")))
		h.want("it pauses", len(takeAll(h, (*pb.Request).GetRead)) == 0 && call.Setback() != nil)
		h.pass(longestRetry)
	}
	id := take(h, (*pb.Request).GetRead).id
	h.core.Reply(id, pb.Failure(pb.Errorf(pb.Code_CODE_DENIED, "no")))
	h.core.Reply(id, &pb.Response{})
	h.want("the outcomes", len(outcomes) == 1 && pb.CodeOf(outcomes[0]) == pb.Code_CODE_DENIED, outcomes)
}
