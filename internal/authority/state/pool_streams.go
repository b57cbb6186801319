package state

import (
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// PoolStreams tells the names of the pools' shards, and where their streams begin. It may be used while entries are applied, so that
// a feed need not wait for apply at each event. It has every pool and trim from before it was made, and may have later trims.
type PoolStreams struct {
	extents []extent
	trims   *table[trim]
}

// PoolStreams takes the same short time however many shards there are.
func (m *Machine) PoolStreams() PoolStreams {
	return PoolStreams{m.extents, &table[trim]{chunks: m.trims.chunks}}
}

// Look appends a shard's name to dst, and returns the first number that its stream keeps. That is 0 if it knows no such shard.
func (s PoolStreams) Look(dst []byte, id wire.ShardID) (name []byte, first wire.Seq) {
	e := findExtent(s.extents, id)
	if e == nil {
		return dst, 0
	}
	return e.pool.appendName(dst, e.index+uint32(id-e.id)), wire.Seq(atomic.LoadUint64((*uint64)(&s.trims.peek(uint32(id)).through))) + 1
}
