package holder

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

// stalled has the harness's next renewal answered so late that the client is as patient as it can be.
func (h *harness) stalled() {
	h.pass(testLease/3 + longestDelay + time.Second/2)
	for range 2 {
		for _, r := range takeAll(h, (*pb.Request).GetRenew) {
			h.reply(r, testHold)
		}
	}
	h.core.Probed(true)
	h.want("the client is patient, and holds", h.core.delay.is == longestDelay && h.session.Remaining() > testLease/2, h.core.delay.is)
}

func TestAPatientClientLeavesAHungDoorBeforeItsLeaseEnds(t *testing.T) {
	h := newHarness(t)
	h.stalled()
	h.want("not expiring yet", h.core.Expiring() == 0)
	h.pass(h.session.Remaining())
	h.want("silent, and expiring", h.core.Door() == DoorSilent && h.core.Expiring() == testLease, h.core.Door(), h.core.Expiring())

	h.core.Connected()
	h.pass(testLease / 2)
	h.want("the next door gets its time", h.core.Door() == DoorWell)
	h.reply(take(h, (*pb.Request).GetRenew), testHold)
	h.want("it is confirmed", h.core.Expiring() == 0)
}

func TestAPatientClientLeavesALeaderlessDoorBeforeItsLeaseEnds(t *testing.T) {
	h := newHarness(t)
	h.stalled()
	h.passAnswering(h.session.Remaining(), false)
	h.want("cut off", h.core.Door() == DoorCutOff, h.core.Door())
}

func TestASessionThatDatagramsKeepOrThatHasEndedIsNotExpiring(t *testing.T) {
	h := newBypassHarness(t)
	h.answerFor(testLease)
	for range 10 {
		h.answerFor(time.Second)
		h.pass(testLease * 6 / 10)
		h.want("not expiring", h.core.Expiring() == 0)
	}
	h.datagrams = nil
	h.pass(testLease)
	h.want("expiring once they go unanswered", h.core.Expiring() == testLease)
	h.session.Abort(ErrClosed)
	h.want("and not after its end", h.core.Expiring() == 0)
}

func TestAnOutageDoesNotUseUpTheTimeForDatagrams(t *testing.T) {
	h := newBypassHarness(t)
	h.core.Disconnected()
	h.pass(10 * longestBypass)
	h.datagrams = nil
	h.answerFor(testLease / 2)
	h.want("it is held again", h.session.Remaining() > 0)
	h.answerFor(longestBypass + testLease)
	h.want("but only so long", h.session.Remaining() == 0)
}
