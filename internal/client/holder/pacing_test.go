package holder

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// pacedTrip sends one append through a busy door, and returns how long it waited to be sent.
func (h *harness) pacedTrip(l *Lease, trip, held time.Duration) (waited time.Duration) {
	sent := h.send(l, 1)
	for ; len(sent) == 0; sent = h.copies() {
		h.pass(time.Millisecond)
		waited += time.Millisecond
	}
	renewals := takeAll(h, (*pb.Request).GetRenew)
	h.pass(trip + held)
	h.want("the frame", h.core.Frame(wire.TypeHeld, wire.AppendHeld(nil, held)) == nil)
	h.ack(wire.Stored, sent...)
	for _, renewal := range renewals {
		h.reply(renewal, testHold)
	}
	return waited
}

func pacedHarness(t *testing.T) (*harness, *Lease) {
	h := newHarness(t)
	l := h.acquire("a")
	h.pacedTrip(l, time.Millisecond, 0)
	for range 4 {
		h.pacedTrip(l, 60*time.Millisecond, 0)
	}
	return h, l
}

func TestOnlyALastingQueueOnTheWayToTheDoorSpacesPackets(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		trips []time.Duration
		held  time.Duration
		paced bool
	}{
		"a queue":        {[]time.Duration{ms, 60 * ms, 60 * ms, 60 * ms}, 0, true},
		"distance":       {[]time.Duration{80 * ms, 82 * ms, 81 * ms, 83 * ms}, 0, false},
		"single pauses":  {[]time.Duration{ms, 90 * ms, ms, 90 * ms, ms, 90 * ms}, 0, false},
		"a slow cluster": {[]time.Duration{ms, ms, ms, ms}, 90 * ms, false},
	} {
		h := newHarness(t)
		l := h.acquire("a")
		h.core.Connected() // the harness opened the session in no time
		h.pacedTrip(l, c.trips[0], 0)
		for _, trip := range c.trips {
			h.pacedTrip(l, trip, c.held)
		}
		h.pacedTrip(l, ms, 0)
		h.want("the next append waits", h.pacedTrip(l, ms, 0) > 0 == c.paced, name)
	}
}

func TestAQueueThatIsFullFromTheFirstAppendIsNotTakenForDistance(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	for range 4 {
		h.pacedTrip(l, 60*time.Millisecond, 0)
	}
	h.want("the next append waits", h.pacedTrip(l, time.Millisecond, 0) > 0)
}

func TestAPacedPacketCarriesAllThatHasGathered(t *testing.T) {
	h, l := pacedHarness(t)
	h.want("none goes at once", len(h.send(l, 5)) == 0)
	h.pass(longestSpacing)
	h.want("all go together", len(h.copies()) == 5)
}

func TestALargeBacklogIsNotPaced(t *testing.T) {
	h, l := pacedHarness(t)
	h.want("the append", l.Append(0, nil, [][]byte{make([]byte, largeBacklog)}) == nil)
	h.want("it goes at once", len(h.copies()) == 1)
}

func TestAFlowThatHasGatheredAllOfItsCreditIsNotPaced(t *testing.T) {
	const credit = largeBacklog / 8
	h, l := pacedHarness(t)
	h.want("the frame", h.core.Frame(wire.TypeCredit, wire.Credit{Bytes: credit}.AppendTo(nil)) == nil)
	h.want("the append", l.Append(0, nil, [][]byte{make([]byte, credit)}) == nil)
	h.want("it goes at once", len(h.copies()) == 1)
}

func TestPacingEnds(t *testing.T) {
	for name, trip := range map[string]time.Duration{"the queue has gone": time.Millisecond, "the route is longer for good": 60 * time.Millisecond} {
		h, l := pacedHarness(t)
		for range keptTrips + 45 {
			h.want("no wait is longer than the longest spacing", h.pacedTrip(l, trip, 0) <= longestSpacing, name)
		}
		h.want("no wait", h.pacedTrip(l, trip, 0) == 0, name)
	}
	h, l := pacedHarness(t)
	h.core.Connected()
	h.want("a new door has a way of its own", h.pacedTrip(l, time.Millisecond, 0) == 0)
}

func TestPacingEndsWhenTheDoorNoLongerHasACrowd(t *testing.T) {
	h, l := pacedHarness(t)
	for _, wantPaced := range []bool{true, false, false} {
		sent := h.send(l, 1)
		h.want("whether the append waits", len(sent) == 0 == wantPaced, wantPaced)
		for ; len(sent) == 0; sent = h.copies() {
			h.pass(time.Millisecond)
		}
		h.pass(time.Millisecond)
		h.ack(wire.Stored, sent...)
	}
}

func TestLostDatagramsSpacePacketsThoughNoQueueShows(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	for i, lost := range []bool{false, true, false, true, false, true, true} {
		h.core.window.pacing.lost = lost
		h.want("stray losses hold nothing back", h.pacedTrip(l, time.Millisecond, 0) == 0, i)
	}
	h.want("two in a row do", h.pacedTrip(l, time.Millisecond, 0) > 0)
}

func TestAFlowThatMissedAnothersPacketDoesNotWaitForTheNext(t *testing.T) {
	h := newHarness(t)
	h.twoSets()
	first, second := h.acquire("A"), h.acquire("a")
	h.pacedTrip(second, time.Millisecond, 0)
	for range 3 {
		h.pacedTrip(second, 60*time.Millisecond, deepQueue)
	}
	awaited := h.send(second, 1)
	h.pass(time.Millisecond)
	h.want("the next gathers", len(awaited) == 1 && len(h.send(second, 1)) == 0)
	h.pass(h.core.window.pacing.spacing)
	h.want("the other set's goes alone", len(h.send(first, 1)) == 1)
	h.pass(time.Millisecond)
	h.want("the frame", h.core.Frame(wire.TypeHeld, wire.AppendHeld(nil, 0)) == nil)
	h.ack(wire.Stored, awaited...)
	h.want("it goes with the answer", len(h.copies()) == 1)
}

func TestAShortQueueThatStaysIsNotAddedUp(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	for range keptTrips / 2 {
		waited := h.pacedTrip(l, 2*shortQueue, 0)
		h.want("the wait is short too", waited <= 2*shortQueue, waited)
	}
}

func TestAPacketThatANewBatchSetsOffTakesTheLeasesThatWait(t *testing.T) {
	h, l := pacedHarness(t)
	h.want("the first waits", len(h.send(l, 1)) == 0)
	h.want("the append", h.acquire("b").Append(0, nil, [][]byte{make([]byte, largeBacklog)}) == nil)
	h.want("both go", len(h.copies()) == 2)
}

func TestADoorsWaitForTheClusterMakesAppendsGatherOnlyInAnOverload(t *testing.T) {
	for held, want := range map[time.Duration]int{deepQueue: 1, overloadFrom: 0} {
		h := newHarness(t)
		l := h.acquire("a")
		h.pacedTrip(l, time.Millisecond, 0)
		h.pacedTrip(l, time.Millisecond, held)
		h.send(l, 1)
		h.pass(time.Millisecond)
		h.want("whether the next goes at once", len(h.send(l, 1)) == want, held)
	}
}
