package holder

import (
	"math"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// overloadedCrowd returns a client in a crowd whose last append took a second.
func overloadedCrowd(t *testing.T) (*pathHarness, *Lease) {
	h, l := withPath(t)
	h.core.doors.SetCrowd(true)
	sent := h.sendOnPath(l)
	h.passAnswering(time.Second, func() { h.tell(sent) })
	h.tell(nil, sent...)
	h.pathProbes, h.asked = 0, nil
	return h, l
}

func (h *pathHarness) sendOnPath(l *Lease) []wire.Ack {
	h.send(l, 1)
	return h.datagrams()
}

func TestASlowPathIsNeitherProbedNorLeftForBeingAsSlowAgain(t *testing.T) {
	h, l := overloadedCrowd(t)
	h.sendOnPath(l)
	h.passAnswering(3*time.Second, func() {})
	h.want("one probe, and no other path", h.pathProbes == 1 && len(h.asked) == 0 && h.closes == 0, h.pathProbes, h.asked)
}

func TestAFullDoorsLossesDoNotSendACrowdToItsConnections(t *testing.T) {
	h, l := overloadedCrowd(t)
	h.sendOnPath(l)
	for range 5 {
		h.tell(nil)
		h.pass(2 * overtakenFor)
		h.want("it goes on the path again", len(h.datagrams()) == 1 && len(h.copies()) == 0)
	}
}

func TestACrowdLeavesADeadDoorWithItsNextAppends(t *testing.T) {
	h, l := withPath(t)
	h.core.doors.SetCrowd(true)
	h.core.Disconnected()
	h.pass(time.Second)
	h.want("an idle client waits", len(h.asked) == 0, h.asked)
	h.sendOnPath(l)
	h.pass(0)
	h.want("a busy one does not", len(h.asked) == 1, h.asked)
}

func TestACrowdRenewsNoMoreOftenWhenAnswersStop(t *testing.T) {
	h, _ := withPath(t)
	h.core.doors.SetCrowd(true)
	h.reply(h.nextRenewal(), testHold)
	h.pass(testLease)
	renewals := len(takeAll(h.harness, (*pb.Request).GetRenew))
	h.want("three or four in a lease time", renewals == 3 || renewals == 4, renewals)
	h.want("and it does not dial early", h.core.doors.Expiring() == 0)
}

func TestABacklogIsNotBegunOnThePath(t *testing.T) {
	h, l := overloadedCrowd(t)
	first := h.sendOnPath(l)
	h.pass(30 * time.Millisecond)
	const backlog = pathWindow / 32
	h.want("it gathers", len(h.send(l, backlog))+len(h.datagrams()) == 0)
	h.tell(nil, first...)
	h.want("each goes once", len(h.copies()) == backlog && len(h.datagrams()) == 0)
}

// The reply to a call does not say which appends the door holds.
func TestAnAnsweredRenewalDoesNotPutOffTheProbeForALostAppend(t *testing.T) {
	probedAfter := func(answered bool) (waited time.Duration) {
		h, l := overloadedCrowd(t)
		renewal := h.nextRenewal()
		h.want("a renewal on the path", renewal.onPath)
		h.sendOnPath(l)
		for h.pathProbes = 0; h.pathProbes == 0 && waited < testLease; waited += time.Millisecond {
			if h.pass(time.Millisecond); answered && waited == 900*time.Millisecond {
				h.reply(renewal, testHold)
			}
		}
		return waited
	}
	if with, without := probedAfter(true), probedAfter(false); with > without {
		t.Errorf("the probe goes after %v, and after %v if no renewal is answered", with, without)
	}
}

// answerAfter has a crowded door answer an append at once, which the way there and back has held up for so long.
func (h *pathHarness) answerAfter(l *Lease, trip, pause time.Duration) {
	sent := h.sendOnPath(l)
	h.want("a datagram", len(sent) == 1)
	h.passAnswering(trip, func() { h.tell(sent) })
	h.pause(pause, 4096)
	h.want("the frame", h.core.Frame(wire.TypeHeld, wire.AppendHeld(nil, time.Microsecond)) == nil)
	h.tell(nil, sent...)
}

func TestACrowdsLostDatagramWaitsEverLongerToGoAgain(t *testing.T) {
	h, l := overloadedCrowd(t)
	h.answerAfter(l, time.Second, 0)
	h.sendOnPath(l)
	for _, pause := range []time.Duration{40, 80, 160, 320, 500} {
		h.pass(2 * overtakenFor)
		h.tell(nil)
		waited := time.Duration(0)
		for ; len(h.datagrams()) == 0 && waited < 1000; waited++ {
			h.pass(time.Millisecond)
		}
		h.want("the wait in milliseconds", pause <= waited && waited <= pause+overtakenFor/time.Millisecond, pause, waited)
	}
}

// Workers that fill their own link lose about three packets in ten there, while their door has room and so gives them credit.
func TestACrowdTriesMoreRenewalsOnAFullLinkButNotAtAFullDoor(t *testing.T) {
	const loss, fleet = 0.3, 100_000
	packets := renewalsInALease(t, 0)
	if fleet*math.Pow(loss, float64(packets)) > 1 {
		t.Errorf("with %d packets in a lease time, some workers of a fleet lose them all", packets)
	}
	if packets = renewalsInALease(t, time.Millisecond); packets > 6 {
		t.Errorf("a door that gives pauses gets %d packets in a lease time", packets)
	}
}

// The pause for a client's own link needs several slow trips, from a door that says how long it held each answer.
func TestACrowdTriesEnoughRenewalsAfterOneSlowAnswer(t *testing.T) {
	const loss, fleet = 0.3, 100_000
	h, _ := overloadedCrowd(t)
	if packets := h.renewalsAfterALateOne(); fleet*math.Pow(loss, float64(packets)) > 1 {
		t.Errorf("with %d packets in a lease time, some workers of a fleet lose them all", packets)
	}
}

// renewalsInALease counts the packets of a client whose way to its door has become slow, and then lets nothing through.
func renewalsInALease(t *testing.T, doorsPause time.Duration) int {
	h, l := withPath(t)
	h.core.doors.SetCrowd(true)
	h.answerAfter(l, time.Millisecond, 0)
	for range 4 {
		h.answerAfter(l, 250*time.Millisecond, doorsPause)
		h.pass(320 * time.Millisecond)
	}
	h.send(l, 1)
	return h.renewalsAfterALateOne()
}

func (h *pathHarness) renewalsAfterALateOne() int {
	copies := 0
	h.core.UseDatagrams(func(*pb.RenewRequest, int) { copies++ })
	renewal := h.nextRenewal()
	h.pass(time.Second)
	h.reply(renewal, testHold)
	for range testLease / time.Millisecond {
		h.pass(time.Millisecond)
	}
	return copies + len(takeAll(h.harness, (*pb.Request).GetRenew))
}

func TestAFartherDoorIsNotTakenForAQueue(t *testing.T) {
	h, l := withPath(t)
	h.core.doors.SetCrowd(true)
	h.answerAfter(l, time.Millisecond, 0)
	h.core.Connected()
	h.answerAfter(l, time.Millisecond, 0) // the old path serves until the new door's has opened
	h.opened(true)
	for range 10 {
		h.answerAfter(l, 80*time.Millisecond, 0) // this fails if the append waits
	}
}

// A pause that is too short to hurry the renewals must not count as a slow answer, which spends the allowance.
func TestAShortPauseForItsLinkCostsAClientNoRenewals(t *testing.T) {
	tries := func(held time.Duration) int {
		h, l := withPath(t)
		h.core.doors.SetCrowd(true)
		h.answerAfter(l, time.Millisecond, 0)
		h.reply(h.nextRenewal(), testHold)
		for range 3 {
			sent := h.sendOnPath(l)
			h.passAnswering(100*time.Millisecond, func() { h.tell(sent) })
			if h.pause(0, 4096); held > 0 { // without that frame the client keeps no pause of its own
				h.want("the frame", h.core.Frame(wire.TypeHeld, wire.AppendHeld(nil, held)) == nil)
			}
			h.tell(nil, sent...)
			h.pass(330 * time.Millisecond)
		}
		h.send(l, 1)
		copies := 0
		h.core.UseDatagrams(func(*pb.RenewRequest, int) { copies++ })
		for range testLease / time.Millisecond {
			h.pass(time.Millisecond)
		}
		return copies + len(takeAll(h.harness, (*pb.Request).GetRenew))
	}
	if with, without := tries(time.Microsecond), tries(0); with < without {
		t.Errorf("it tries %d renewals, and %d with no pause", with, without)
	}
}
