package holder

import (
	"errors"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/client/chooser"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func (h *harness) nextRenewal() sentRequest {
	h.Helper()
	takeAll(h, (*pb.Request).GetRenew)
	for range 10_000 {
		h.pass(time.Millisecond)
		if sent := takeAll(h, (*pb.Request).GetRenew); len(sent) > 0 {
			return sent[0]
		}
	}
	h.Fatal("no renewal was sent")
	return sentRequest{}
}

func TestTheHoldCountsFromWhenTheRenewalWasSent(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	renewal := h.nextRenewal()
	h.pass(4 * time.Second)
	h.reply(renewal, testHold)
	h.pass(5*time.Second - 2*time.Millisecond)
	h.want("held just before the deadline", l.Held())
	h.pass(2 * time.Millisecond)
	h.want("suspended at the deadline", !l.Held() && h.count(Suspended) == 1 && h.count(Lost) == 0)
	h.want("refused while suspended", errors.Is(l.Append(0, nil, [][]byte{nil}), ErrSuspended) && l.Next() == 1)

	h.reply(h.nextRenewal(), 0)
	h.want("a reply with no hold confirms nothing", !l.Held())
	h.reply(h.nextRenewal(), testHold)
	h.want("resumed", l.Held() && h.count(Resumed) == 1)
}

func TestRenewalsComeEachThirdOfALeaseAndSoonerWhenOverdue(t *testing.T) {
	h := newHarness(t)
	gaps := map[time.Duration]bool{}
	for range 20 {
		from := h.boot
		r := h.nextRenewal()
		gap := h.boot.Sub(from)
		h.want("the gap", gap >= testLease/4-time.Millisecond && gap <= testLease/3+time.Millisecond, gap)
		h.want("heard", r.GetRenew().Heard == r.GetRenew().Number-1)
		gaps[gap] = true
		h.reply(r, testHold)
	}
	h.want("jitter", len(gaps) > 10)
	h.nextRenewal()
	for range 20 {
		from := h.boot
		h.nextRenewal()
		h.want("the gap when overdue", h.boot.Sub(from) <= time.Second)
	}
	h.want("unanswered renewals are bounded", len(h.core.calls.byID) <= keptRenewals)
}

func TestABackwardStepSuspendsAtOnce(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	before := h.nextRenewal()
	h.pass(-time.Minute)
	h.want("suspended", !l.Held() && h.count(Suspended) == 1)
	after := take(h, (*pb.Request).GetRenew)
	h.reply(before, testHold)
	h.want("a renewal from before the step extends nothing", !l.Held())
	h.reply(after, testHold)
	h.want("resumed", l.Held() && h.session.Remaining() == testHold)
	h.nextRenewal()
}

func TestAConfirmationWaitsForTheChangesBeforeIt(t *testing.T) {
	h := newHarness(t)
	a, b := h.acquire("a"), h.acquire("b")
	h.pass(testHold)
	recalled, revoked := h.change(pb.Change_KIND_RECALLED, "b", 1), h.change(pb.Change_KIND_REVOKED, "a", 1)
	h.reply(h.nextRenewal(), testHold, revoked)
	h.want("nothing is applied past a gap", !a.Held() && !b.Held() && h.count(Lost) == 0)

	fetch := take(h, (*pb.Request).GetChanges)
	h.want("the fetch", fetch.GetChanges().Have == 2)
	h.reply(fetch, 0, recalled, revoked)
	h.want("caught up", !a.Held() && b.Held() && h.count(Lost) == 1 && h.count(Recalled) == 1)
	h.reply(h.nextRenewal(), testHold, recalled, revoked)
	h.want("old changes are dropped", h.count(Recalled) == 1)
}

func TestANoticeDuringAFetchBringsAnother(t *testing.T) {
	h := newHarness(t)
	h.core.Notice(wire.Notice{Secret: 7, Version: 1})
	first := take(h, (*pb.Request).GetChanges)
	h.core.Notice(wire.Notice{Secret: 7, Version: 2})
	h.reply(first, 0)
	h.reply(take(h, (*pb.Request).GetChanges), 0)
	h.pass(time.Second)
	h.want("a notice alone is not believed", len(takeAll(h, (*pb.Request).GetChanges)) == 0)
}

func TestCommandsGoOneAtATimeAndAreMerged(t *testing.T) {
	h := newHarness(t)
	h.session.Acquire("a", true, nil)
	first := take(h, (*pb.Request).GetAcquire)
	h.session.Acquire("b", true, nil)
	h.session.Acquire("c", true, nil)
	h.core.Connected()
	h.want("resent unchanged", take(h, (*pb.Request).GetAcquire) == first && first.GetAcquire().Counter == 1)
	h.reply(first, 0)
	second := take(h, (*pb.Request).GetAcquire).GetAcquire()
	h.want("the second", second.Counter == 2 && len(second.Shards) == 2, second)
}

func TestAGrantThatCrossesAWithdrawalIsReleased(t *testing.T) {
	h := newHarness(t)
	want := h.session.Acquire("a", true, nil)
	h.reply(take(h, (*pb.Request).GetAcquire), 0)
	want.Cancel()
	again := h.session.Acquire("a", true, nil)
	h.reply(take(h, (*pb.Request).GetRelease), 0, h.change(pb.Change_KIND_GRANTED, "a", 1))
	h.reply(take(h, (*pb.Request).GetAcquire), 0)
	release := take(h, (*pb.Request).GetRelease)
	h.want("given back unseen", h.count(Granted) == 0 && release.GetRelease().Leases[0].Token == 1)
	h.reply(release, 0, h.change(pb.Change_KIND_GRANTED, "a", 2))
	last := h.events[len(h.events)-1]
	h.want("the later want gets its own grant", last.Want == again && last.Lease.Token == 2)
}

func TestCloseLeavesPoolsFlushesAndThenEnds(t *testing.T) {
	h := newHarness(t)
	h.session.Join("p", func(error) {})
	h.reply(take(h, (*pb.Request).GetJoinPool), 0)
	busy, idle := h.acquire("a"), h.acquire("b")
	copies := h.send(busy, 1)
	h.session.Close()
	h.want("no longer held", !busy.Held() && !idle.Held())
	h.want("leaves first", take(h, (*pb.Request).GetJoinPool).GetJoinPool().Leave && len(h.requests) == 0)
	h.ack(wire.Stored, copies...)
	h.core.Reply(take(h, (*pb.Request).GetCloseSession).id, &pb.Response{})
	h.want("ended", h.count(Released) == 2 && h.count(Lost) == 0 && errors.Is(h.session.Err(), ErrClosed))
	h.pass(0)
	_, due := h.core.Wake()
	h.want("nothing is left", !due && len(h.core.calls.byID) == 0)
}

// A new leader may be asked before it has applied what the old one gave notice of. It repeats the
// notice once it has, on a connection that may overtake its answer.
func TestAGrantArrivesThoughTheLeaderChangesBeforeTheFetch(t *testing.T) {
	for _, overtakes := range []bool{false, true} {
		h, notice := newHarness(t), wire.Notice{Secret: 7, Version: 1}
		h.session.Acquire("a", true, nil)
		h.reply(take(h, (*pb.Request).GetAcquire), 0)
		h.core.Notice(notice)
		fetch := take(h, (*pb.Request).GetChanges)
		if overtakes {
			h.core.Notice(notice)
		}
		if h.reply(fetch, 0); !overtakes {
			h.core.Notice(notice)
		}
		h.reply(take(h, (*pb.Request).GetChanges), 0, h.change(pb.Change_KIND_GRANTED, "a", 1))
		h.want("granted with no time passing", h.count(Granted) == 1, overtakes)
	}
}

func TestAnIdleSessionWithALongLeaseSoonNoticesASilentDoor(t *testing.T) {
	h := newHarness(t)
	h.session.Abort(ErrClosed)
	h.core.Open(7, time.Hour, "waiter", nil)
	h.reply(take(h, (*pb.Request).GetOpenSession), 54*time.Minute)
	h.pass(15 * time.Second)
	h.want("a silent door", h.core.doors.Door() == chooser.Silent)
}
