package holder

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Many rules can hold an append back, and each must see to it that something sends it later.
func TestNoAppendIsLeftWaitingOnceTheDoorIsWell(t *testing.T) {
	for seed := range uint64(300) {
		h, first := withPath(t)
		random, leases := rand.New(rand.NewPCG(seed, 0)), []*Lease{first, h.acquire("b"), h.acquire("c"), h.acquire("d")}
		h.core.doors.SetCrowd(seed%2 == 0)
		answerConnection := func(status wire.Status) {
			if !h.core.connected {
				return
			}
			_ = h.core.Frame(wire.TypeHeld, wire.AppendHeld(nil, 0))
			h.ack(status, h.copies()...)
			for _, r := range takeAll(h.harness, (*pb.Request).GetRenew) {
				h.reply(r, testHold)
			}
			if h.probes > 0 {
				h.probes = 0
				h.probed(true)
			}
		}
		answerPath := func() {
			if sent := h.datagrams(); h.open && len(sent)+h.pathProbes > 0 {
				h.pathProbes = 0
				h.tell(nil, sent...)
			}
		}
		open := func() {
			if asked := h.asked; len(asked) > 0 {
				h.asked, h.onPath = nil, nil
				h.opened(asked[len(asked)-1] && h.core.connected)
			}
		}
		for range 60 {
			switch n := random.IntN(20); {
			case n < 7:
				for range 1 << random.IntN(7) {
					_ = leases[random.IntN(len(leases))].Append(0, nil, [][]byte{make([]byte, 100<<random.IntN(5))})
				}
			case n < 12:
				h.pass(time.Millisecond << random.IntN(10))
			case n < 14:
				answerPath()
			case n == 14:
				answerConnection([]wire.Status{wire.Stored, wire.Stored, wire.Busy}[random.IntN(3)])
			case n == 15:
				h.datagrams()
			case n == 16:
				h.copies()
				h.core.Disconnected()
			case n == 17:
				h.copies()
				h.core.Connected()
			default:
				open()
			}
		}
		if !h.core.connected {
			h.core.Connected()
		}
		for step := 0; slices.ContainsFunc(leases, (*Lease).Pending); step++ {
			h.want("all are stored within 30 s", step < 600, seed)
			open()
			answerPath()
			answerConnection(wire.Stored)
			h.pass(50 * time.Millisecond)
		}
		h.wantNothingLeft()
	}
}
