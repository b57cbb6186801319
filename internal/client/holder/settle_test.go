package holder

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestALeaseThatCannotBeSettledHoldsUpNoLaterOne(t *testing.T) {
	h := newHarness(t)
	stuck, later := h.acquire("a"), h.acquire("b")
	h.ack(wire.Fenced, h.send(stuck, 1)...)
	first := take(h, (*pb.Request).GetSettle)
	h.ack(wire.Fenced, h.send(later, 1)...)
	h.core.Reply(first.id, &pb.Response{Body: &pb.Response_Error{Error: &pb.Error{Code: pb.Code_CODE_UNAVAILABLE}}})
	h.pass(longestRetry)
	second := take(h, (*pb.Request).GetSettle)
	asked := second.GetSettle().GetLeases()
	h.want("the later lease goes first", len(asked) == 2 && asked[0].GetShardId() == uint32(later.ID), asked)
	h.core.Reply(second.id, &pb.Response{Body: &pb.Response_Settle{Settle: &pb.SettleResponse{Settlements: []*pb.Settlement{{Ended: true}, {}}}}})
	h.want("only it is settled", !later.Pending() && stuck.Pending())
}
