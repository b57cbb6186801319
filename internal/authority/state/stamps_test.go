package state

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func (r *rig) stamped(body proto.Message) *pb.Request {
	req := request(body)
	req.Stamp = r.must(&pb.StampRequest{}).GetStamp().GetStamp()
	return req
}

func TestALateCommandIsRefusedAfterItsSubjectIsForgotten(t *testing.T) {
	r := newRig(t)
	late := r.stamped(&pb.RetentionRule{Name: "s", MaxBytes: 1})
	r.do(r.stamped(&pb.RetentionRule{Name: "s"}))
	for i := range maxSubjects {
		r.do(r.stamped(&pb.RetentionRule{Name: fmt.Sprint(i)}))
	}
	r.m = reload(t, snapshotOf(r.m))
	if code := r.do(late)[0].GetError().GetCode(); code != pb.Code_CODE_SUPERSEDED || len(r.m.rules) != 0 || len(r.m.stamps.latest) > maxSubjects/2 {
		t.Errorf("the answer is %v, with %d rules and %d subjects", code, len(r.m.rules), len(r.m.stamps.latest))
	}
	if r.do(r.stamped(late.GetPutRetention())); len(r.m.rules) != 1 {
		t.Errorf("with a new stamp: %v", r.out.Responses)
	}
}

func TestTrimsFromARemovedRuleAreRefused(t *testing.T) {
	s := tell(t, "open a lease=10s\nacquire a s\nappend a s token=1 seq=1 count=5\n")
	trimsTo := func(version uint64, want wire.Seq) {
		t.Helper()
		s.do(request(&pb.TrimMany{ShardIds: []uint32{0}, Before: []uint64{4}, RulesVersion: &version}))
		if first, _ := s.m.Bounds(0); first != want {
			t.Errorf("the stream starts at %d, not %d", first, want)
		}
	}
	rule := &pb.RetentionRule{Name: "s", MaxBytes: 1}
	s.do(s.stamped(rule))
	_, old := s.m.Rules()
	s.do(s.stamped(&pb.RetentionRule{Name: "s"}))
	trimsTo(old, 1)

	s.do(s.stamped(rule))
	_, present := s.m.Rules()
	s.do(s.stamped(rule)) // changes nothing, so the sweep goes on
	trimsTo(present, 4)
}

func TestAnAppendInAVersion1EntryHasNoBinding(t *testing.T) {
	hash := sha256.Sum256([]byte("root"))
	r := newRig(t)
	r.must(&pb.Key{Name: "root", Role: pb.Role_ROLE_ADMIN, Hash: hash[:]})
	as := func(body proto.Message) *pb.Response {
		req := request(body)
		req.KeyId = 1
		return r.do(req)[0]
	}
	session := as(&pb.OpenSessionRequest{Secret: 7, LeaseMs: 10_000}).GetUpdate().GetSession()
	as(&pb.AcquireRequest{Session: session, Counter: 1, Shards: []string{"s"}})
	entry := bundleEntry(wire.Append{Secret: 7, Token: 1, Seq: 1, Count: 1})
	if r.apply(entry); r.out.Statuses[0] != wire.Fenced {
		t.Errorf("in the present version it is %v", r.out.Statuses[0])
	}
	entry[0] = wire.FirstEntryVersion
	if r.apply(entry); r.out.Statuses[0] != wire.Stored {
		t.Errorf("in version 1 it is %v", r.out.Statuses[0])
	}
}

func TestTrimsFromARuleThatWasRemovedWithAnotherRulesStampAreRefused(t *testing.T) {
	s := tell(t, "open a lease=10s\nacquire a s\nappend a s token=1 seq=1 count=5\n")
	s.do(s.stamped(&pb.RetentionRule{Name: "s", MaxBytes: 1}))
	other, removal := s.stamped(&pb.RetentionRule{Name: "other", MaxBytes: 1}), request(&pb.RetentionRule{Name: "s"})
	s.do(other)
	_, version := s.m.Rules()
	removal.Stamp = other.GetStamp()
	s.do(removal)
	s.do(request(&pb.TrimMany{ShardIds: []uint32{0}, Before: []uint64{4}, RulesVersion: &version}))
	if first, _ := s.m.Bounds(0); first != 1 || len(s.m.rules) != 1 {
		t.Errorf("the stream starts at %d, under the rules %v", first, s.m.rules)
	}
}
