package holder

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestAFarClientRenewsSooner(t *testing.T) {
	const trip = 400 * time.Millisecond
	h := newHarness(t)
	renew := func() time.Duration {
		from := h.boot
		r := h.nextRenewal()
		gap := h.boot.Sub(from) + trip
		h.pass(trip)
		h.reply(r, testHold)
		h.want("no second try", len(takeAll(h, (*pb.Request).GetRenew)) == 0)
		return gap
	}
	for range 33 {
		renew()
	}
	for range 40 {
		gap := renew()
		h.want("the gap", gap <= testLease/3-trip/2+time.Millisecond, gap)
	}
}
