package replica

import (
	"context"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
)

func (r *rig) stamped(req *pb.Request) *pb.Request {
	req.Stamp = r.call(&pb.Request{Body: &pb.Request_TakeStamp{TakeStamp: &pb.StampRequest{}}}).GetStamp().GetStamp()
	return req
}

func TestALateMemberRequestChangesNothing(t *testing.T) {
	r := startAlone(t)
	late := func(req *pb.Request, members int) {
		t.Helper()
		if _, err := r.try(r.root, req); pb.CodeOf(err) != pb.Code_CODE_SUPERSEDED || len(r.node.Status().Members) != members {
			t.Errorf("%v gave %v, and the members are %v", req, err, r.node.Status().Members)
		}
	}
	second := &pb.Member{Id: 2, PeerAddr: "no address"}
	abandoned := r.stamped(memberRequest(pb.MemberRequest_ACTION_ADD, &pb.Member{Id: 3, PeerAddr: "none either"}))
	remove := r.stamped(memberRequest(pb.MemberRequest_ACTION_REMOVE, second))
	add := r.stamped(memberRequest(pb.MemberRequest_ACTION_ADD, second))
	r.call(add)
	late(remove, 2)
	late(abandoned, 2)
	r.call(memberRequest(pb.MemberRequest_ACTION_REMOVE, second))
	late(add, 1)

	refused := r.stamped(memberRequest(pb.MemberRequest_ACTION_REMOVE, &pb.Member{Id: 1}))
	if _, err := r.try(r.root, refused); err == nil {
		t.Fatal("the last voter was removed")
	}
	late(refused, 1)
}

func TestEveryCopyOfARequestAboutALossHasItsAnswer(t *testing.T) {
	r := startAlone(t)
	about := func(action pb.ChangeSetsRequest_Action) *pb.Request {
		return &pb.Request{Body: &pb.Request_ChangeSets{ChangeSets: &pb.ChangeSetsRequest{Action: action}}}
	}
	find, accept := about(pb.ChangeSetsRequest_ACTION_FIND_LOSS), about(pb.ChangeSetsRequest_ACTION_ACCEPT_LOSS)
	r.until("the node can be surveyed", func() bool {
		_, err := r.try(r.root, r.stamped(find))
		return err == nil
	})
	r.call(find)
	accept.Stamp = find.Stamp
	if _, err := r.try(r.root, accept); pb.CodeOf(err) != pb.Code_CODE_SUPERSEDED {
		t.Errorf("another request with the same stamp gave %v", err)
	}
}

func TestACommandWhoseCallWasCancelledBeforeItsStampIsDropped(t *testing.T) {
	r := startAlone(t)
	cancelled, cancel := context.WithCancel(r.ctx)
	cancel()
	_, _ = r.door.Call(cancelled, r.root, putRule(&pb.RetentionRule{Name: "dropped", MaxBytes: 1}))
	r.call(putRule(&pb.RetentionRule{Name: "kept", MaxBytes: 1}))
	rules := r.call(&pb.Request{Body: &pb.Request_ListRetention{ListRetention: &pb.ListRetentionRequest{}}}).GetRetention().GetRules()
	if len(rules) != 1 || rules[0].GetName() != "kept" {
		t.Errorf("the rules are %v", rules)
	}
}

func TestAVouchWithNoOptionsOrForAnEarlierProcessIsRefused(t *testing.T) {
	r := startAlone(t)
	vouch := memberRequest(pb.MemberRequest_ACTION_VOUCH, &pb.Member{Id: 1})
	if _, err := r.try(r.root, proto.CloneOf(vouch)); pb.CodeOf(err) != pb.Code_CODE_INVALID {
		t.Errorf("a vouch with no options, as release 0.4.0 sends it, gave %v", err)
	}
	vouch.GetMember().Vouch = new(pb.VouchOptions)
	r.call(vouch)
	vouch.Stamp += 2
	if _, err := r.try(r.root, vouch); pb.CodeOf(err) != pb.Code_CODE_REFUSED {
		t.Error(err)
	}
}
