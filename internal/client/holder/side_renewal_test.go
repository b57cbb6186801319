package holder

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// answerSideRenewalsFor answers every side renewal for a while, and returns how many. The connection brings only the given answer to probes.
func (h *harness) answerSideRenewalsFor(d time.Duration, probed wire.Probed) (n int) {
	var sideRenewals []*pb.RenewRequest
	h.core.UseSideRenewals(func(r *pb.RenewRequest) { sideRenewals = append(sideRenewals, r) })
	for end := h.boot.Add(d); h.boot < end; h.pass(100 * time.Millisecond) {
		_ = h.core.Frame(wire.TypeProbed, probed.AppendTo(nil))
		for _, r := range sideRenewals {
			h.core.CopyAnswered(7, r.Number, &pb.Response{Body: &pb.Response_Update{Update: &pb.SessionUpdate{Version: h.version, HoldMs: uint32(testHold.Milliseconds())}}})
		}
		n, sideRenewals = n+len(sideRenewals), nil
	}
	return n
}

var stillArriving = wire.Probed{HasLeader: true, HoldsAppends: true, Receiving: true}

func TestARenewalBehindOwnAppendsUsesASideConnection(t *testing.T) {
	h := newHarness(t)
	h.fill(h.acquire("a"))
	sideRenewals := h.answerSideRenewalsFor(2*longestStranding, stillArriving)
	h.want("it was never suspended", h.count(Suspended) == 0)
	h.want("it renewed at about its usual pace", sideRenewals <= int(2*longestStranding/(testLease/5)), sideRenewals)
}

func TestOtherLateRenewalsUseNoSideConnection(t *testing.T) {
	h := newHarness(t)
	h.send(h.acquire("a"), 3)
	h.want("few bytes hold nothing up", h.answerSideRenewalsFor(testLease, stillArriving) == 0)
	for _, hasLeader := range []bool{true, false} {
		h = newHarness(t)
		h.fill(h.acquire("a"))
		h.want("it has reached the door", h.answerSideRenewalsFor(testLease, wire.Probed{HasLeader: hasLeader, HoldsAppends: true}) == 0, hasLeader)
	}
}

func TestSideRenewalsAloneKeepASessionOnlySoLong(t *testing.T) {
	h := newHarness(t)
	h.fill(h.acquire("a"))
	h.answerSideRenewalsFor(longestStranding+testLease, wire.Probed{Receiving: true})
	h.want("it is suspended", h.session.Remaining() == 0, h.session.Remaining())
}

func TestARenewalIsNotLeftBehindTheClientsOwnPages(t *testing.T) {
	h := newBypassHarness(t)
	sideRenewals := 0
	h.core.UseSideRenewals(func(*pb.RenewRequest) { sideRenewals++ })
	h.acquire("a")
	h.core.doors.LateTimer(testLease / 4 / 2)
	for range testHold / wire.Beat {
		h.core.doors.Carrying()
		h.probed(true)
		h.pass(wire.Beat)
	}
	h.want("it is sent in both other ways before the lease's end", len(h.datagrams) >= 10 && sideRenewals >= 2, len(h.datagrams), sideRenewals)
}

func TestARenewalThatIsOnlyALittleLateUsesNoSideConnection(t *testing.T) {
	h := newHarness(t)
	h.fill(h.acquire("a"))
	for h.session.LastRenewal() == 0 {
		h.answerSideRenewalsFor(100*time.Millisecond, stillArriving)
	}
	h.want("none within a seventh of the lease", h.answerSideRenewalsFor(testLease/7, stillArriving) == 0)
}
