package storage

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestARunThatIsHalfTrimmedIsRewrittenWhateverThePattern(t *testing.T) {
	t.Parallel()
	for _, pattern := range []struct{ period, kept int }{{10, 2}, {20, 9}} {
		for shift := range pattern.period {
			const streams = 640
			h := newHistory(1, streams)
			n := newNode(t, h, newMem(1), small)
			n.addRun(slices.Repeat([]int{200}, streams)...)
			for id := range streams {
				if (id+shift)%pattern.period >= pattern.kept {
					h.trim(wire.ShardID(id), 1<<40)
				}
			}
			n.apply()
			if n.reclaim(false); n.report().GetRunEvents() > streams/2 {
				t.Errorf("with %+v from %d on, the runs are %v", pattern, shift, n.runs())
			}
			n.shut()
		}
	}
}

func TestALimitOfNoBytesKeepsNoByte(t *testing.T) {
	t.Parallel()
	h := newHistory(1, 1)
	n := newNode(t, h, newMem(1), small)
	n.addRun(1)
	for _, source := range []History{n.node.Set(0), n.remote.Set(0)} {
		for under, want := range map[bool]wire.Seq{false: 0, true: 2} {
			var got wire.Seq
			must(t, source.Expire(t.Context(), n.latest(), Retention{First: h.first, Streams: 1,
				Limit: func(wire.ShardID) Limit { return Limit{Bytes: 1, Under: under} },
				Trim:  func(_ wire.ShardID, before wire.Seq) error { got = before; return nil }}))
			if got != want {
				t.Errorf("with Under %v, the stream is trimmed before %d", under, got)
			}
		}
	}
}
