package state

import (
	"testing"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func TestASeekInAnInboxIsJudgedWhenItIsApplied(t *testing.T) {
	in, other := inbox.SuffixOf("in"), inbox.SuffixOf("other")
	for _, c := range []struct {
		name, at, to string
		partitions   uint32
		refused      bool
	}{
		{"to the end", "20" + in, "30", 1, false},
		{"back", "20" + in, "10", 1, false},
		{"past the end", "20" + in, "31", 1, true},
		{"past the end, skipping trims", "20" + in, "300+", 1, true},
		{"past the end of the inbox that it names", "20" + in, "40" + in, 1, true},
		{"within another inbox that it names", "20" + in, "40" + other, 1, false},
		{"past the end again, after a seek", "20", "31", 1, true},
		{"as an error advises", "20" + in, "20+", 1, false},
		{"as an error advised before the block went on", "20" + in, "19+", 1, true},
		{"to the oldest kept event", "20" + in, "0+", 1, false},
		{"a new pool, past the end of every inbox that fits", "", "51", 1, true},
		{"a new pool, within one of them", "", "50", 1, false},
		{"a new pool that fits no inbox", "", "51", 2, false},
		{"to a position in another source", "20" + in, "offset 300", 1, false},
	} {
		for _, v := range []uint8{version.V7, version.V8} {
			r := newRig(t)
			r.m.BeginAt(v)
			r.must(&pb.PoolSpec{Name: "in", Shards: 1, Inbox: &pb.InboxSpec{}})
			r.must(&pb.PoolSpec{Name: "other", Shards: 1, Inbox: &pb.InboxSpec{}})
			r.m.editShard(r.m.poolsBy["in"].id(0)).last, r.m.editShard(r.m.poolsBy["other"].id(0)).last = 30, 50
			r.must(&pb.PoolSpec{Name: "p", Shards: 2, Partitions: c.partitions})
			if c.at != "" {
				r.must(seekTo("p/block/0", "1"+in))
				r.must(seekTo("p/block/0", c.at))
			}
			seek := seekTo("p/block/0", c.to)
			code := r.do(request(seek))[0].GetError().GetCode()
			want := map[bool]pb.Code{true: pb.Code_CODE_REFUSED}[c.refused && v == version.V8]
			if now := r.m.BlockCursors("p", 1)[0]; code != want || (now == c.to) != (want == 0) {
				t.Errorf("%s: at version %d it gives %v, and the cursor is %q", c.name, v, code, now)
			}
			if seek.Force = true; v == version.V8 {
				r.must(seek)
			}
		}
	}
}
