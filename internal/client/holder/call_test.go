package holder

import (
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestACallIsRetriedUntilItHasOneOutcome(t *testing.T) {
	h := newHarness(t)
	var outcomes []error
	call := h.core.Call(&pb.Request{Body: &pb.Request_Read{Read: &pb.ReadRequest{}}}, time.Second,
		func(_ *pb.Response, err error) { outcomes = append(outcomes, err) })
	h.pass(time.Second)
	h.want("a poll is not overdue while it may wait", h.probes == 0)

	for range 10 {
		h.core.Reply(take(h, (*pb.Request).GetRead).id, pb.Failure(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no leader")))
		h.want("it pauses", len(takeAll(h, (*pb.Request).GetRead)) == 0 && call.LastRefusal() != nil)
		h.pass(longestRetry)
	}
	id := take(h, (*pb.Request).GetRead).id
	h.core.Reply(id, pb.Failure(pb.Errorf(pb.Code_CODE_DENIED, "no")))
	h.core.Reply(id, &pb.Response{})
	h.want("the outcomes", len(outcomes) == 1 && pb.CodeOf(outcomes[0]) == pb.Code_CODE_DENIED, outcomes)
}

func (h *harness) poll() *Call {
	return h.core.Call(&pb.Request{Body: &pb.Request_Read{Read: &pb.ReadRequest{}}}, time.Hour, func(*pb.Response, error) {})
}

func TestACrowdOfPollsHoldsUpNeitherRetriesNorRenewals(t *testing.T) {
	h := newHarness(t)
	for range crowded + 1 {
		h.poll()
	}
	h.core.Reply(takeAll(h, (*pb.Request).GetRead)[0].id, pb.Failure(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no leader")))
	h.pass(longestRetry)
	h.want("the refused one is sent again", len(takeAll(h, (*pb.Request).GetRead)) == 1)
	h.pass(h.session.duration)
	h.want("an unanswered renewal is followed by others", len(takeAll(h, (*pb.Request).GetRenew)) > 1)
}

func TestACallThatIsGivenUpIsWithdrawnOnce(t *testing.T) {
	h := newHarness(t)
	call := h.poll()
	id := take(h, (*pb.Request).GetRead).id
	h.core.Withdraw(call)
	h.core.Withdraw(call)
	withdrawal := take(h, func(r *pb.Request) *pb.Request {
		if r.GetBody() != nil {
			return nil
		}
		return r
	})
	h.want("it names the call", withdrawal.id == id)
}

func TestAcquiresAndReleasesThatAlternateShareCommands(t *testing.T) {
	h := newHarness(t)
	a, b, c := h.acquire("a"), h.acquire("b"), h.acquire("c")
	h.session.Acquire("first", true, nil)
	first := take(h, (*pb.Request).GetAcquire)
	h.session.Acquire("x", true, nil)
	a.Release()
	h.session.Acquire("y", true, nil)
	b.Release()
	h.session.Acquire("a", true, nil)
	c.Release()
	h.reply(first, 0)
	acquire := take(h, (*pb.Request).GetAcquire)
	h.want("other shards pass the release", slices.Equal(acquire.GetAcquire().Shards, []string{"x", "y"}), acquire)
	h.reply(acquire, 0)
	release := take(h, (*pb.Request).GetRelease)
	h.want("one release", len(release.GetRelease().Leases) == 3, release)
	h.reply(release, 0)
	h.want("a shard waits for its own release", slices.Equal(take(h, (*pb.Request).GetAcquire).GetAcquire().Shards, []string{"a"}))
}

func TestSessionsThatHaveEndedAreNeitherListedNorKept(t *testing.T) {
	h := newHarness(t)
	var opened []*Session
	for secret := range wire.Secret(100) {
		opened = append(opened, h.core.Open(1<<40+secret, time.Minute, "", nil))
	}
	for i, s := range opened {
		s.Close()
		live := h.core.Sessions()
		h.want("the rest, oldest first", slices.Equal(live[1:], opened[i+1:]) && len(h.core.sessions) < 2*len(live), i)
	}
}

func TestAPushEndsWhereACallWouldBeSentAgain(t *testing.T) {
	for name, cause := range map[string]func(h *harness, id uint64){
		"its end":             func(h *harness, id uint64) { h.core.Reply(id, pb.Failure(wire.ErrPushEnded)) },
		"a page out of order": func(h *harness, id uint64) { h.core.Reply(id, &pb.Response{Pushed: 1}) },
		"a new connection":    func(h *harness, _ uint64) { h.core.resendCalls(func(*Call) bool { return true }) },
	} {
		h := newHarness(t)
		var pages []uint64
		h.core.Call(&pb.Request{Body: &pb.Request_Read{Read: &pb.ReadRequest{}}}, 0, func(r *pb.Response, err error) {
			h.want("no error", err == nil, err)
			pages = append(pages, r.GetPushed())
		})
		id := take(h, (*pb.Request).GetRead).id
		h.core.Reply(id, &pb.Response{Pushed: 1})
		h.core.Reply(id, &pb.Response{Pushed: 2})
		cause(h, id)
		h.core.Reply(id, &pb.Response{Pushed: 3})
		h.pass(longestRetry)
		h.want("after "+name, slices.Equal(pages, []uint64{1, 2, 0}) && len(takeAll(h, (*pb.Request).GetRead)) == 0, pages)
	}
}

// A door can refuse one copy twice. The second refusal then passes for that of the next copy, whose push has begun.
func TestAPushIsNotJoinedAfterItsFirstPage(t *testing.T) {
	h := newHarness(t)
	var pages []uint64
	h.core.Call(&pb.Request{Body: &pb.Request_Read{Read: &pb.ReadRequest{}}}, 0, func(r *pb.Response, _ error) { pages = append(pages, r.GetPushed()) })
	id := take(h, (*pb.Request).GetRead).id
	h.core.Reply(id, pb.Failure(wire.ErrPushEnded))
	h.pass(longestRetry)
	take(h, (*pb.Request).GetRead)
	h.core.Reply(id, pb.Failure(wire.ErrPushEnded))
	h.core.Reply(id, &pb.Response{Pushed: 1})
	h.pass(longestRetry)
	again := take(h, (*pb.Request).GetRead).id
	h.core.Reply(id, &pb.Response{Pushed: 2})
	h.want("no page before the first", len(pages) == 0, pages)
	h.core.Reply(again, &pb.Response{Pushed: 1})
	h.core.Reply(id, &pb.Response{Pushed: 3})
	h.core.Reply(again, &pb.Response{Pushed: 2})
	h.want("the pages of one push", slices.Equal(pages, []uint64{1, 2}), pages)
}
