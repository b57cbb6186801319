package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// endsInAStep take about 0.2 ms to copy.
const endsInAStep = 16 << 10

// streamEnds are each stream's next number, and the log index of its last append, as of one entry. Copying millions at
// once would hold up all appends. So ticks and snapshots copy them in steps, and a stream that is about to change is
// copied first. What they hold in the end does not depend on those steps, so each server goes at its own pace.
type streamEnds struct {
	next, lastAppends []uint64 // next is 0 for a stream that has yet to be copied
	copied            int      // all below it are
}

// beginEnds returns the present ends, which are complete once they have left m.copying.
func (m *Machine) beginEnds() *streamEnds {
	e := &streamEnds{next: make([]uint64, m.shardCount), lastAppends: make([]uint64, m.shardCount)}
	if !e.copySome(&m.streams, endsInAStep) {
		m.copying = append(m.copying, e)
	}
	return e
}

func (e *streamEnds) copyOne(st *streams, id wire.ShardID) {
	if int(id) < len(e.next) && e.next[id] == 0 {
		sh := st.shard(id)
		e.next[id], e.lastAppends[id] = uint64(sh.last+1), sh.appended
	}
}

func (e *streamEnds) copySome(st *streams, n int) (complete bool) {
	for end := min(e.copied+n, len(e.next)); e.copied < end; e.copied++ {
		e.copyOne(st, wire.ShardID(e.copied))
	}
	return e.copied == len(e.next)
}

// copyEnds takes one step, for the oldest that are incomplete.
func (st *streams) copyEnds() {
	if len(st.copying) > 0 && st.copying[0].copySome(st, endsInAStep) {
		st.copying = slices.Delete(st.copying, 0, 1)
	}
}

// completed returns a copy of the ends if they are incomplete, since a reader may change nothing.
func (st *streams) completed(next, lastAppends []uint64) (_, _ []uint64) {
	for _, e := range st.copying {
		if len(next) > 0 && &e.next[0] == &next[0] {
			whole := streamEnds{slices.Clone(next), slices.Clone(lastAppends), e.copied}
			whole.copySome(st, len(next))
			return whole.next, whole.lastAppends
		}
	}
	return next, lastAppends
}
