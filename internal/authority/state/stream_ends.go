package state

import (
	"slices"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/net/wire"
)

const (
	// endsInAStep take about 0.2 ms to copy.
	endsInAStep = 16 << 10
	// A piece is small, since one bundle may begin hundreds. Memory for all the ends at once took up to 19 ms to clear.
	endsInAPiece = 64
)

// streamEnds are each stream's next number, and the log index of its last append, as of one entry. Copying millions at
// once would hold up all appends. So ticks and snapshots copy them in steps, and a stream that is about to change is
// copied first. What they hold in the end does not depend on those steps, so each server goes at its own pace.
type streamEnds struct {
	pieces []atomic.Pointer[[endsInAPiece]streamEnd] // the sets' appends are applied side by side
	count  int
	copied int // all below it are
}

// streamEnd is zero for a stream that has yet to be copied.
type streamEnd struct{ next, lastAppend uint64 }

func newEnds(count int) *streamEnds {
	return &streamEnds{pieces: make([]atomic.Pointer[[endsInAPiece]streamEnd], (count+endsInAPiece-1)/endsInAPiece), count: count}
}

// loadEnds undoes lists, whose two results are equally long. It returns nil if they are empty.
func loadEnds(next, lastAppends []uint64) *streamEnds {
	if len(next) == 0 {
		return nil
	}
	e := newEnds(len(next))
	for ; e.copied < e.count; e.copied++ {
		*e.at(e.copied) = streamEnd{next[e.copied], lastAppends[e.copied]}
	}
	return e
}

// beginEnds returns the present ends, which are complete once they have left m.copying.
func (m *Machine) beginEnds() *streamEnds {
	e := newEnds(m.shardCount)
	if !e.copySome(&m.streams, endsInAStep) {
		m.copying = append(m.copying, e)
	}
	return e
}

func (e *streamEnds) at(id int) *streamEnd {
	piece := &e.pieces[id/endsInAPiece]
	if piece.Load() == nil {
		piece.CompareAndSwap(nil, new([endsInAPiece]streamEnd))
	}
	return &piece.Load()[id%endsInAPiece]
}

func (st *streams) endOf(id wire.ShardID) streamEnd {
	sh := st.shard(id)
	return streamEnd{uint64(sh.last + 1), sh.appended}
}

func (e *streamEnds) copyOne(st *streams, id wire.ShardID) {
	if int(id) >= e.count {
		return
	} else if end := e.at(int(id)); end.next == 0 {
		*end = st.endOf(id)
	}
}

func (e *streamEnds) copySome(st *streams, n int) (complete bool) {
	for end := min(e.copied+n, e.count); e.copied < end; e.copied++ {
		e.copyOne(st, wire.ShardID(e.copied))
	}
	return e.copied == e.count
}

// copyEnds takes one step, for the oldest that are incomplete.
func (st *streams) copyEnds() {
	if len(st.copying) > 0 && st.copying[0].copySome(st, endsInAStep) {
		st.copying = slices.Delete(st.copying, 0, 1)
	}
}

// lists returns all the ends, and changes nothing. It looks at the streams only if the ends are incomplete.
func (e *streamEnds) lists(st *streams) (next, lastAppends []uint64) {
	if e == nil {
		return nil, nil
	}
	next, lastAppends = make([]uint64, e.count), make([]uint64, e.count)
	for id := range e.count {
		var end streamEnd
		if piece := e.pieces[id/endsInAPiece].Load(); piece != nil {
			end = piece[id%endsInAPiece]
		}
		if id >= e.copied && end.next == 0 {
			end = st.endOf(wire.ShardID(id))
		}
		next[id], lastAppends[id] = end.next, end.lastAppend
	}
	return next, lastAppends
}
