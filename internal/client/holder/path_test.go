package holder

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/client/chooser"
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
	open               bool
	pathProbes, closes int
}

func (h *pathHarness) OpenPath(own bool, _ int) { h.asked = append(h.asked, own) }
func (h *pathHarness) ClosePaths()              { h.closes, h.open = h.closes+1, false }

func (h *pathHarness) opened(own bool) {
	h.open = true
	h.core.PathOpened(own)
}

func (h *pathHarness) CallOnPath(id uint64, r *pb.Request) {
	h.requests = append(h.requests, sentRequest{id, r, true})
}

func (h *pathHarness) ProbePath() uint32 {
	h.want("a path to probe", h.open)
	h.pathProbes, h.packets = h.pathProbes+1, h.packets+1
	return h.packets
}

func (h *pathHarness) SendOnPath(item []byte, slot wire.WindowSlot) uint32 {
	h.want("a path to send on", h.open)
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
	h.opened(true)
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
	if len(stored) == 0 {
		r.Frames = datagram.AppendFrame(nil, wire.TypeProbed, wire.Probed{HasLeader: true}.AppendTo)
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
			h.probed(true)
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
	h.want("ever fewer requests for one", len(h.asked) > 0 && len(h.asked) < 8 && !h.core.doors.DatagramsPass(), h.asked)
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

// lose has the door lack what is on the path, and returns how many appends that was.
func (h *pathHarness) lose() int {
	lost := len(h.datagrams())
	h.tell(nil)
	h.pass(overtakenFor + h.core.doors.Distance())
	return lost
}

// storeOnConnection also waits until the client would use its path again.
func (h *pathHarness) storeOnConnection(appends int) {
	h.Helper()
	sent := h.copies()
	h.want("all on the connection, in order", len(sent) == appends && len(h.onPath) == 0 && sent[0].Seq+wire.Seq(appends-1) == sent[appends-1].Seq, sent)
	h.ack(wire.Stored, sent...)
	h.passAnswering(busyFor, func() {})
}

func TestLossesSendAppendsToTheConnectionAndThenEndThePath(t *testing.T) {
	h, l := withPath(t)
	h.send(l, 20)
	h.want("the first loss", h.lose() == 20)
	h.want("the second", h.lose() == 20)
	h.storeOnConnection(20)
	h.send(l, 20)
	h.want("the third loss", h.lose() == 20 && h.closes == 1 && !h.core.doors.DatagramsPass())
	h.storeOnConnection(20)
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
	h.want("an append", l.Append(0, nil, [][]byte{make([]byte, datagram.MaxSpanning)}) == nil)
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
	h.opened(false)
	h.tell(nil, h.datagrams()...)
	h.wantOutcomes(Stored)
	h.want("no hurry", h.core.CanWait())
	h.want("an append", l.Append(0, nil, [][]byte{make([]byte, datagram.MaxSpanning)}) == nil)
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
	h.opened(false)
	h.want("the append there", len(h.datagrams()) == 1)
}

func TestAnswersOnThePathDoNotHideAStalledConnection(t *testing.T) {
	h, l := withPath(t)
	h.want("an append", h.acquire("b").Append(0, nil, [][]byte{make([]byte, datagram.MaxSpanning)}) == nil)
	for range 50 {
		h.send(l, 1)
		h.tell(nil, h.datagrams()...)
		h.pass(10 * time.Millisecond)
	}
	h.want("a silent door", h.core.doors.Door() == chooser.Silent)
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
	h.core.Disconnected()
	h.send(l, wire.LastWindowSlot)
	h.send(other, 1)
	first := h.datagrams()
	h.want("only the first lease's", len(first) == wire.LastWindowSlot)
	h.ack(wire.Fenced, first[0])
	h.pass(0)
	sent := append(h.copies(), h.datagrams()...)
	h.want("the other lease's", len(sent) == 1 && sent[0].Shard == other.ID, sent)
}

func TestABusyClientUsesItsConnectionThoughItsDoorTakesNoDatagrams(t *testing.T) {
	h, l := newPathHarness(t)
	h.opened(false)
	h.pass(time.Second)
	h.want("all on the connection", len(h.send(l, 100)) == 100)
}

func TestAnOldPathIsReplacedAtAnyDoor(t *testing.T) {
	for _, own := range []bool{true, false} {
		h, l := newPathHarness(t)
		h.opened(own)
		h.send(l, 1)
		h.core.doors.ReplacePath()
		h.pass(0)
		h.want("the append on the connection, and a request", h.closes == 1 && len(h.copies()) == 1 && len(h.asked) == 1, own)
	}
}

// failTwice leaves the path one failure from its end.
func (h *pathHarness) failTwice(l *Lease) {
	h.send(l, 1)
	h.want("two copies on the path", h.lose()+h.lose() == 2 && h.closes == 0)
	h.storeOnConnection(1)
}

func TestAPathThatFollowsAFailedOneEndsAtItsFirstLoss(t *testing.T) {
	h, l := withPath(t)
	h.failTwice(l)
	for closes := 1; closes <= 2; closes++ {
		h.send(l, 1)
		h.want("one loss ends it", h.lose() == 1 && h.closes == closes)
		for h.storeOnConnection(1); len(h.asked) == 0; {
			h.passCalmly(l, time.Millisecond)
		}
		h.asked = nil
		h.opened(true)
	}
}

func TestAnOpeningThatWasHeldUpIsNotTakenForDistance(t *testing.T) {
	h, l := newPathHarness(t)
	h.pass(3 * time.Second)
	h.opened(true)
	h.send(l, 1)
	h.passAnswering(time.Second, func() {})
	h.want("several probes", h.pathProbes >= 3, h.pathProbes)
}

func TestAPathThatHasFailedTwiceIsLeftAtItsFirstSilence(t *testing.T) {
	h, l := withPath(t)
	h.failTwice(l)
	h.send(l, 1)
	h.passAnswering(chooser.OverdueAfter+20*time.Millisecond, func() {})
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
	h.core.doors.SetCrowd(true)
	h.send(l, 1)
	h.boot = h.boot.Add(stall)
	h.pass(2 * stall)
	h.pass(chooser.OverdueAfter)
	h.want("a request to another door", len(h.asked) > 0)
}

func TestALossThatIsMendedAfterALongPauseSendsEachAppendOnce(t *testing.T) {
	h, l := withPath(t)
	h.session.duration = time.Minute
	h.pass(testLease / 2)
	h.reply(take(h.harness, (*pb.Request).GetRenew), time.Minute)
	h.send(l, 1)
	h.datagrams()
	h.tell(nil)
	h.core.window.enlist(l) // as when it has waited for room, and been sent since
	h.boot = h.boot.Add(datagram.PathLifetime/2 + time.Second)
	h.core.Advance(h.boot)
	h.pass(0)
	sent := h.copies()
	h.want("one copy on the connection, since the path was idle for too long", len(sent) == 1 && h.closes == 1 && len(h.onPath) == 0, sent)
	h.ack(wire.Stored, sent...)
	h.wantOutcomes(Stored)
}
