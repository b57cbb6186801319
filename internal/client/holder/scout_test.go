package holder

import (
	"testing"
	"time"
)

func TestADoorIsLateOnlyIfAnotherIsMuchQuicker(t *testing.T) {
	const late, quick = 1500 * time.Millisecond, 50 * time.Millisecond
	h := newBypassHarness(t)
	h.serveLate(2*testLease, late, quick)
	h.want("it is late, which is no overload", h.core.DoorIsLate() && !h.core.Overloaded())
	h.core.Connected()
	h.want("the next door is not", !h.core.DoorIsLate())

	h = newBypassHarness(t)
	h.serveLate(2*testLease, late, quick)
	h.serveLate(testLease, quick, quick)
	h.want("nor is one that has recovered", !h.core.DoorIsLate())

	h = newBypassHarness(t)
	copies := h.serveLate(10*scoutEvery, late, late)
	h.want("nor any when all are slow, which takes few datagrams to find out", !h.core.DoorIsLate() && copies < 20, copies)
}
