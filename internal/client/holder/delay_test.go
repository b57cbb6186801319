package holder

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Its confirmation comes after the next renewal was due.
func TestALateDatagramIsNotTakenForAStallOfTheClient(t *testing.T) {
	h := newHarness(t)
	copied := h.awaitCopy()
	h.pass(400 * time.Millisecond)
	h.confirmCopy(copied, 200*time.Millisecond)
	h.pass(0)
	h.want("the next renewal", h.session.LastRenewal() == 2, h.session.LastRenewal())
	h.want("no more patience with the silent door", h.core.delay.is == 0, h.core.delay.is)
}

func TestTheWaitBeforeACopyIsNotTakenForASlowAnswer(t *testing.T) {
	h, _ := withPath(t)
	h.core.Disconnected()
	h.core.PathOpened(false)
	h.confirmCopy(h.awaitCopy(), testHold)
	h.want("no more patience with the next door", len(h.renewals) == 1 && h.session.Extensions() == 2 && h.core.delay.is <= time.Millisecond, h.core.delay.is)
}

func TestAPromptCopyShowsThatOtherDoorsAreNotOverloaded(t *testing.T) {
	h, _ := overloadedCrowd(t)
	var copied *pb.RenewRequest
	h.core.UseDatagrams(func(r *pb.RenewRequest, _ int) { copied = r })
	for copied == nil {
		h.passAnswering(time.Millisecond, func() {})
	}
	h.want("a door that is only slow", h.core.Door() == DoorWell && h.core.SharesAnOverload())
	h.confirmCopy(copied, testHold)
	h.want("the client may dial", !h.core.SharesAnOverload())
}

func (h *harness) awaitCopy() (copied *pb.RenewRequest) {
	h.core.UseDatagrams(func(r *pb.RenewRequest, _ int) { copied = r })
	for copied == nil {
		h.pass(time.Millisecond)
	}
	return copied
}

func (h *harness) confirmCopy(r *pb.RenewRequest, hold time.Duration) {
	update := &pb.SessionUpdate{Version: h.version, HoldMs: uint32(hold.Milliseconds())}
	h.core.Datagram(7, r.Number, &pb.Response{Body: &pb.Response_Update{Update: update}})
}

func TestAnAnswerThatWasSlowBehindThePromptDoorBuysThatNoPatience(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	slow := h.send(l, 1)
	h.pass(overdueAfter)
	h.core.Probed(true)
	h.pass(overdueAfter)
	h.ack(wire.Stored, slow...)
	h.send(l, 1)
	h.pass(outageAfter)
	h.want("the door counts as silent", h.core.Door() == DoorSilent)
}
