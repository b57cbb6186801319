package state

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// vouch begins a term after a leap. A machine that is loaded from a snapshot must then do the same as this one.
func (r *rig) vouch() {
	r.m.NoteTerm(r.index+1, r.m.term+termLeap)
	r.apply(wire.TickEntry(tickEvery))
	r.twin = reload(r.tb, snapshotOf(r.m))
}

func TestASessionEndsIfAVouchHasLostWhatItsWorkerHeard(t *testing.T) {
	for name, c := range map[string]struct {
		next  func(*pb.Session) proto.Message
		ahead bool
	}{
		"nothing":   {func(s *pb.Session) proto.Message { return &pb.RenewRequest{Session: s, Number: 9, Heard: 1} }, false},
		"a renewal": {func(s *pb.Session) proto.Message { return &pb.RenewRequest{Session: s, Number: 9, Heard: 2} }, true},
		"a change":  {func(s *pb.Session) proto.Message { return &pb.RenewRequest{Session: s, Number: 9, Heard: 1, Have: 1} }, true},
		"an acquire": {func(s *pb.Session) proto.Message {
			return &pb.AcquireRequest{Session: s, Counter: 2, Have: 1, Shards: []string{"a"}}
		}, true},
		"a release":  {func(s *pb.Session) proto.Message { return &pb.ReleaseRequest{Session: s, Counter: 2} }, true},
		"no release": {func(s *pb.Session) proto.Message { return &pb.ReleaseRequest{Session: s, Counter: 1} }, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigOfVersion4(t)
			open := func(secret uint64) *pb.Session {
				s := r.open(secret)
				r.must(&pb.RenewRequest{Session: s, Number: 1})
				return s
			}
			ended := func(s *pb.Session) bool {
				code := r.as(0, nil, c.next(s))
				if live := r.as(0, nil, &pb.RenewRequest{Session: s, Number: 1}) == 0; live == (code == pb.Code_CODE_SESSION_ENDED) {
					t.Fatalf("the answer is %v, and the session is live: %v", code, live)
				}
				return code == pb.Code_CODE_SESSION_ENDED
			}
			before := open(1)
			r.vouch()
			if got := ended(before); got != c.ahead {
				t.Errorf("the session from before the vouch has ended: %v", got)
			}
			if ended(open(2)) {
				t.Error("a session from after the vouch has ended")
			}
		})
	}
}

func TestTheShardsOfASessionThatAVouchEndsWaitOutItsLease(t *testing.T) {
	const lease = 10 * time.Second
	r := newRigOfVersion4(t)
	pass := func(d time.Duration, renewals ...*pb.RenewRequest) {
		for range d / tickEvery {
			r.apply(wire.TickEntry(tickEvery))
			for _, renewal := range renewals {
				renewal.Number, renewal.Heard = renewal.GetNumber()+1, renewal.GetNumber()
				r.do(request(renewal))
			}
			r.deal()
		}
	}
	holder, waiter := r.open(1), r.open(2)
	for _, s := range []*pb.Session{holder, waiter} {
		r.must(&pb.AcquireRequest{Session: s, Counter: 1, Shards: []string{"a"}, Wait: true})
	}
	id, _ := r.m.Lookup("a")
	ahead, waiting := &pb.RenewRequest{Session: holder, Number: 5}, &pb.RenewRequest{Session: waiter}
	pass(lease/2, waiting)
	r.vouch()
	pass(tickEvery, ahead)
	r.twin = reload(t, snapshotOf(r.m))
	if pass(lease, ahead, waiting); r.m.IsLive(id, 1) || r.m.Token(id) != 1 {
		t.Fatalf("within the lease, the first token is live: %v, and the latest is %d", r.m.IsLive(id, 1), r.m.Token(id))
	}
	if pass(lease/5, ahead, waiting); !r.m.IsLive(id, 2+tokenLeap) {
		t.Error("the waiter does not have the shard after the lease")
	}
}

func TestAVouchEndsNoSessionWhoseRenewalsWereAnsweredAndNotCounted(t *testing.T) {
	r := newRigOfVersion4(t)
	s := r.must(&pb.OpenSessionRequest{Secret: 1, LeaseMs: 10_000}).GetUpdate().GetSession()
	number := uint64(1)
	for ; r.must(&pb.RenewRequest{Session: s, Number: number}).GetUpdate().GetHoldMs() > 0; number++ {
		for range time.Second / tickEvery {
			r.apply(wire.TickEntry(tickEvery))
		}
	}
	r.vouch()
	if r.must(&pb.RenewRequest{Session: s, Number: number + 1, Heard: number}).GetUpdate().GetHoldMs() == 0 {
		t.Error("a worker that hears again is not renewed")
	}
}

func TestAGrantThatAVouchMayHaveLostHasEndedAndItsTokenIsNotGivenAgain(t *testing.T) {
	r := newRigOfVersion4(t)
	first := r.open(1)
	r.must(&pb.AcquireRequest{Session: first, Counter: 1, Shards: []string{"a"}})
	r.must(&pb.CloseSessionRequest{Session: first})
	r.deal()
	r.vouch()
	id, _ := r.m.Lookup("a")
	const lost = 1000
	if ended, end, _ := r.m.Settle(id, lost); !ended || end != 0 {
		t.Errorf("the lost token has ended: %v, and stored up to %d", ended, end)
	}
	r.must(&pb.AcquireRequest{Session: r.open(2), Counter: 1, Shards: []string{"a"}})
	if token := r.m.Token(id); token <= lost {
		t.Errorf("the next grant has the token %d", token)
	}
}

func TestANewChangeDoesNotPassForOneThatAVouchHasLost(t *testing.T) {
	for _, have := range []uint64{0, 1} {
		r := newRigOfVersion4(t)
		holder, waiter := r.open(1), r.open(2)
		for _, s := range []*pb.Session{holder, waiter} {
			r.must(&pb.AcquireRequest{Session: s, Counter: 1, Shards: []string{"a"}, Wait: true})
		}
		log := &r.m.bySecret[2].log
		kept := log.version()
		r.vouch()
		r.must(&pb.CloseSessionRequest{Session: holder})
		r.deal()
		r.twin = reload(t, snapshotOf(r.m))
		fetch := &pb.ChangesRequest{Session: waiter, Have: kept}
		if _, err := r.m.changes(0, fetch, maxChangesPerPage); log.version() != kept+1 || pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
			t.Fatalf("at version %d, asking for the changes before a renewal gave %v", log.version(), err)
		}
		ended := r.as(0, nil, &pb.RenewRequest{Session: waiter, Number: 1, Have: kept + have}) == pb.Code_CODE_SESSION_ENDED
		if changes, _ := r.m.changes(0, fetch, maxChangesPerPage); ended != (have == 1) || len(changes.GetUpdate().GetChanges()) != one(!ended) {
			t.Errorf("with %d changes lost, the session has ended: %v, and is given %v", have, ended, changes)
		}
	}
}

// A restore counts on tokens rising by less than one in 4 µs, and a vouch takes half a second or more.
func TestAVouchTakesTokensNoFurtherThanARestoreAllowsFor(t *testing.T) {
	r := newRigOfVersion4(t)
	before := r.m.HighestToken()
	r.vouch()
	if leap := time.Duration(r.m.HighestToken() - before); leap == 0 || leap*4*time.Microsecond > time.Second/2 {
		t.Errorf("tokens have leapt by %d", leap)
	}
}
