package holder

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/client/chooser"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// bypassHarness also plays the doors that take datagrams.
type bypassHarness struct {
	*harness
	datagrams []*pb.RenewRequest
	firstSent map[uint64]clock.Instant // by number
}

func newBypassHarness(t *testing.T) *bypassHarness {
	h := &bypassHarness{harness: newHarness(t), firstSent: map[uint64]clock.Instant{}}
	h.core.UseDatagrams(func(r *pb.RenewRequest, _ int) {
		if h.datagrams = append(h.datagrams, r); h.firstSent[r.Number] == 0 {
			h.firstSent[r.Number] = h.boot
		}
	})
	return h
}

func (h *bypassHarness) answer(r *pb.RenewRequest) {
	h.core.CopyAnswered(7, r.Number, &pb.Response{Body: &pb.Response_Update{Update: &pb.SessionUpdate{Version: h.version, HoldMs: uint32(testHold.Milliseconds())}}})
}

// answerFor answers every datagram for a while, and the connection not at all.
func (h *bypassHarness) answerFor(d time.Duration) {
	for end := h.boot.Add(d); h.boot < end; h.pass(10 * time.Millisecond) {
		for _, r := range h.datagrams {
			h.answer(r)
		}
		h.datagrams = nil
	}
}

func TestAPromptConnectionNeedsNoDatagrams(t *testing.T) {
	h := newBypassHarness(t)
	for range 600 {
		h.pass(100 * time.Millisecond)
		for _, r := range takeAll(h.harness, (*pb.Request).GetRenew) {
			h.reply(r, testHold)
		}
	}
	h.want("no datagram was sent", len(h.datagrams) == 0, len(h.datagrams))
}

func TestDatagramsKeepASessionButNotASilentDoor(t *testing.T) {
	h := newBypassHarness(t)
	h.answerFor(time.Minute)
	h.want("it was never suspended", h.count(Suspended) == 0)
	h.want("the door counts as silent", h.core.doors.Door() == chooser.Silent, h.core.doors.Door())
	h.want("it renewed at its usual pace", len(h.firstSent) <= int(time.Minute/(testLease/5)), len(h.firstSent))
}

func TestDatagramsAloneKeepASessionOnlySoLong(t *testing.T) {
	h := newBypassHarness(t)
	h.core.Disconnected()
	h.answerFor(longestStranding)
	h.want("it was never suspended", h.count(Suspended) == 0)
	h.answerFor(testLease)
	h.want("it is suspended", h.session.Remaining() == 0, h.session.Remaining())

	h.core.Connected()
	h.reply(take(h.harness, (*pb.Request).GetRenew), testHold)
	h.core.Disconnected()
	h.answerFor(3 * testLease)
	h.want("a connection starts the allowance afresh", h.count(Suspended) == 1 && h.session.Remaining() > 0)
}

func TestALateOrRepeatedDatagramCountsFromItsRenewal(t *testing.T) {
	h := newBypassHarness(t)
	h.core.Disconnected()
	h.pass(6 * time.Second)
	first := h.datagrams[0]
	for range 2 {
		h.answer(first)
		want := h.firstSent[first.Number].Add(testHold).Sub(h.boot)
		h.want("the time left", h.session.Remaining() == want, h.session.Remaining(), want)
		h.pass(time.Second)
	}
}

func TestADatagramExtendsNothingUntilItsVersionIsApplied(t *testing.T) {
	h := newBypassHarness(t)
	l := h.acquire("a")
	h.core.Disconnected()
	h.change(pb.Change_KIND_REVOKED, "a", 1)
	h.answerFor(testHold)
	h.want("the lease is not held", !l.Held())
}

// Late answers make the client patient. That must not leave it only a few tries, which chance can take.
func TestDatagramsAloneKeepASessionOnANetworkThatLosesAndDelaysThem(t *testing.T) {
	const trials, step = 2000, 50 * time.Millisecond
	random := rand.New(rand.NewPCG(3, 4))
	expired, sent := 0, 0
	for range trials {
		h := newBypassHarness(t)
		h.core.Disconnected()
		due := map[clock.Instant][]func(){}
		carry := func(arrive func()) { // a sixth is lost, and a third takes up to 3 s
			at := h.boot.Add(step + step*time.Duration(random.IntN(60)*(random.IntN(3)/2)))
			if random.IntN(6) > 0 {
				due[at] = append(due[at], arrive)
			}
		}
		renewed := h.boot
		for end := h.boot.Add(longestStranding); h.boot < end; h.pass(step) {
			for _, arrive := range due[h.boot] {
				arrive()
			}
			for _, r := range h.datagrams {
				carry(func() {
					renewed = h.boot
					carry(func() { h.answer(r) })
				})
			}
			if sent, h.datagrams = sent+len(h.datagrams), nil; h.boot.Sub(renewed) > testLease {
				expired++
				break
			}
		}
	}
	if perLease := sent / trials / int(longestStranding/testLease); expired > 0 || perLease > 8 {
		t.Errorf("%d of %d sessions ran out, with %d datagrams in each lease's time", expired, trials, perLease)
	}
}

func TestAClientsOwnBacklogDoesNotSpaceOutItsDatagrams(t *testing.T) {
	for _, c := range []struct{ backlog, atLeast, atMost int }{{100, 1, 4}, {chooser.LargeFlight, 10, 20}} {
		h := newBypassHarness(t)
		l := h.acquire("a")
		h.want("the append is taken", l.Append(0, nil, [][]byte{make([]byte, c.backlog)}) == nil)
		h.core.doors.LateTimer(testLease / 4 / 2)
		h.pass(testHold)
		h.want("the datagrams before the lease's end", len(h.datagrams) >= c.atLeast && len(h.datagrams) <= c.atMost, c, len(h.datagrams))
	}
}

func TestDatagramsKeepASessionForAsLongAsItsAppendsAreStored(t *testing.T) {
	h := newBypassHarness(t)
	l := h.acquire("a")
	for range 2 * longestStranding / testLease {
		copies := h.send(l, 1)
		h.answerFor(testLease)
		h.ack(wire.Stored, copies...)
	}
	h.want("it was never suspended", h.count(Suspended) == 0)
}

func TestCopiesThatDoNotHelpAnOverloadedServiceAlmostStop(t *testing.T) {
	const latency, step, leases = 5 * time.Second, 50 * time.Millisecond, 12
	h := newBypassHarness(t)
	due := map[clock.Instant][]func(){}
	sent := 0
	for end := h.boot.Add(leases * testLease); h.boot < end; h.pass(step) {
		for _, arrive := range due[h.boot] {
			arrive()
		}
		at := h.boot.Add(latency)
		for _, r := range takeAll(h.harness, (*pb.Request).GetRenew) {
			due[at] = append(due[at], func() { h.reply(r, testHold) })
		}
		for _, r := range h.datagrams {
			due[at] = append(due[at], func() { h.answer(r) })
		}
		sent, h.datagrams = sent+len(h.datagrams), nil
		h.probed(true)
	}
	h.want("about one copy in each lease time", sent <= 2*leases, sent)

	h.core.Disconnected()
	h.pass(testLease / 2)
	h.want("but more once they are the only way", len(h.datagrams) >= 2, len(h.datagrams))
}

// After an outage the client is patient with its door. That must not stop the copies that could find a working one.
func TestCopiesGoOnWhileAPatientClientsDoorIsOfNoUse(t *testing.T) {
	for name, leaderless := range map[string]bool{"silent": false, "cut off": true} {
		t.Run(name, func(t *testing.T) {
			h := newBypassHarness(t)
			h.core.Disconnected()
			h.pass(testLease / 2)
			h.datagrams = h.datagrams[len(h.datagrams)-1:]
			h.answerFor(10 * time.Millisecond)
			h.pass(testLease / 5) // these copies are lost
			h.datagrams = nil
			h.core.Connected()
			h.core.doors.LateTimer(longestDelay / 2)
			// The service keeps the session for a lease time and the drift bound.
			for end := h.boot.Add(h.session.Remaining() + testLease/5); h.boot < end; h.pass(10 * time.Millisecond) {
				if leaderless && h.probing {
					h.probed(false)
				}
			}
			h.want("more doors are tried", len(h.datagrams) >= 3, len(h.datagrams))
		})
	}
}
