package state

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestSeeksSkipsAndCursorAgesSurviveASnapshot(t *testing.T) {
	r := newRig(t)
	r.must(&pb.PoolSpec{Name: "scans", Shards: 4, Partitions: 2})
	r.must(&pb.PoolSpec{Name: "g", Shards: 2, Group: &pb.GroupSpec{Prefix: "scans/"}})
	wait := func() {
		for began := r.m.ServiceTime(); r.m.ServiceTime() < began+time.Second; {
			r.apply(wire.TickEntry(100 * time.Millisecond))
		}
	}
	wait()
	r.must(&pb.SeekRequest{Name: "scans/block/1", To: &pb.SeekRequest_Cursor{Cursor: []byte("7")}})
	r.must(&pb.SeekRequest{Name: "g", To: &pb.SeekRequest_SinceUnixMs{SinceUnixMs: 1234}})
	r.must(&pb.SkipRequest{Group: "g", What: &pb.SkipRequest_Trimmed_{Trimmed: pb.SkipRequest_TRIMMED_SO_FAR}})
	skipped := r.index
	r.m.GroupNamed("g").skipped = []eventID{{3, 9}}
	wait()

	m := reload(t, snapshotOf(r.m))
	if ages := m.CursorAges("scans"); len(ages) != 2 || ages[0] <= time.Second || ages[1] != time.Second {
		t.Errorf("the cursors' ages are %v", ages)
	}
	if block, _ := m.Lookup("scans/block/1"); string(m.Cursor(block)) != "7" {
		t.Errorf("the block's cursor is %q", m.Cursor(block))
	}
	for cursor := range m.Positions("g") {
		if start, ok := ParseStart(cursor); !ok || start.SinceUnixMilli != 1234 {
			t.Errorf("a share begins at %+v", start)
		}
	}
	if g := m.GroupNamed("g"); !g.SkipsTrim(skipped) || g.SkipsTrim(skipped+1) || !g.Skips(3, 9) || g.Skips(3, 8) {
		t.Errorf("the group is %+v", g)
	}
}

func TestALateCopyOfASeekMovesNothing(t *testing.T) {
	r := newRig(t)
	r.must(&pb.PoolSpec{Name: "scans", Shards: 1, Partitions: 1})
	seek := func(cursor string) *pb.Request {
		req := request(&pb.SeekRequest{Name: "scans/block/0", To: &pb.SeekRequest_Cursor{Cursor: []byte(cursor)}})
		req.Stamp = r.must(&pb.StampRequest{}).GetStamp().GetStamp()
		return req
	}
	first, second := seek("first"), seek("second")
	r.do(first, second, first)
	if block, _ := r.m.Lookup("scans/block/0"); string(r.m.Cursor(block)) != "second" {
		t.Errorf("the cursor is %q", r.m.Cursor(block))
	}
}
