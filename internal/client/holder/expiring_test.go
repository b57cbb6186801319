package holder

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/client/chooser"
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
	h.probed(true)
	h.want("the client is patient, and holds", h.core.doors.Delay() == longestDelay && h.session.Remaining() > testLease/2, h.core.doors.Delay())
}

func TestAPatientClientLeavesAHungDoorBeforeItsLeaseEnds(t *testing.T) {
	h := newHarness(t)
	h.stalled()
	h.want("not expiring yet", h.core.doors.Expiring() == 0)
	h.pass(h.session.Remaining())
	h.want("silent, and expiring", h.core.doors.Door() == chooser.Silent && h.core.doors.Expiring() == testLease, h.core.doors.Door(), h.core.doors.Expiring())

	h.core.Connected()
	h.pass(testLease / 2)
	h.want("the next door gets its time", h.core.doors.Door() == chooser.Well)
	h.reply(take(h, (*pb.Request).GetRenew), testHold)
	h.want("it is confirmed", h.core.doors.Expiring() == 0)
}

func TestAPatientClientLeavesALeaderlessDoorBeforeItsLeaseEnds(t *testing.T) {
	h := newHarness(t)
	h.stalled()
	h.passAnswering(h.session.Remaining(), false)
	h.want("cut off", h.core.doors.Door() == chooser.CutOff, h.core.doors.Door())
}

func TestASessionThatDatagramsKeepOrThatHasEndedIsNotExpiring(t *testing.T) {
	h := newBypassHarness(t)
	h.answerFor(testLease)
	for range 10 {
		h.answerFor(7 * time.Second)
		h.pass(h.session.Remaining() - testHold/3 - time.Millisecond) // with no answer
		h.want("not expiring", h.core.doors.Expiring() == 0)
	}
	h.datagrams = nil
	h.pass(testLease)
	h.want("expiring once they go unanswered", h.core.doors.Expiring() == testLease)
	h.session.Abort(ErrClosed)
	h.want("and not after its end", h.core.doors.Expiring() == 0)
}

func TestAnOutageDoesNotUseUpTheTimeForDatagrams(t *testing.T) {
	h := newBypassHarness(t)
	h.core.Disconnected()
	h.pass(10 * longestStranding)
	h.datagrams = nil
	h.answerFor(testLease / 2)
	h.want("it is held again", h.session.Remaining() > 0)
	h.answerFor(longestStranding + testLease)
	h.want("but only so long", h.session.Remaining() == 0)
}
