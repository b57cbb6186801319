package holder

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/client/chooser"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// roundTrip has one append answered after d.
func (h *harness) roundTrip(l *Lease, d time.Duration) {
	copies := h.send(l, 1)
	h.pass(d)
	h.ack(wire.Stored, copies...)
}

func TestAppendsGatherWhileAnAnswerIsOverdue(t *testing.T) {
	for _, distance := range []time.Duration{time.Millisecond, 80 * time.Millisecond} {
		h := newHarness(t)
		a, b := h.acquire("a"), h.acquire("b")
		h.core.Connected()
		renewal := take(h, (*pb.Request).GetRenew)
		h.pass(distance)
		h.reply(renewal, testHold)
		trickle := func() (sent []wire.Ack) {
			for _, l := range []*Lease{a, b, a, b} {
				sent = append(sent, h.send(l, 1)...)
				h.pass(distance / 4)
			}
			return sent
		}
		sent := trickle()
		h.want("distance alone holds nothing back", len(sent) == 4, distance, sent)
		h.pass(distance + 20*time.Millisecond)
		h.want("behind an overdue answer, none goes", len(trickle()) == 0, distance)
		h.ack(wire.Stored, sent[0])
		h.want("any answer sends them together", len(h.copies()) == 4, distance)
		h.want("and ends it", len(trickle()) == 4, distance)
	}
}

func (h *harness) pause(pause time.Duration, bytes int) {
	h.want("the frame", h.core.Frame(wire.TypeCredit, wire.Credit{Bytes: bytes, Pause: pause}.AppendTo(nil)) == nil)
}

func TestAPauseHoldsBackAllLeasesAndThenOnePacketCarriesWhatHasGathered(t *testing.T) {
	const pause = 100 * time.Millisecond
	h := newHarness(t)
	a, b := h.acquire("a"), h.acquire("b")
	sent := h.send(a, 1)
	h.pause(pause, 4096)
	h.ack(wire.Stored, sent...)
	h.pass(pause - 1)
	h.want("none goes before its end", len(h.send(a, 3))+len(h.send(b, 2)) == 0)
	h.pass(1)
	sent = h.copies()
	h.want("all go together", len(sent) == 5, sent)
	h.pass(time.Millisecond)
	h.want("the next awaits their answer", len(h.send(a, 1)) == 0)
	h.pause(0, 4096)
	h.ack(wire.Stored, sent[0])
	h.want("which ends the pacing", len(h.copies()) == 1)
}

// tags notes the trip of each copy.
type tags struct {
	*harness
	trips []wire.Trip
}

func (m *tags) SendAppend(item []byte) {
	tag, _, _, _ := wire.ParseTagged(item, new(wire.Append))
	m.trips = append(m.trips, wire.TripOf(tag))
	m.harness.SendAppend(item)
}

func TestAnAppendReportsTheTripOfTheLatestAnswer(t *testing.T) {
	h := &tags{harness: newHarness(t)}
	h.core.host = h
	l := h.acquire("a")
	sent := h.send(l, 1)
	h.pass(100 * time.Millisecond)
	h.credit(0, 4096)
	h.want("the frame", h.core.Frame(wire.TypeHeld, wire.AppendHeld(nil, 75*time.Millisecond)) == nil)
	h.ack(wire.Stored, sent...)
	h.send(l, 1)
	h.want("the trips", slices.Equal(h.trips, []wire.Trip{wire.UnknownTrip, wire.TripFor(25 * time.Millisecond)}), h.trips)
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
	h.pass(time.Millisecond)
	later := h.send(b, 1)
	h.pass(forgottenAfter)
	h.ack(wire.Stored, later...)
	h.pass(sweepEvery)
	h.want("sent again", slices.Equal(h.copies(), lost))
}

func TestAClientThatIsTurnedBackPausesAllItsLeases(t *testing.T) {
	h := newHarness(t)
	a, b := h.acquire("a"), h.acquire("b")
	h.ack(wire.Busy, h.send(a, 1)...)
	h.want("another lease waits too", len(h.send(b, 1)) == 0)
	h.pass(stoppedPause)
	for copies := h.copies(); len(copies) > 0; copies = h.copies() {
		h.ack(wire.Stored, copies...)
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
		h.want("no slower than before is not silent", h.core.doors.Door() == chooser.Well, door)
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

// slowDown has an answer come late, with little credit.
func (h *harness) slowDown(l *Lease) {
	sent := h.send(l, 1)
	h.pass(time.Second)
	h.credit(0, leastFlight)
	h.ack(wire.Stored, sent...)
}

func TestALeaseWithNothingPendingMayAppendWhileAnswersAreSlow(t *testing.T) {
	h := newHarness(t)
	busy, idle := h.acquire("a"), h.acquire("b")
	events := [][]byte{make([]byte, 4*leastFlight)}
	h.slowDown(busy)
	h.want("the first append is taken", busy.Append(0, nil, events) == nil)
	h.want("a backlog is not", errors.Is(busy.Append(0, nil, events), ErrWindowFull))
	h.want("but another lease's first append is", idle.Append(0, nil, events) == nil)
}

// The first appends of other leases can keep a slow flow above its bound for as long as they come.
func TestAWriterIsWokenOnceItsLeaseHasNothingPending(t *testing.T) {
	h := newHarness(t)
	waiter, other := h.acquire("a"), h.acquire("b")
	h.slowDown(waiter)
	small := h.send(waiter, 1)
	events := [][]byte{make([]byte, 4*leastFlight)}
	h.want("another lease's first append is taken", other.Append(0, nil, events) == nil)
	h.want("a backlog is not", errors.Is(waiter.Append(0, nil, events), ErrWindowFull))
	h.pass(time.Second)
	h.ack(wire.Stored, small...)
	h.want("the flow is still slow and full", !h.core.fits(h.core.flowTo(0), 4, false))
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
