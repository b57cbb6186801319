package holder

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// answerDetoursFor answers every detour for a while, and returns how many. The connection brings only the given answer to probes.
func (h *harness) answerDetoursFor(d time.Duration, probed wire.Probed) (n int) {
	var detours []*pb.RenewRequest
	h.core.UseDetours(func(r *pb.RenewRequest) { detours = append(detours, r) })
	for end := h.boot.Add(d); h.boot < end; h.pass(100 * time.Millisecond) {
		_ = h.core.Frame(wire.TypeProbed, probed.AppendTo(nil))
		for _, r := range detours {
			h.core.Detoured(7, r.Number, &pb.Response{Body: &pb.Response_Update{Update: &pb.SessionUpdate{Version: h.version, HoldMs: uint32(testHold.Milliseconds())}}})
		}
		n, detours = n+len(detours), nil
	}
	return n
}

var stillArriving = wire.Probed{HasLeader: true, HoldsAppends: true, Receiving: true}

func TestARenewalBehindOwnAppendsTakesADetour(t *testing.T) {
	h := newHarness(t)
	h.fill(h.acquire("a"))
	detours := h.answerDetoursFor(2*longestBypass, stillArriving)
	h.want("it was never suspended", h.count(Suspended) == 0)
	h.want("it renewed at about its usual pace", detours <= int(2*longestBypass/(testLease/5)), detours)
}

func TestOtherLateRenewalsTakeNoDetour(t *testing.T) {
	h := newHarness(t)
	h.send(h.acquire("a"), 3)
	h.want("few bytes hold nothing up", h.answerDetoursFor(testLease, stillArriving) == 0)
	for _, hasLeader := range []bool{true, false} {
		h = newHarness(t)
		h.fill(h.acquire("a"))
		h.want("it has reached the door", h.answerDetoursFor(testLease, wire.Probed{HasLeader: hasLeader, HoldsAppends: true}) == 0, hasLeader)
	}
}

func TestDetoursAloneKeepASessionOnlySoLong(t *testing.T) {
	h := newHarness(t)
	h.fill(h.acquire("a"))
	h.answerDetoursFor(longestBypass+testLease, wire.Probed{Receiving: true})
	h.want("it is suspended", h.session.Remaining() == 0, h.session.Remaining())
}

func TestARenewalIsNotLeftBehindTheClientsOwnPages(t *testing.T) {
	h := newBypassHarness(t)
	detours := 0
	h.core.UseDetours(func(*pb.RenewRequest) { detours++ })
	h.acquire("a")
	h.core.delay.sample(testLease/4, h.boot)
	for range testHold / wire.Beat {
		h.core.Carrying()
		h.core.Probed(true)
		h.pass(wire.Beat)
	}
	h.want("it is sent in both other ways before the lease's end", len(h.datagrams) >= 10 && detours >= 2, len(h.datagrams), detours)
}
