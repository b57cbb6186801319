package state

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
	"github.com/driftproof/driftproof/internal/version"
)

func TestAGroupRefusesEmptyPositionsFromAMoveUntilAllOfItGoesToTheStart(t *testing.T) {
	r := newRig(t)
	r.m.BeginAt(version.V7)
	r.must(&pb.PoolSpec{Name: "g", Shards: 2, Group: &pb.GroupSpec{Prefix: "scans/"}})
	start := &pb.SeekRequest_Start{Start: &pb.Done{}}
	for _, step := range []struct {
		seek    *pb.SeekRequest
		refused [2]bool
	}{
		{&pb.SeekRequest{Name: "g/0", To: start}, [2]bool{}},
		{&pb.SeekRequest{Name: "g/0", To: &pb.SeekRequest_Now{Now: &pb.Done{}}}, [2]bool{true, false}},
		{&pb.SeekRequest{Name: "g", To: start}, [2]bool{}},
		{&pb.SeekRequest{Name: "g", To: &pb.SeekRequest_SinceUnixMs{SinceUnixMs: 1}}, [2]bool{true, true}},
		{&pb.SeekRequest{Name: "g/0", To: start}, [2]bool{true, true}},
	} {
		r.must(step.seek)
		r.m = reload(t, snapshotOf(r.m))
		if got := [2]bool{r.m.CheckEmptyPosition("g", 0) != nil, r.m.CheckEmptyPosition("g", 1) != nil}; got != step.refused {
			t.Errorf("after %v, the shares refuse an empty position: %v", step.seek, got)
		}
	}
}

func TestASeekFromBeforeVersion7StillRefusesAnEmptyPosition(t *testing.T) {
	r := newRig(t)
	r.m.BeginAt(version.V6)
	r.must(&pb.PoolSpec{Name: "g", Shards: 2, Group: &pb.GroupSpec{Prefix: "scans/"}})
	r.must(&pb.SeekRequest{Name: "g/0", To: &pb.SeekRequest_Now{Now: &pb.Done{}}})
	r.must(&pb.SeekRequest{Name: "g/1", To: &pb.SeekRequest_Start{Start: &pb.Done{}}})
	r.must(&pb.ClusterVersion{Version: version.V7})
	if now, start := r.m.CheckEmptyPosition("g", 0), r.m.CheckEmptyPosition("g", 1); now == nil || start != nil {
		t.Errorf("the share that went to the present gives %v, and the one that went to the start %v", now, start)
	}
}

func TestKnownBugAnOverwrittenSeekFromBeforeVersion7AllowsAnEmptyPosition(t *testing.T) {
	r := newRig(t)
	r.m.BeginAt(version.V6)
	r.must(&pb.PoolSpec{Name: "g", Shards: 1, StartPaused: true, Group: &pb.GroupSpec{Prefix: "scans/"}})
	r.must(&pb.SeekRequest{Name: "g", To: &pb.SeekRequest_Now{Now: &pb.Done{}}})
	session := r.must(&pb.OpenSessionRequest{Secret: 1, LeaseMs: 10_000}).GetUpdate().GetSession()
	r.must(&pb.AcquireRequest{Session: session, Counter: 1, Shards: []string{"g/0"}})
	id, _ := r.m.Lookup("g/0")
	save := wire.Save{Number: 1, Next: 1, Cursor: []byte("its own")}.Head(nil, nil)
	save.Secret, save.Shard, save.Token = r.m.writers[r.m.shard(id).holder].bound, id, r.m.Token(id)
	r.apply(bundleEntry(save))
	if string(r.m.Cursor(id)) != "its own" {
		t.Fatalf("the save gave %v", r.out.Statuses)
	}
	r.must(&pb.ClusterVersion{Version: version.V7})
	r.must(&pb.ClusterVersion{Version: version.V8})
	knownbug.Expect(t, r.m.CheckEmptyPosition("g", 0) == nil, "an empty position gets the history again after a seek")
}
