package holder

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/client/chooser"
	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestANewStandbyTakesOverAtOnceFromADoorThatIsCutOff(t *testing.T) {
	h := newHarness(t)
	h.send(h.acquire("a"), 1)
	h.want("cut off", h.passAnswering(2*time.Second, false) == chooser.CutOff)
	for before := h.probes; h.probes == before; { // so that the next probe is as far off as it can be
		h.pass(time.Millisecond)
	}
	h.probed(false)
	h.core.doors.StandbyConnected(func() {}, time.Millisecond)
	for began := h.boot; !h.core.doors.ShouldFailOver(); h.pass(time.Millisecond) {
		if h.boot.Sub(began) > 2*recheckAfter {
			t.Fatal("the client is still at the door that is cut off")
		}
		if h.probing {
			h.probed(false)
		}
		h.core.doors.StandbyProbed(wire.Probed{HasLeader: true})
	}
}

// A status and a vouch need no leader.
func TestADoorWithNoLeaderTakesOverFromOneThatStaysSilent(t *testing.T) {
	h := newHarness(t)
	h.send(h.acquire("a"), 1)
	h.core.doors.StandbyConnected(func() {}, time.Millisecond)
	began := h.boot
	for ; !h.core.doors.ShouldFailOver(); h.pass(10 * time.Millisecond) {
		if h.boot.Sub(began) > 20*time.Second {
			t.Fatal("the client is still at the silent door")
		}
		h.core.doors.StandbyProbed(wire.Probed{})
	}
	h.want("no move during an election", h.boot.Sub(began) >= 10*time.Second)
}
