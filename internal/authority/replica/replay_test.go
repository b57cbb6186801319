package replica

import (
	"testing"

	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func memberRequest(action pb.MemberRequest_Action, m *pb.Member) *pb.Request {
	return &pb.Request{Body: &pb.Request_Member{Member: &pb.MemberRequest{Action: action, Member: m}}}
}

func putRule(rule *pb.RetentionRule) *pb.Request {
	return &pb.Request{Body: &pb.Request_PutRetention{PutRetention: rule}}
}

func TestNothingIsAnsweredFromAHalfReplayedState(t *testing.T) {
	r := startAlone(t)
	l := r.acquire("a")
	r.append(l, 1, "x")
	stale := &pb.Request{Body: &pb.Request_Read{Read: &pb.ReadRequest{Shard: "a", Stale: true}}}
	r.call(stale)

	r.replayed.Store(1 << 40)
	for name, req := range map[string]*pb.Request{
		"stale read": stale,
		"changes":    {Body: &pb.Request_Changes{Changes: &pb.ChangesRequest{Session: l.session}}},
		"activity":   {Body: &pb.Request_Activity{Activity: &pb.ActivityRequest{}}},
		"digest":     {Body: &pb.Request_Digest{Digest: &pb.DigestRequest{Server: 1}}},
		"vouch":      memberRequest(pb.MemberRequest_ACTION_VOUCH, &pb.Member{Id: 1}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if resp, err := r.door.Call(r.ctx, r.root, req); pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
				t.Errorf("before it had applied what its disk had committed, it answered %v, %v", resp, err)
			}
		})
	}
}

func TestALeaderActsOnlyOnceItHasAppliedItsPredecessorsEntries(t *testing.T) {
	r := startAlone(t)
	look := func(*state.Machine) error { return nil }
	s := *r.raft.Load()
	if _, err := r.viewAs(&s, look); err != nil {
		t.Fatal(err)
	}
	s.Term++
	if _, err := r.viewAs(&s, look); pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
		t.Errorf("with no entry of its term applied: %v", err)
	}
}

func TestAReplayingLeaderTrimsNothing(t *testing.T) {
	r := startAlone(t)
	l := r.acquire("a")
	for seq := range wire.Seq(10) {
		r.append(l, 1+seq, "0123456789")
	}
	r.replayed.Store(1 << 40)
	r.call(putRule(&pb.RetentionRule{Name: "a", MaxAgeMs: 1, Force: true}))
	serviceTime := func() int64 {
		r.mu.RLock()
		defer r.mu.RUnlock()
		return int64(r.machine.ServiceTime())
	}
	// A backup's cut ends a run, and retention works on runs.
	r.call(&pb.Request{Body: &pb.Request_Cut{Cut: &pb.CutRequest{}}})
	cut := serviceTime()
	r.until("the events are sealed and too old", func() bool {
		return r.stored().Events == 10 && serviceTime() > cut+int64(2*wire.TickCap)
	})
	beats := r.beats.Load()
	r.until("retention has had two turns", func() bool { return r.beats.Load() > beats+int64(2*controller.UpkeepPause/beat) })
	if first, _ := r.bounds(0); first != 1 {
		t.Fatalf("it trimmed to %d by a rule that the rest of the log may remove", first)
	}
	r.replayed.Store(0)
	r.until("the rule is applied after the replay", func() bool { first, _ := r.bounds(0); return first == 11 })
}
