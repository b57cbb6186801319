package holder

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/client/chooser"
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
	h.want("the next renewal", h.session.LastRenewal() == copied.Number+1, h.session.LastRenewal())
	h.want("no more patience with the silent door", h.core.doors.Delay() == 0, h.core.doors.Delay())
}

func TestTheWaitBeforeACopyIsNotTakenForASlowAnswer(t *testing.T) {
	h, _ := withPath(t)
	h.core.Disconnected()
	h.opened(false)
	h.confirmCopy(h.awaitCopy(), testHold)
	h.want("no more patience with the next door", h.session.Extensions() == 2 && h.core.doors.Delay() <= time.Millisecond, h.core.doors.Delay())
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
	h.core.CopyAnswered(7, r.Number, &pb.Response{Body: &pb.Response_Update{Update: update}})
}

func TestAnAnswerThatWasSlowBehindThePromptDoorBuysThatNoPatience(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	slow := h.send(l, 1)
	h.pass(chooser.OverdueAfter)
	h.probed(true)
	h.pass(chooser.OverdueAfter)
	h.ack(wire.Stored, slow...)
	h.send(l, 1)
	h.pass(outageAfter)
	h.want("the door counts as silent", h.core.doors.Door() == chooser.Silent)
}
