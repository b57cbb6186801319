package holder

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestAnAckAnswersEveryEarlierBatchOnce(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	copies := h.send(l, 3)
	h.ack(wire.Stored, copies[1])
	h.wantOutcomes(Stored, Stored)
	h.send(l, 2) // these reuse the ids
	h.ack(wire.Stored, copies[0], copies[1], wire.Ack{Tag: 1 << 30}, wire.Ack{})
	h.wantOutcomes(Stored, Stored)
}

func TestPushBackResendsInOrderWithASmallerWindow(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	copies := h.send(l, 8)
	h.pause(time.Millisecond, 4096)
	h.ack(wire.Busy, copies[0])
	h.want("nothing is sent behind a refusal", len(h.send(l, 1)) == 0)
	h.pause(time.Millisecond, 0)
	h.ack(wire.OutOfOrder, copies[1:]...)
	h.want("it pauses", len(h.copies()) == 0)
	h.pass(10 * time.Millisecond)
	resent := h.copies()
	h.want("one is sent again, unchanged", slices.Equal(resent, copies[:1]), resent)
	for ; len(resent) > 0; resent = h.copies() {
		h.ack(wire.Stored, resent...)
	}
	h.wantOutcomes(slices.Repeat([]Outcome{Stored}, 9)...)
}

func TestOutOfOrderEndsALeaseOnlyIfNothingEarlierWasPending(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	copies := h.send(l, 2)
	h.ack(wire.Stored, copies[0])
	var resent []wire.Ack
	for range 3 {
		h.ack(wire.OutOfOrder, copies[1]) // it overtook the first
		h.pass(stoppedPause)
		resent = h.copies()
		h.want("a late or repeated answer only has it sent again", l.Held() && len(resent) == 1, resent)
	}
	h.ack(wire.OutOfOrder, resent...)
	h.want("given up", errors.Is(l.Err(), ErrLost) && take(h, (*pb.Request).GetRelease).GetRelease().Leases[0].Token == 1)
	h.settle(true, 0)
	h.wantOutcomes(Stored, NotStored)
}

func TestCopiesAreResentOnlyWhenThatCanHelp(t *testing.T) {
	h := newHarness(t)
	copies := h.send(h.acquire("a"), 3)
	h.core.Connected()
	h.want("on a new connection", slices.Equal(h.copies(), copies))

	h.pass(15 * time.Second)
	h.want("not in an outage", len(h.copies()) == 0)
	h.core.Connected()
	h.want("not while suspended", len(h.copies()) == 0)
	h.reply(take(h, (*pb.Request).GetRenew), testHold)
	h.want("on resuming", slices.Equal(h.copies(), copies))

	for range 2 {
		h.reply(h.nextRenewal(), testHold)
	}
	h.probed(true)
	h.passAnswering(4*time.Second+sweepEvery, true)
	h.want("when the door holds none, and the service answers other things", slices.Equal(h.copies(), copies))
}

func TestAReleaseNeverOvertakesAppends(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	copies := h.send(l, 2)
	l.Release()
	h.ack(wire.Stored, copies[0])
	h.want("not held, and not yet released", !l.Held() && len(takeAll(h, (*pb.Request).GetRelease)) == 0)
	h.ack(wire.Stored, copies[1])
	h.reply(take(h, (*pb.Request).GetRelease), 0)
	h.want("released", l.Phase() == PhaseReleased)
}

func TestNotStoredIsSaidOnlyOnceTheTokenHasEnded(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	copies := h.send(l, 5)
	h.ack(wire.Fenced, copies...)
	h.want("lost", errors.Is(l.Err(), ErrLost) && !l.Held())
	h.settle(false, 0)
	h.wantOutcomes()
	h.pass(askAgainAfter)
	h.settle(true, 4)
	h.wantOutcomes(Stored, Stored, Stored, NotStored, NotStored)
}

func TestAConflictGivesUpTheToken(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	copies := h.send(l, 4)
	h.ack(wire.Conflict, copies[1])
	h.want("given up", errors.Is(l.Err(), ErrConflict) && take(h, (*pb.Request).GetRelease).GetRelease().Leases[0].Token == 1)
	h.settle(true, 4)
	h.wantOutcomes(Stored, NotStored, Unknown, NotStored)
}

func TestAbortKnowsWhatWasNeverSent(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	h.send(l, 1)
	h.core.Disconnected()
	h.send(l, 1)
	h.core.Abort(ErrClosed)
	h.wantOutcomes(Unknown, NotStored)
}

func TestAppendsDoNotAllocate(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	events := [][]byte{make([]byte, 200)}
	allocations := testing.AllocsPerRun(1000, func() {
		h.appends, h.answers = h.appends[:0], h.answers[:0]
		_ = l.Append(0, nil, events)
		h.ack(wire.Stored, h.appends[0])
	})
	h.want("allocations", allocations == 0, allocations)
}

func BenchmarkAppendAndAck(b *testing.B) {
	h := newHarness(b)
	l := h.acquire("a")
	events := [][]byte{make([]byte, 200)}
	b.ReportAllocs()
	for b.Loop() {
		_ = l.Append(0, nil, events)
		if len(h.appends) == 1000 {
			h.ack(wire.Stored, h.appends...)
			h.appends, h.answers = h.appends[:0], h.answers[:0]
		}
	}
}
