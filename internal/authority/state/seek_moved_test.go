package state

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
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

func TestAGroupThatMayHaveBeenMovedBeforeVersion7RefusesAnEmptyPosition(t *testing.T) {
	toNow := func(name string) *pb.SeekRequest {
		return &pb.SeekRequest{Name: name, To: &pb.SeekRequest_Now{Now: &pb.Done{}}}
	}
	toStart := &pb.SeekRequest{Name: "g", To: &pb.SeekRequest_Start{Start: &pb.Done{}}}
	for name, c := range map[string]struct {
		seek                        *pb.SeekRequest
		madeLater, forgets, refused bool
	}{
		"the group was moved":                  {seek: toNow("g"), refused: true},
		"a share was moved":                    {seek: toNow("g/0"), refused: true},
		"its seek has been forgotten":          {seek: toNow("g"), forgets: true, refused: true},
		"it has had no seek":                   {},
		"it was made and rewound at version 7": {seek: toStart, madeLater: true, forgets: true},
	} {
		r := newRig(t)
		r.m.BeginAt(version.V6)
		upgrade := func() {
			r.apply(wire.TickEntry(time.Millisecond))
			r.must(&pb.ClusterVersion{Version: version.V7})
			r.apply(wire.TickEntry(time.Millisecond))
		}
		if c.madeLater {
			upgrade()
		}
		r.must(&pb.PoolSpec{Name: "g", Shards: 1, StartPaused: true, Group: &pb.GroupSpec{Prefix: "scans/"}})
		if c.seek != nil {
			r.do(r.stamped(c.seek))
		}
		session := r.must(&pb.OpenSessionRequest{Secret: 1, LeaseMs: 10_000}).GetUpdate().GetSession()
		r.must(&pb.AcquireRequest{Session: session, Counter: 1, Shards: []string{"g/0"}})
		id, _ := r.m.Lookup("g/0")
		save := wire.Save{Number: 1, Next: 1, Cursor: []byte("its own")}.Head(nil, nil)
		save.Secret, save.Shard, save.Token = r.m.writers[r.m.shard(id).holder].bound, id, r.m.Token(id)
		if r.apply(bundleEntry(save)); string(r.m.Cursor(id)) != "its own" {
			t.Fatalf("the save gave %v", r.out.Statuses)
		}
		if upgrade(); c.forgets {
			r.m.stamps = stampBook{issued: r.m.stamps.issued, forgotten: r.m.stamps.issued}
		}
		r.m = reload(t, snapshotOf(r.m))
		restored := reload(t, snapshotOf(r.m))
		restored.BeginAt(version.V8)
		r.must(&pb.ClusterVersion{Version: version.V8})
		for how, m := range map[string]*Machine{"an upgrade": r.m, "a restore": restored} {
			if err := m.CheckEmptyPosition("g", 0); (err != nil) != c.refused {
				t.Errorf("%s: after %s, an empty position gives %v", name, how, err)
			}
		}
		if r.do(r.stamped(toStart)); r.m.CheckEmptyPosition("g", 0) != nil {
			t.Errorf("%s: a seek to the start has not ended the refusal", name)
		}
	}
}
