package holder

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/client/chooser"
)

func TestARelayedRenewalDoesNotKeepWaitingAppendsAtACutOffDoor(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	renewal := h.nextRenewal()
	h.send(l, 1)
	h.want("cut off", h.passAnswering(time.Second, false) == chooser.CutOff)
	h.reply(renewal, 9*time.Second)
	h.pass(time.Millisecond)
	h.want("still cut off", h.core.doors.Door() == chooser.CutOff)
}
