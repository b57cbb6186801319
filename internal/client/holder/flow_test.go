package holder

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// roundTrip has one append answered after d.
func (h *harness) roundTrip(l *Lease, d time.Duration) {
	copies := h.send(l, 1)
	h.pass(d)
	h.ack(wire.Stored, copies...)
}

func TestAppendsGatherOnlyWhileAnswersShowAQueue(t *testing.T) {
	for _, distance := range []time.Duration{time.Millisecond, 80 * time.Millisecond} {
		h := newHarness(t)
		a, b := h.acquire("a"), h.acquire("b")
		trickle := func() (sent []wire.Ack) {
			for _, l := range []*Lease{a, b, a, b} {
				sent = append(sent, h.send(l, 1)...)
				h.pass(distance / 4)
			}
			return sent
		}
		h.roundTrip(a, distance)
		h.roundTrip(a, distance)
		sent := trickle()
		h.want("distance alone holds nothing back", len(sent) == 4, distance, sent)
		h.pass(distance)
		h.ack(wire.Stored, sent...)

		h.roundTrip(a, distance+queueingFrom+distance/2)
		sent = trickle()
		h.want("a short queue holds them back for less than a round trip", len(sent) > 1, distance, sent)
		h.pass(distance)
		sent = append(sent, h.copies()...)
		h.pass(distance)
		h.ack(wire.Stored, sent...)

		h.roundTrip(a, distance+deepQueue)
		sent = trickle()
		h.want("behind a queue, one goes", len(sent) == 1, distance, sent)
		h.pass(2 * queueingFrom)
		h.ack(wire.Stored, sent...)
		sent = h.copies()
		h.want("the rest go together", len(sent) == 3, distance, sent)

		h.pass(distance)
		h.ack(wire.Stored, sent...)
		h.want("one quick answer ends it", len(trickle()) == 4, distance)
	}
}

func TestASlowAppendIsNotSentAgainWhileTheDoorHoldsIt(t *testing.T) {
	h := newHarness(t)
	h.send(h.acquire("a"), 3)
	for range 10 {
		h.reply(h.nextRenewal(), testHold)
		_ = h.core.Frame(wire.TypeProbed, wire.Probed{HasLeader: true, HoldsAppends: true}.AppendTo(nil))
	}
	h.want("no second copy", len(h.copies()) == 0)
}

func TestAnAppendThatWasOvertakenIsSentAgain(t *testing.T) {
	h := newHarness(t)
	a, b := h.acquire("a"), h.acquire("b")
	lost := h.send(a, 1)
	h.pass(forgottenAfter + time.Millisecond)
	h.ack(wire.Stored, h.send(b, 1)...)
	h.pass(sweepEvery + firstPause)
	h.want("sent again", slices.Equal(h.copies(), lost))
}

func TestAClientThatIsTurnedBackPausesAllItsLeasesEverLonger(t *testing.T) {
	h := newHarness(t)
	a, b := h.acquire("a"), h.acquire("b")
	h.ack(wire.Busy, h.send(a, 1)...)
	h.want("another lease waits too", len(h.send(b, 1)) == 0)
	tries := 0
	for range 3000 {
		h.pass(time.Millisecond)
		copies := h.copies()
		tries += len(copies)
		h.ack(wire.Busy, copies...)
	}
	h.want("few tries in 3 s", 6 <= tries && tries <= 14, tries)
	h.pass(longestPause)
	for copies := h.copies(); len(copies) > 0; copies = h.copies() {
		h.ack(wire.Stored, copies...)
		h.pass(firstPause)
	}
	h.want("both are stored", !a.Pending() && !b.Pending())
}

func TestAClientBehindALongQueueKeepsItsDoor(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	h.roundTrip(l, time.Millisecond)
	for _, door := range []string{"at its first door", "at the next"} {
		h.roundTrip(l, 1200*time.Millisecond)
		copies := h.send(l, 1)
		h.pass(1500 * time.Millisecond)
		h.want("no slower than before is not silent", h.core.Door() == DoorWell, door)
		h.ack(wire.Stored, copies...)
		for _, renewal := range takeAll(h, (*pb.Request).GetRenew) {
			h.reply(renewal, testHold)
		}
		h.core.Connected()
		h.reply(take(h, (*pb.Request).GetRenew), testHold)
	}
}

func TestASlowCommandIsSentAgainEverLessOften(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	h.ack(wire.Fenced, h.send(l, 1)...)
	h.pass(30 * time.Second)
	copies := len(takeAll(h, (*pb.Request).GetSettle))
	h.want("a few copies in 30 s", 2 <= copies && copies <= 6, copies)
}

// A renewal, a release or a recalled lease's last append waits for as long as the appends before it do.
func TestASlowLinkGetsOnlyWhatItCarriesInAFewSeconds(t *testing.T) {
	for _, batchesPerSecond := range []int{4, 40, 1000} {
		h := newHarness(t)
		l := h.acquire("a")
		var onLink []wire.Ack
		for step := range 30 * batchesPerSecond {
			h.fill(l)
			onLink = append(onLink, h.copies()...)
			h.want("the link never idles", len(onLink) > 0, batchesPerSecond, step)
			h.want("what is in flight takes at most 3 s", len(onLink) <= 3*batchesPerSecond, batchesPerSecond, len(onLink))
			h.pass(time.Second / time.Duration(batchesPerSecond))
			h.ack(wire.Stored, onLink[0])
			onLink = onLink[1:]
			for _, r := range takeAll(h, (*pb.Request).GetRenew) {
				h.reply(r, testHold)
			}
			if batchesPerSecond == 40 && step > 20*batchesPerSecond {
				h.want("and all that is pending twice that", h.session.pending <= 6*batchesPerSecond, h.session.pending)
			}
		}
	}
}

func TestALeaseWithNothingPendingMayAppendWhileAnswersAreSlow(t *testing.T) {
	h := newHarness(t)
	busy, idle := h.acquire("a"), h.acquire("b")
	events := [][]byte{make([]byte, 4*leastFlight)}
	h.want("the first append is taken", busy.Append(0, nil, events) == nil)
	h.core.flowTo(0).flight.slow = true
	h.want("a backlog is not", errors.Is(busy.Append(0, nil, events), ErrWindowFull))
	h.want("but another lease's first append is", idle.Append(0, nil, events) == nil)
}

// The first appends of other leases can keep a slow flow above its bound for as long as they come.
func TestAWriterIsWokenOnceItsLeaseHasNothingPending(t *testing.T) {
	h := newHarness(t)
	waiter, other := h.acquire("a"), h.acquire("b")
	small := h.send(waiter, 1)
	h.core.flowTo(0).flight.slow = true
	events := [][]byte{make([]byte, 4*leastFlight)}
	h.want("another lease's first append is taken", other.Append(0, nil, events) == nil)
	h.want("a backlog is not", errors.Is(waiter.Append(0, nil, events), ErrWindowFull))
	h.pass(flightTime)
	h.ack(wire.Stored, small...)
	h.want("the flow is still slow and full", !h.core.flowTo(0).fits(4, false))
	h.want("the writer is woken", h.count(Writable) == 1)
	h.want("and has room", waiter.Append(0, nil, events) == nil)
}

func TestABusyClientThatMovesLeavesNothingOnThePathToItsOldDoor(t *testing.T) {
	h, l := withPath(t)
	h.ack(wire.Stored, h.send(l, 2*wire.LastWindowSlot)...)
	h.want("it has outgrown the path", len(h.send(l, 2)) == 2)
	h.core.Swapped(nil)
	h.want("both go to the new door at once", len(h.copies()) == 2)
}
