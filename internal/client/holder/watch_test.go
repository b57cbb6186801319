package holder

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/client/chooser"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// passAnswering lets time pass while the door answers each probe at once.
func (h *harness) passAnswering(d time.Duration, hasLeader bool) (worst chooser.Door) {
	for end := h.boot.Add(d); h.boot < end; worst = max(worst, h.core.doors.Door()) {
		probes := h.probes
		if h.pass(time.Millisecond); h.probes > probes {
			h.probed(hasLeader)
		}
	}
	return worst
}

func TestADoorThatAnswersInTimeIsNotProbed(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	renewal, _ := h.core.Wake()
	for range 20 {
		copies := h.send(l, 1)
		h.pass(100 * time.Millisecond)
		h.ack(wire.Stored, copies...)
	}
	next, _ := h.core.Wake()
	h.want("no probe, and no timer but the renewal's", h.probes == 0 && next == renewal)
}

func TestADoorThatIsStillReceivingIsNeitherSilentNorStuck(t *testing.T) {
	h := newHarness(t)
	h.send(h.acquire("a"), 1)
	for range 2 * stuckAfter / wire.Beat {
		h.pass(wire.Beat)
		h.probedWith(wire.Probed{HasLeader: true, HoldsAppends: true, Receiving: true})
		h.want("well, and probed only once", h.core.doors.Door() == chooser.Well && h.probes <= 1)
	}
	h.pass(time.Second)
	h.want("silent once that stops", h.core.doors.Door() == chooser.Silent)
}

func TestASilentDoorIsNoticed(t *testing.T) {
	h := newHarness(t)
	copies := h.send(h.acquire("a"), 1)
	h.pass(chooser.OverdueAfter + chooser.ProbeTimeout)
	h.want("silent", h.core.doors.Door() == chooser.Silent && h.probes == 1)
	h.ack(wire.Stored, copies...)
	h.probed(true)
	h.want("well again", h.core.doors.Door() == chooser.Well)
}

func TestASlowDoorIsGivenLonger(t *testing.T) {
	h := newHarness(t)
	h.send(h.acquire("a"), 1)
	h.pass(chooser.OverdueAfter + 180*time.Millisecond)
	h.probed(true)
	h.pass(600 * time.Millisecond)
	h.want("not silent", h.core.doors.Door() == chooser.Well && h.probes == 2)
}

func TestAnElectionIsSatOutAndALongerWaitIsNot(t *testing.T) {
	h := newHarness(t)
	h.send(h.acquire("a"), 1)
	h.want("an election", h.passAnswering(500*time.Millisecond, false) == chooser.Well)
	h.want("a longer wait", h.passAnswering(200*time.Millisecond, false) == chooser.CutOff)
	h.passAnswering(15*time.Second, false)
	h.want("few probes in an outage", h.probes < 25, h.probes)
}

func TestADoorThatClaimsALeaderAndAnswersNothingIsLeft(t *testing.T) {
	h := newHarness(t)
	h.send(h.acquire("a"), 1)
	h.want("at first", h.passAnswering(stuckAfter, true) == chooser.Well)
	h.want("later", h.passAnswering(2*time.Second, true) == chooser.CutOff)
}

func TestADoorHasTimeForItsBacklogWhenAnOutageEnds(t *testing.T) {
	h := newHarness(t)
	h.send(h.acquire("a"), 1)
	h.want("in the outage", h.passAnswering(15*time.Second, false) == chooser.CutOff)
	h.passAnswering(trickle, true)
	h.want("after it", h.passAnswering(stuckAfter-trickle, true) == chooser.Well)
	h.want("still no answer", h.passAnswering(2*time.Second, true) == chooser.CutOff)
}

func TestSlowAnswersAndLateTimersAreNotTakenForSilence(t *testing.T) {
	const delay = 120 * time.Millisecond
	for name, strain := range map[string]func(*harness, *Lease){
		"a slow answer": func(h *harness, l *Lease) {
			copies := h.send(l, 1)
			h.pass(delay)
			h.ack(wire.Stored, copies...)
		},
		"a late timer": func(h *harness, _ *Lease) {
			h.core.set(&timer{fire: func() {}}, h.core.now)
			h.boot = h.boot.Add(delay)
			h.pass(time.Millisecond)
		},
	} {
		for _, later := range []time.Duration{0, 10 * time.Second} {
			h := newHarness(t)
			l := h.acquire("a")
			h.pass(time.Millisecond)
			strain(h, l)
			h.passCalmly(l, later)
			h.send(l, 1)
			h.pass(2 * (chooser.OverdueAfter + chooser.ProbeTimeout))
			h.want(name+": patient only while it is recent", (h.core.doors.Door() == chooser.Well) == (later == 0), later)
			h.pass(time.Second)
			h.want(name+": silent in the end", h.core.doors.Door() == chooser.Silent)
		}
	}
}

// passCalmly lets time pass while appends and renewals are answered at once.
func (h *harness) passCalmly(l *Lease, d time.Duration) {
	for end := h.boot.Add(d); h.boot < end; h.pass(20 * time.Millisecond) {
		h.ack(wire.Stored, h.send(l, 1)...)
		for _, renewal := range takeAll(h, (*pb.Request).GetRenew) {
			h.reply(renewal, testHold)
		}
	}
}

func TestAWaitThroughAnElectionDoesNotDelayTheNextFailover(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	copies := h.send(l, 1)
	h.passAnswering(2*time.Second, false)
	h.ack(wire.Stored, copies...)
	h.send(l, 1)
	h.pass(chooser.OverdueAfter + chooser.ProbeTimeout)
	h.want("silent", h.core.doors.Door() == chooser.Silent)
}

func TestAClientWhoseDoorsAllAnswerNothingLeavesEachLater(t *testing.T) {
	h := newHarness(t)
	h.send(h.acquire("a"), 1)
	var last time.Duration
	for door := range 3 {
		came := h.boot
		for h.passAnswering(100*time.Millisecond, true) != chooser.CutOff {
			h.want("it leaves in the end", h.boot.Sub(came) < 30*time.Second, door)
		}
		stayed := h.boot.Sub(came)
		h.want("it stays longer", stayed > last+2*time.Second, door, stayed, last)
		last = stayed
		h.core.Connected()
	}
}

func TestAPatientClientStillLeavesAMachineThatAcknowledgesNothing(t *testing.T) {
	const delay = 700 * time.Millisecond
	for _, unreachable := range []bool{false, true} {
		h := newHarness(t)
		l := h.acquire("a")
		h.roundTrip(l, delay)
		h.unreachable = unreachable
		h.send(l, 1)
		h.pass(chooser.OverdueAfter + delay)
		h.want("silent only if it is unreachable", (h.core.doors.Door() == chooser.Silent) == unreachable, unreachable)
	}
}

func TestTheSlowerAnswersAreTheLessAClientAddsToTheLoad(t *testing.T) {
	extras := func(delay time.Duration) int {
		h := newHarness(t)
		datagrams := 0
		h.core.UseDatagrams(func(*pb.RenewRequest, int) { datagrams++ })
		l := h.acquire("a")
		h.roundTrip(l, delay)
		h.probes, datagrams = 0, 0
		h.send(l, 1)
		h.pass(6 * time.Second)
		return h.probes + datagrams + len(takeAll(h, (*pb.Request).GetRenew))
	}
	if calm, slow := extras(time.Millisecond), extras(1500*time.Millisecond); 2*slow > calm {
		t.Fatalf("%d probes, renewals and datagrams after quick answers, and %d after slow ones", calm, slow)
	}
}

func TestALoneAppendMovesOnlyTheWatch(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	h.ack(wire.Stored, h.send(l, 1)...)
	idle, renewal := h.core.Wakes()
	copies := h.send(l, 1)
	watch, rest := h.core.Wakes()
	first, _ := h.core.Wake()
	h.want("the watch alone is set", !idle.Set && watch == Due{first, true} && renewal.Set && rest == renewal)
	h.ack(wire.Stored, copies...)
	watch, rest = h.core.Wakes()
	h.want("and stopped", !watch.Set && rest == renewal)
}

func TestALargeAppendThatArrivesInBurstsIsNotGivenUp(t *testing.T) {
	h := newHarness(t)
	h.send(h.acquire("a"), 1)
	for _, gap := range []time.Duration{260, 260, 400, 260, 700} {
		h.pass(gap * time.Millisecond)
		h.want("well", h.core.doors.Door() == chooser.Well, gap)
		h.probedWith(wire.Probed{HasLeader: true, Receiving: true})
	}
}
