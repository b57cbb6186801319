package state

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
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

// A worker delays the grant that follows its failure, so the token must rise by two.
func TestASeekOrASkipEndsTheDelayOfAFailingShare(t *testing.T) {
	for v, grants := range map[uint8]wire.Token{version.V5: 0, version.V6: 2} {
		for _, command := range []*pb.Request{
			request(&pb.SeekRequest{Name: "p", To: &pb.SeekRequest_SinceUnixMs{SinceUnixMs: 1}}),
			request(&pb.SkipRequest{Group: "p", What: &pb.SkipRequest_Trimmed_{Trimmed: pb.SkipRequest_TRIMMED_SO_FAR}}),
		} {
			c := newCrew(t, 1)
			c.m.BeginAt(v)
			c.must(&pb.PoolSpec{Name: "p", Shards: 1, Group: &pb.GroupSpec{Prefix: "scans/"}})
			c.must(&pb.JoinPoolRequest{Session: c.ids[0], Counter: 1, Pool: "p", Consumer: true})
			c.runReloading(35*time.Second, func(int, wire.ShardID) bool { return true })
			before := c.m.Token(0)
			c.do(command)
			if c.runReloading(time.Second, nothingFails); c.m.Token(0) != before+grants {
				t.Errorf("at version %d, %v took the token from %d to %d", v, command, before, c.m.Token(0))
			}
		}
	}
}

func TestSeeksOfFailingShardsKeepThePoolWhole(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, block := range []uint32{1, 4} {
		c := newCrew(t, 3)
		c.m.BeginAt(version.V6)
		c.must(&pb.PoolSpec{Name: "p", Shards: 12, Block: block})
		for i := range c.ids {
			c.join(i)
		}
		for range 100 {
			c.runReloading(time.Second, func(_ int, id wire.ShardID) bool { return id%3 == 0 && random.IntN(4) == 0 })
			c.must(&pb.SeekRequest{Name: fmt.Sprint("p/", 3*random.IntN(4)), To: &pb.SeekRequest_Cursor{Cursor: []byte("7")}})
			checkBlocks(t, c.m)
		}
		c.runReloading(time.Minute, nothingFails)
		for id := range wire.ShardID(12) {
			if phase := c.m.shard(id).phase; phase != held {
				t.Errorf("in blocks of %d, shard %d ends in phase %d", block, id, phase)
			}
		}
	}
}

func TestOnlyItsOwnReadersOutdateTheVerdictOnATrim(t *testing.T) {
	r := newRig(t)
	r.m.BeginAt(version.V8)
	r.must(&pb.PoolSpec{Name: "scans", Shards: 1})
	r.must(&pb.PoolSpec{Name: "in", Shards: 1, Inbox: &pb.InboxSpec{}})
	r.must(&pb.PoolSpec{Name: "workers", Shards: 1, Partitions: 1})
	group := func(name, prefix string) *pb.Request {
		return request(&pb.PoolSpec{Name: name, Shards: 1, Group: &pb.GroupSpec{Prefix: prefix}})
	}
	seek := func(name string) *pb.Request {
		return request(&pb.SeekRequest{Name: name, To: &pb.SeekRequest_SinceUnixMs{SinceUnixMs: 1234}})
	}
	seekBlock := func(cursor string) *pb.Request {
		return request(&pb.SeekRequest{Name: "workers/block/0", To: &pb.SeekRequest_Cursor{Cursor: []byte(cursor)}})
	}
	for i, step := range []struct {
		command  *pb.Request
		outdates string
	}{
		{group("other", "elsewhere/"), ""},
		{group("own", "scans/"), "scans/0"},
		{seek("other"), ""},
		{seek("own"), "scans/0"},
		{seekBlock("another source"), ""},
		{seekBlock("0" + inbox.SuffixOf("in")), "in/0"},
		{request(seekTo("scans/0", "1 1 0"+inbox.SuffixOf("in"))), "in/0"},
		{request(seekTo("scans/0", "x")), "in/0"}, // which had a block's snapshots
		{request(seekTo("scans/0", "y")), ""},
	} {
		seen := r.m.Seeks()
		step.command.Stamp = r.must(&pb.StampRequest{}).GetStamp().GetStamp()
		if failed := r.do(step.command)[0].GetError(); failed != nil {
			t.Fatalf("step %d: %v", i, failed)
		}
		r.m = reload(t, snapshotOf(r.m))
		for _, stream := range []string{"scans/0", "in/0"} {
			trim := request(&pb.TrimRequest{Shard: stream, Before: 1})
			trim.SeeksSeen, trim.Stamp = &seen, r.must(&pb.StampRequest{}).GetStamp().GetStamp()
			if failed := r.do(trim)[0].GetError(); (failed != nil) != (stream == step.outdates) {
				t.Errorf("after step %d, a trim of %s gave %v", i, stream, failed)
			}
		}
	}
}
