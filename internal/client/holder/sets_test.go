package holder

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pace"
)

// fill appends until the lease takes no more, and returns how many it took.
func (h *harness) fill(l *Lease) int {
	for n, event := 0, make([]byte, 8<<10); ; n++ {
		if err := l.Append(0, nil, [][]byte{event}); err != nil {
			h.want("the refusal", errors.Is(err, ErrWindowFull), err)
			return n
		}
	}
}

// answerAll answers copies until none follows, and returns how many.
func (h *harness) answerAll(status wire.Status) (n int) {
	for copies := h.copies(); len(copies) > 0; copies = h.copies() {
		n += len(copies)
		h.ack(status, copies...)
	}
	return n
}

// twoSets puts the shards with capital names in set 0, and the others in set 1.
func (h *harness) twoSets() { h.core.Place(append(make([]byte, 'a'), bytes.Repeat([]byte{1}, 26)...)) }

func (h *harness) credit(set wire.SetID, bytes int) {
	h.want("the frame", h.core.Frame(wire.TypeCredit, wire.Credit{Set: set, Bytes: bytes}.AppendTo(nil)) == nil)
}

// stop answers what is in flight as a door does for a set that has stopped, and returns how many copies that was.
func (h *harness) stop(set wire.SetID) int {
	h.want("the frame", h.core.Frame(wire.TypeCredit, wire.Credit{Set: set, Pause: stoppedPause}.AppendTo(nil)) == nil)
	return h.answerAll(wire.SetStopped)
}

const stoppedPause = 500 * time.Millisecond

func (h *harness) wantNothingLeft() {
	h.Helper()
	for set, f := range h.core.window.flows {
		h.want("nothing is left", f.arena.used == 0 && f.pending == 0 && f.pace.InFlight() == 0, set)
	}
}

const wholeWindow = pace.Buffer / (8 << 10)

func TestAStoppedSetLeavesTheWindowToOtherShards(t *testing.T) {
	h := newHarness(t)
	h.twoSets()
	well := h.acquire("A")
	var stopped []*Lease
	taken := 0
	for name := 'a'; name <= 'z'; name++ {
		l := h.acquire(string(name))
		stopped = append(stopped, l)
		for range 2 {
			taken += h.fill(l)
			h.stop(1)
		}
	}
	h.want("the stopped set's batches are bounded", taken <= wholeWindow+1, taken)

	more := h.fill(well)
	h.want("another set has most of a window", more > wholeWindow/2 && h.answerAll(wire.Stored) == more, more)
	h.want("and its answers wake the writers", h.events[len(h.events)-1].Kind == Writable)

	tries := 0
	for range 12 {
		h.pass(stoppedPause)
		tries = h.stop(1)
	}
	h.want("the stopped set is tried with one batch", tries == 1, tries)
	h.pass(stoppedPause)
	h.want("all are sent when the set is back", h.answerAll(wire.Stored) == taken && !slices.ContainsFunc(stopped, (*Lease).Pending))
	h.wantNothingLeft()
}

func TestALeaseOfAStoppedSetThatIsLostIsSettled(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	h.ack(wire.SetStopped, h.send(l, 2)...)
	h.want("nothing is sent behind the refusal", len(h.send(l, 1)) == 0)
	h.pass(stoppedPause)
	h.answerAll(wire.Fenced)
	h.settle(true, 2)
	h.wantOutcomes(Stored, NotStored, NotStored)
	h.wantNothingLeft()
}

func TestASlowSetIsNotSentItsAppendsAgainBecauseAnotherAnswers(t *testing.T) {
	h := newHarness(t)
	h.twoSets()
	well := h.acquire("A")
	h.send(h.acquire("a"), 3)
	h.pass(forgottenAfter + time.Millisecond)
	h.ack(wire.Stored, h.send(well, 1)...)
	h.pass(sweepEvery)
	h.want("no second copy", len(h.copies()) == 0)
}

func TestCreditBoundsOnlyItsOwnSet(t *testing.T) {
	h := newHarness(t)
	h.twoSets()
	well, slow := h.acquire("A"), h.acquire("a")
	h.credit(1, 20<<10)
	h.roundTrip(slow, time.Second)
	taken := h.fill(slow)
	flight := h.copies()
	h.want("the caller keeps what is beyond twice the credit", taken == 5, taken)
	h.want("the slow set gets its credit, and less than a batch more", len(flight) == 3, len(flight))
	h.credit(0, wire.MaxCredit)
	h.events = nil
	more := h.fill(well)
	h.want("the other gets all", len(h.copies()) == more && more > wholeWindow/2, more)

	h.credit(1, 0)
	h.ack(wire.Stored, flight...)
	h.want("with no credit, one batch at a time", len(h.appends) == 1, len(h.appends))
	h.credit(1, wire.MaxCredit)
	h.ack(wire.Stored, h.copies()...)
	h.want("then the rest, and each once", len(h.copies()) == taken-4)
	h.want("the caller is woken, and has a window again", h.count(Writable) == 1 && h.fill(slow) > wholeWindow/2)
}

func TestANewDoorGetsNoMoreThanTheLastAllowedUntilItAnswers(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	h.credit(0, 20<<10)
	taken := h.fill(l)
	h.copies()
	h.core.Connected()
	flight := h.copies()
	h.want("at first", len(flight) == 3, len(flight))
	h.credit(0, wire.MaxCredit)
	h.ack(wire.Stored, flight...)
	h.want("its first answer lifts the bound", len(h.copies()) == taken-3)
}

func TestAppendsFollowASlotThatLeavesAStoppedSet(t *testing.T) {
	h := newHarness(t)
	h.twoSets()
	l := h.acquire("a")
	h.credit(1, 20<<10)
	taken := h.fill(l)
	h.stop(1)
	h.core.Place(nil)
	h.want("the writer is woken, and has the new set's window", h.count(Writable) == 1 && h.fill(l) > wholeWindow/2)
	h.pass(stoppedPause)
	h.want("all are stored", h.answerAll(wire.Stored) > taken+wholeWindow/2 && !l.Pending())
	h.wantNothingLeft()
}
