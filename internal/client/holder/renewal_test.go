package holder

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// appendFor has an append stored in each 50 ms, and returns the way of each renewal: c for the connection, a for the path with
// an append, and p for the path alone.
func (h *pathHarness) appendFor(l *Lease, d time.Duration) (ways string) {
	confirm := func(onPath string) {
		for _, r := range takeAll(h.harness, (*pb.Request).GetRenew) {
			ways += map[bool]string{true: onPath, false: "c"}[r.onPath]
			h.reply(r, testHold)
		}
	}
	for ; d > 0; d -= 50 * time.Millisecond {
		confirm("p")
		if l != nil {
			h.tell(nil, h.sendOnPath(l)...)
			confirm("a")
		}
		h.pass(50 * time.Millisecond)
	}
	h.want("no suspension", h.count(Suspended) == 0)
	return ways
}

func renewingOnPath(t *testing.T) (*pathHarness, *Lease) {
	h, l := withPath(t)
	h.core.doors.SetCrowd(true)
	h.core.UseDatagrams(func(*pb.RenewRequest, int) { t.Error("a copy went to another door") })
	return h, l
}

// withNoConnection returns a client whose door has died, and whose path is at another.
func withNoConnection(t *testing.T) (*pathHarness, *Lease) {
	h, l := renewingOnPath(t)
	h.core.Disconnected()
	h.opened(false)
	h.want("a renewal that tells the door where notices go", h.appendFor(nil, time.Millisecond) == "p")
	return h, l
}

func TestRenewalsGoOnThePathAndWithAppendsIfThereAreAny(t *testing.T) {
	h, l := renewingOnPath(t)
	busy, idle := h.appendFor(l, 2*testLease), h.appendFor(nil, 2*testLease)
	h.want("with appends", len(busy) >= 6 && len(busy) <= 8 && strings.Trim(busy, "a") == "", busy)
	h.want("alone", len(idle) >= 6 && len(idle) <= 8 && strings.Trim(idle, "p") == "", idle)
	h.want("and no other packet", h.probes+h.pathProbes+len(h.asked) == 0)
}

func TestAnIdleConnectionIsCheckedNowAndThen(t *testing.T) {
	h, _ := renewingOnPath(t)
	checks := strings.Count(h.appendFor(nil, 10*checkConnectionEvery), "c")
	h.want("about once a minute", checks >= 9 && checks <= 13, checks)
}

func TestANewConnectionGetsTheNextRenewal(t *testing.T) {
	h, l := renewingOnPath(t)
	h.core.Connected()
	h.opened(true)
	ways := h.appendFor(l, 50*time.Millisecond)
	h.want("one that tells the door where notices go", ways == "c", ways)
}

func TestAClientWithManySessionsRenewsOnItsConnection(t *testing.T) {
	h, _ := renewingOnPath(t)
	h.version = 0
	for secret := range wire.Secret(fewSessions) {
		h.core.Open(100+secret, testLease, "", nil)
		h.reply(take(h.harness, (*pb.Request).GetOpenSession), testHold)
	}
	h.want("none on the path", strings.Trim(h.appendFor(nil, testLease), "c") == "")
}

func TestAClientRenewsOnItsConnectionOutsideACrowdOrWithAShortLease(t *testing.T) {
	h, l := renewingOnPath(t)
	h.core.doors.SetCrowd(false)
	h.want("outside a crowd", strings.Trim(h.appendFor(l, testLease), "c") == "")
	h.core.doors.SetCrowd(true)
	h.session.duration = time.Second
	h.want("with a short lease", !h.nextRenewal().onPath)
}

func TestAWorkerNeedsNoConnection(t *testing.T) {
	h, l := withNoConnection(t)
	h.want("only the path", strings.Trim(h.appendFor(l, 2*longestStranding), "ap") == "")

	recall := h.change(pb.Change_KIND_RECALLED, "a", 1)
	h.core.PathReply(datagram.Reply{Frames: datagram.AppendFrame(nil, wire.TypeNotices, wire.Notice{Secret: 7, Version: h.version}.AppendTo)})
	h.reply(take(h.harness, (*pb.Request).GetChanges), 0, recall)
	l.Release()
	h.want("no hurry", h.core.CanWait())
	h.reply(take(h.harness, (*pb.Request).GetRelease), 0)
	h.want("a recall, a release and a new grant", h.count(Recalled) == 1 && h.count(Released) == 1 && h.acquire("b").Held())
}

func TestANoticeThatComesBothWaysCostsOneFetch(t *testing.T) {
	h, _ := renewingOnPath(t)
	recall, notice := h.change(pb.Change_KIND_RECALLED, "a", 1), wire.Notice{Secret: 7, Version: 2}
	h.core.PathReply(datagram.Reply{Frames: datagram.AppendFrame(nil, wire.TypeNotices, notice.AppendTo)})
	h.want("a frame", h.core.Frame(wire.TypeNotices, notice.AppendTo(nil)) == nil)
	h.reply(take(h.harness, (*pb.Request).GetChanges), 0, recall)
	h.want("no second fetch", len(takeAll(h.harness, (*pb.Request).GetChanges)) == 0)
}

func TestACallThatThePathLosesIsSentAgainAndThenNeedsAConnection(t *testing.T) {
	h, l := withNoConnection(t)
	h.appendFor(l, time.Second)
	h.session.Acquire("b", true, nil)
	h.appendFor(l, time.Second)
	h.want("three copies, and a hurry", len(takeAll(h.harness, (*pb.Request).GetAcquire)) == 3 && !h.core.CanWait())
	h.core.Connected()
	h.want("the next on the connection", !take(h.harness, (*pb.Request).GetAcquire).onPath)
}

func TestAPathKeepsASessionOnlyWhileNothingNeedsTheConnection(t *testing.T) {
	for i, waiting := range slices.Repeat([]string{"nothing", "a read", "a large append"}, 2) {
		h, l := withPath(t)
		crowd := i < 3
		h.core.doors.SetCrowd(crowd)
		h.core.UseDatagrams(func(*pb.RenewRequest, int) {})
		switch waiting {
		case "a read":
			h.core.Call(&pb.Request{}, 0, func(*pb.Response, error) {})
		case "a large append":
			h.want(waiting, h.acquire("b").Append(0, nil, [][]byte{make([]byte, pathWindow)}) == nil)
		}
		stranded, began := false, h.boot
		for end := h.boot.Add(longestStranding + 2*testLease); h.boot < end && l.Held(); h.pass(50 * time.Millisecond) {
			if len(h.asked) > 0 {
				h.asked = nil
				h.opened(false)
			}
			h.tell(nil, h.sendOnPath(l)...)
			for _, r := range takeAll(h.harness, (*pb.Request).GetRenew) {
				if stranded = stranded || r.GetByDatagram(); r.onPath {
					h.reply(r, testHold)
				}
			}
		}
		h.want("held, while the silent connection has "+waiting, l.Held() == (waiting == "nothing") && h.boot.Sub(began) > longestStranding)
		h.want("pools hear of it, while it has "+waiting, stranded == (waiting != "nothing" || !crowd))
	}
}

func TestARenewalComesWhenTheDoorAsksButWithinItsMargin(t *testing.T) {
	for asked, want := range map[time.Duration]time.Duration{0: testLease / 3, 4 * time.Second: 4 * time.Second, time.Hour: testHold / 2, time.Millisecond: testLease / 6} {
		h := newHarness(t)
		var longest time.Duration
		r := h.nextRenewal()
		for range 50 {
			from := h.boot
			h.respond(r, &pb.Response{Body: &pb.Response_Update{Update: &pb.SessionUpdate{HoldMs: uint32(testHold.Milliseconds()), RenewAfterMs: uint32(asked.Milliseconds())}}})
			r = h.nextRenewal()
			longest = max(longest, h.boot.Sub(from))
		}
		h.want("the longest gap", longest <= want+time.Millisecond && longest > want*9/10, asked, longest)
	}
}

// A starved door's socket overflows, so that a probe may pass and no renewal does.
func TestACrowdsThirdTryTakesTheConnection(t *testing.T) {
	h, _ := withPath(t)
	h.core.doors.SetCrowd(true)
	copies := 0
	h.core.UseDatagrams(func(*pb.RenewRequest, int) { copies++ })
	h.reply(h.nextRenewal(), testHold)
	for range 300 {
		h.passAnswering(testLease/100, func() { h.tell(nil) })
		for _, r := range takeAll(h.harness, (*pb.Request).GetRenew) {
			if !r.onPath {
				h.reply(r, testHold)
			}
		}
	}
	h.want("no suspension, and few copies", h.count(Suspended) == 0 && copies <= 8, h.count(Suspended), copies)
}

// Slow answers put the tries far apart, and a door that is starved enough to give them also drops packets.
func TestACrowdThatHasHadSlowAnswersGetsOverThreeLostTries(t *testing.T) {
	h, _ := withPath(t)
	h.core.doors.SetCrowd(true)
	var tries []clock.Instant
	h.core.UseDatagrams(func(*pb.RenewRequest, int) {})
	h.reply(h.nextRenewal(), testHold)
	s, ends := h.core.sessions[0], h.core.now.Add(testLease*11/10)
	for number := s.LastRenewal(); h.core.now < ends; number = s.LastRenewal() {
		h.core.doors.LateTimer(testLease / 10)
		if h.passAnswering(testLease/100, func() { h.tell(nil) }); s.LastRenewal() > number {
			tries = append(tries, h.core.now)
		}
	}
	h.want("five tries before the service ends the session, and not many more", len(tries) >= 5 && len(tries) <= 7, tries, ends)
}
