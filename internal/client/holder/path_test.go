package holder

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// pathHarness also plays the door's end of a path, with a packet for each append.
type pathHarness struct {
	*harness
	asked              []bool // whether each request for a path was to the connection's door
	packets            uint32
	onPath             []wire.Ack
	renewals           []*pb.RenewRequest
	pathProbes, closes int
}

func (h *pathHarness) OpenPath(own bool, _ int) { h.asked = append(h.asked, own) }
func (h *pathHarness) ClosePaths()              { h.closes++ }

func (h *pathHarness) ProbePath() uint32 {
	h.pathProbes, h.packets = h.pathProbes+1, h.packets+1
	return h.packets
}

func (h *pathHarness) SendOnPath(item []byte, slot wire.WindowSlot) uint32 {
	h.SendAppend(item)
	last := len(h.appends) - 1
	h.want("the slot in the tag", wire.WindowSlotOf(h.appends[last].Tag) == slot && slot != 0)
	h.onPath, h.appends, h.packets = append(h.onPath, h.appends[last]), h.appends[:last], h.packets+1
	return h.packets
}

func newPathHarness(t *testing.T) (*pathHarness, *Lease) {
	h := &pathHarness{harness: newHarness(t)}
	h.core.UsePaths(h)
	h.pass(0)
	h.want("a request for a path", len(h.asked) == 1 && h.asked[0], h.asked)
	h.asked = nil
	return h, h.acquire("a")
}

func withPath(t *testing.T) (*pathHarness, *Lease) {
	h, l := newPathHarness(t)
	h.core.PathOpened(true)
	return h, l
}

func (h *pathHarness) datagrams() (sent []wire.Ack) {
	sent, h.onPath = h.onPath, nil
	return sent
}

// tell replies to every packet so far: the door holds some copies, and has stored others.
func (h *pathHarness) tell(held []wire.Ack, stored ...wire.Ack) {
	r := datagram.Reply{Highest: h.packets}
	for _, a := range held {
		r.Held |= wire.WindowSlotOf(a.Tag).Bit()
	}
	for _, a := range stored {
		a.Status = wire.Stored
		r.Frames = datagram.AppendFrame(r.Frames, wire.TypeAcks, a.AppendTo)
	}
	h.core.PathReply(r)
}

// passAnswering lets time go by while the door answers the connection's probes, and calls onProbe for the path's.
func (h *pathHarness) passAnswering(d time.Duration, onProbe func()) {
	for ; d > 0; d -= time.Millisecond {
		probes, pathProbes := h.probes, h.pathProbes
		if h.pass(time.Millisecond); h.probes > probes {
			h.core.Probed(true)
		}
		if h.pathProbes > pathProbes {
			onProbe()
		}
	}
}

func TestNoAppendWaitsForAPathThatNeverOpens(t *testing.T) {
	h, l := newPathHarness(t)
	for range 20 {
		sent := h.send(l, 1)
		h.want("a copy on the connection", len(sent) == 1 && len(h.onPath) == 0)
		h.ack(wire.Stored, sent...)
		h.pass(100 * time.Millisecond)
	}
	h.want("ever fewer requests for one", len(h.asked) > 0 && len(h.asked) < 8 && !h.core.UsesDatagrams(), h.asked)
}

func TestAnAppendThatIsOnlyLateIsNotSentAgain(t *testing.T) {
	h, l := withPath(t)
	h.send(l, 2)
	sent := h.datagrams()
	h.passAnswering(2*time.Second, func() { h.tell(sent) })
	h.want("no further copy", len(sent) == 2 && len(h.onPath)+len(h.appends)+len(h.asked) == 0)
	h.want("few probes", h.pathProbes <= 5, h.pathProbes)
	h.tell(nil, sent...)
	h.wantOutcomes(Stored, Stored)
}

func TestALostAppendIsSentAgainWithThoseBehindIt(t *testing.T) {
	h, l := withPath(t)
	h.send(l, 2)
	sent := h.datagrams()
	h.passAnswering(firstProbeAfter+2*time.Millisecond, func() { h.tell(sent[1:]) })
	again := h.datagrams()
	h.want("both again, in order", len(again) == 2 && again[0].Seq == 1 && again[1].Seq == 2, again)
	h.tell(nil, again[1])
	h.wantOutcomes(Stored, Stored)
	h.want("nothing in flight", h.core.InFlight() == 0 && h.core.path.inFlight == 0 && h.core.path.bytes == 0)
}

func TestAnAppendThatWasOvertakenIsNotLost(t *testing.T) {
	h, l := withPath(t)
	h.send(l, 1)
	sent := h.datagrams()
	h.tell(nil)
	h.pass(overtakenFor - time.Millisecond)
	h.tell(sent)
	h.pass(10 * time.Millisecond)
	h.want("no further copy", len(h.onPath) == 0)
}

func TestLossHalvesWhatIsInFlightAndThenEndsThePath(t *testing.T) {
	h, l := withPath(t)
	h.send(l, 20)
	for _, want := range []int{20, 15, 7} {
		h.want("the appends in flight", len(h.datagrams()) == want && len(h.appends) == 0, want)
		h.tell(nil)
		h.pass(overtakenFor)
	}
	sent := h.copies()
	h.want("all on the connection", len(sent) == 20 && sent[0].Seq == 1 && h.closes == 1 && !h.core.UsesDatagrams(), sent)
	h.ack(wire.Stored, sent...)
	h.pass(firstPathBackoff / 2)
	h.want("no new path yet", len(h.asked) == 0)
	h.pass(firstPathBackoff / 2)
	h.want("a new path later", len(h.asked) > 0)
}

func TestAPathThatIsBlockedLaterIsLeftWithinHalfASecond(t *testing.T) {
	h, l := withPath(t)
	h.send(l, 1)
	h.passAnswering(500*time.Millisecond, func() {})
	h.want("a copy on the connection", len(h.copies()) == 1 && h.closes == 1)
}

func TestALargeAppendTakesItsLeaseToTheConnectionInOrder(t *testing.T) {
	h, l := withPath(t)
	h.send(l, 1)
	h.want("an append", l.Append(0, nil, [][]byte{make([]byte, datagram.MaxAppends)}) == nil)
	sent := append(h.copies(), h.send(l, 1)...)
	h.want("all three on the connection", len(sent) == 3 && sent[0].Seq == 1 && sent[2].Seq == 3 && len(h.datagrams()) == 1, sent)
	h.ack(wire.Stored, sent...)
	h.pass(busyFor)
	h.want("the path again", len(h.send(l, 1)) == 0 && len(h.onPath) == 1)
}

func TestABusyClientUsesItsConnection(t *testing.T) {
	h, l := withPath(t)
	sent := h.send(l, 100)
	h.want("a full window, and then all in order", len(h.datagrams()) == wire.LastWindowSlot && len(sent) == 100 && sent[0].Seq == 1, len(sent))
	h.ack(wire.Stored, sent...)
	h.want("no more datagrams for now", len(h.send(l, 100)) == 100 && len(h.onPath) == 0)
}

func TestAppendsGoOnThroughAnotherDoorWithNoConnection(t *testing.T) {
	h, l := withPath(t)
	h.send(l, 1)
	h.datagrams()
	h.core.Disconnected()
	h.pass(0)
	h.want("a request to another door", len(h.asked) == 1 && !h.asked[0], h.asked)
	h.core.PathOpened(false)
	h.tell(nil, h.datagrams()...)
	h.wantOutcomes(Stored)
	h.want("no hurry", h.core.CanWait() && h.core.Rerouted())
	h.want("an append", l.Append(0, nil, [][]byte{make([]byte, datagram.MaxAppends)}) == nil)
	h.want("a hurry for the large one", !h.core.CanWait())
	h.core.Connected()
	h.pass(0)
	h.want("it on the new connection, and a path there", len(h.copies()) == 1 && h.asked[len(h.asked)-1])
}

func TestASilentDoorIsLeftAndOneThatStallsIsNot(t *testing.T) {
	h, l := withPath(t)
	h.send(l, 1)
	h.pass(250 * time.Millisecond)
	h.want("no move yet", len(h.asked) == 0 && len(h.datagrams()) == 1)
	h.pass(100 * time.Millisecond)
	h.want("a request to another door", len(h.asked) > 0 && !h.asked[0], h.asked)
	h.core.PathOpened(false)
	h.want("the append there", len(h.datagrams()) == 1)
}

func TestAnswersOnThePathDoNotHideAStalledConnection(t *testing.T) {
	h, l := withPath(t)
	h.want("an append", h.acquire("b").Append(0, nil, [][]byte{make([]byte, datagram.MaxAppends)}) == nil)
	for range 50 {
		h.send(l, 1)
		h.tell(nil, h.datagrams()...)
		h.pass(10 * time.Millisecond)
	}
	h.want("a silent door", h.core.Door() == DoorSilent)
}

func TestAnAppendThatNeverPassesLeavesThePathThoughOthersDo(t *testing.T) {
	h, l := withPath(t)
	other := h.acquire("b")
	h.send(l, 1)
	for range mostLosses {
		h.want("a copy on the path", len(h.datagrams()) == 1)
		for range 100 {
			h.send(other, 1)
			h.tell(nil, h.datagrams()...)
		}
		h.pass(overtakenFor)
	}
	h.want("a copy on the connection", len(h.copies()) == 1)
}

func TestALeaseThatWaitsForRoomGetsItThoughNoReplyComes(t *testing.T) {
	h, l := withPath(t)
	other := h.acquire("b")
	h.core.path.limit = 1
	h.send(l, 1)
	h.send(other, 1)
	h.want("only the first", len(h.datagrams()) == 1)
	h.want("an append", l.Append(0, nil, [][]byte{make([]byte, datagram.MaxAppends)}) == nil)
	h.ack(wire.Stored, h.copies()...)
	h.pass(0)
	sent := append(h.copies(), h.datagrams()...)
	h.want("the other lease's", len(sent) == 1 && sent[0].Shard == other.ID, sent)
}

func TestABusyClientUsesItsConnectionThoughItsDoorTakesNoDatagrams(t *testing.T) {
	h, l := newPathHarness(t)
	h.core.PathOpened(false)
	h.pass(time.Second)
	h.want("all on the connection", len(h.send(l, 100)) == 100)
}

func TestAnOldPathIsReplacedAtAnyDoor(t *testing.T) {
	for _, own := range []bool{true, false} {
		h, l := newPathHarness(t)
		h.core.PathOpened(own)
		h.send(l, 1)
		h.core.ReplacePath()
		h.pass(0)
		h.want("the append on the connection, and a request", h.closes == 1 && len(h.copies()) == 1 && len(h.asked) == 1, own)
	}
}

func TestAPathThatFollowsAFailedOneEndsAtItsFirstLoss(t *testing.T) {
	h, l := withPath(t)
	lose := func(times int) {
		h.send(l, 1)
		for range times {
			h.want("a copy on the path", len(h.datagrams()) == 1)
			h.tell(nil)
			h.pass(overtakenFor + h.core.path.loss.roundTrip)
		}
		sent := h.copies()
		h.want("a copy on the connection", len(sent) == 1)
		h.ack(wire.Stored, sent...)
	}
	lose(3)
	for len(h.asked) == 0 {
		h.pass(time.Millisecond)
	}
	h.core.PathOpened(true)
	lose(1)
}

func TestAnOpeningThatWasHeldUpIsNotTakenForDistance(t *testing.T) {
	h, l := newPathHarness(t)
	h.pass(3 * time.Second)
	h.core.PathOpened(true)
	h.send(l, 1)
	h.passAnswering(time.Second, func() {})
	h.want("several probes", h.pathProbes >= silentProbes, h.pathProbes)
}

func TestALateReplyDoesNotSaveAPathThatHasFailedTwice(t *testing.T) {
	h, l := withPath(t)
	h.send(l, 1)
	for range 2 {
		h.datagrams()
		h.tell(nil)
		h.pass(overtakenFor)
	}
	h.passAnswering(overdueAfter+10*time.Millisecond, func() {})
	h.want("an open path", h.closes == 0)
	h.tell(h.datagrams())
	h.want("a copy on the connection", len(h.copies()) == 1 && h.closes == 1)
}

func TestAnAppendWhoseAnswerWasOvertakenIsNotLost(t *testing.T) {
	h, l := withPath(t)
	sent := h.sendOnPath(l)
	h.pass(2 * overtakenFor)
	h.tell(nil)
	h.pass(time.Millisecond / 2)
	h.tell(nil, sent...)
	h.want("no further copy", len(h.onPath) == 0)
}

func TestAnAnswerThatIsKnownToBeOvertakenGetsLongerWhileAnswersAreSlow(t *testing.T) {
	h, l := overloadedCrowd(t)
	h.sendOnPath(l)
	h.core.PathReply(datagram.Reply{Highest: h.packets, Early: true})
	h.pass(400 * time.Millisecond)
	h.want("no copy yet", len(h.onPath) == 0)
	h.pass(200 * time.Millisecond)
	h.want("a copy", len(h.onPath) == 1)
}

func TestASilentDoorGetsFewPackets(t *testing.T) {
	h, l := withPath(t)
	for range 20 {
		h.send(l, 1)
		h.pass(100 * time.Millisecond)
	}
	h.want("fewer than one that answers", h.packets <= 8, h.packets)
}

func TestAStallOfTheClientDelaysItsFailoverByLittleMoreThanItsLength(t *testing.T) {
	const stall = 300 * time.Millisecond
	h, l := withPath(t)
	h.core.InCrowd(true)
	h.send(l, 1)
	h.boot = h.boot.Add(stall)
	h.pass(2 * stall)
	h.pass(overdueAfter)
	h.want("a request to another door", len(h.asked) > 0)
}
