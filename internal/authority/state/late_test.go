package state

import (
	"bytes"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
)

// sent is a command that has its stamp, and has yet to arrive.
type sent struct {
	r   *rig
	req *pb.Request
}

func (r *rig) send(body proto.Message) sent {
	req := request(body)
	req.Stamp = r.must(&pb.StampRequest{}).GetStamp().GetStamp()
	return sent{r, req}
}

// sendBare is send for a command that a door stamps as it arrives.
func (r *rig) sendBare(body proto.Message) sent {
	s := r.send(body)
	s.req.StampedByDoor = true
	return s
}

func (s sent) gives(want pb.Code) {
	s.r.tb.Helper()
	if e := s.r.do(s.req)[0].GetError(); e.GetCode() != want {
		s.r.tb.Errorf("%v gave %v, and not %v", s.req, e, want)
	}
}

const accepted = pb.Code_CODE_UNSPECIFIED

func newRigOfVersion4(t *testing.T) *rig {
	r := newRig(t)
	r.must(&pb.ClusterVersion{Version: 4})
	return r
}

func TestALateCopyWithNoStampChangesNothing(t *testing.T) {
	f := startFleet(t, 1, 1)
	r := f.rig
	r.must(&pb.ClusterVersion{Version: 4})
	name := r.m.name(0)
	_, next := r.m.Bounds(0)
	trim := &pb.TrimRequest{Shard: name, Before: uint64(next) + 2}
	r.sendBare(trim).gives(pb.Code_CODE_INVALID)
	for range 3 {
		r.apply(bundleEntry(f.nextAppend(0)))
	}
	r.sendBare(trim).gives(pb.Code_CODE_REFUSED)
	if first, _ := r.m.Bounds(0); first != 1 {
		t.Errorf("the stream begins at %d", first)
	}
	r.sendBare(&pb.TrimRequest{Shard: name, Before: trim.GetBefore() - 1}).gives(accepted)
	r.send(trim).gives(accepted)

	longer := &pb.RetentionRule{Name: name, MaxAgeMs: 2000}
	r.sendBare(longer).gives(accepted)
	r.sendBare(longer).gives(accepted)
	r.send(&pb.RetentionRule{Name: name, MaxAgeMs: 1000}).gives(accepted)
	r.sendBare(longer).gives(pb.Code_CODE_REFUSED)
	r.sendBare(&pb.RetentionRule{Name: name}).gives(pb.Code_CODE_REFUSED)
	if rule := r.m.Retention(0); rule.GetMaxAgeMs() != 1000 {
		t.Errorf("the rule is %v", rule)
	}
}

func TestALateCopyThatChangesNothingSwallowsNoCommand(t *testing.T) {
	r, rule := newRigOfVersion4(t), &pb.RetentionRule{Name: "s", MaxAgeMs: 1000}
	r.sendBare(rule).gives(accepted)
	removal := r.send(&pb.RetentionRule{Name: "s"})
	r.sendBare(rule).gives(accepted)
	removal.gives(pb.Code_CODE_SUPERSEDED)
}

func TestAGroupsSeekTakesTurnsWithItsSharesAndSkips(t *testing.T) {
	start := &pb.SeekRequest{Name: "g", To: &pb.SeekRequest_Start{Start: &pb.Done{}}}
	for _, part := range []proto.Message{
		&pb.SeekRequest{Name: "g/1", To: &pb.SeekRequest_Now{Now: &pb.Done{}}},
		&pb.SkipRequest{Group: "g", What: &pb.SkipRequest_Trimmed_{Trimmed: pb.SkipRequest_TRIMMED_SO_FAR}},
	} {
		for _, order := range [][2]proto.Message{{part, start}, {start, part}} {
			r := newRigOfVersion4(t)
			r.must(&pb.PoolSpec{Name: "g", Shards: 2, Group: &pb.GroupSpec{}})
			r.deal()
			late := r.send(order[0])
			r.send(order[1]).gives(accepted)
			share, _ := r.m.Lookup("g/1")
			cursor, skipped := bytes.Clone(r.m.Cursor(share)), r.m.GroupNamed("g").trimsSkipped
			late.gives(pb.Code_CODE_SUPERSEDED)
			r.sendBare(order[0]).gives(pb.Code_CODE_REFUSED)
			if !bytes.Equal(r.m.Cursor(share), cursor) || r.m.GroupNamed("g").trimsSkipped != skipped {
				t.Errorf("%v moved the group after %v", order[0], order[1])
			}
			r.send(order[0]).gives(accepted)
		}
	}
}

func TestForgottenSubjectsDoNotEndTrimsThatHaveNoStamp(t *testing.T) {
	r := startFleet(t, 1, 1).rig
	r.must(&pb.ClusterVersion{Version: 4})
	for i := range maxSubjects/2 + 1 {
		r.send(&pb.TrimRequest{Shard: fmt.Sprint("missing", i)}).gives(pb.Code_CODE_NOT_FOUND)
	}
	if r.m.stamps.forgotten == 0 {
		t.Fatal("nothing was forgotten")
	}
	r.sendBare(&pb.TrimRequest{Shard: r.m.name(0), Before: 1}).gives(accepted)
}
