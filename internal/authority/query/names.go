package query

import (
	"slices"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/prefix"
)

// nameCache spares feeds the state machine's lock, which every append needs. Within one machine, a name never changes.
type nameCache [1 << 16]atomic.Pointer[shardName]

type shardName struct {
	id   wire.ShardID
	name string
}

// replaceOneIn keeps a feed over more streams than the cache holds from allocating at every miss.
const replaceOneIn = 16

// hasPrefix needs no name for the shards in whole, which comes from PoolsUnder.
func (r *Readers) hasPrefix(names *nameCache, want prefix.Prefix, whole []wire.ShardID) func(wire.ShardID) bool {
	if want.Stem == "" {
		return nil
	}
	var name []byte
	var misses int
	return func(id wire.ShardID) bool {
		if i, _ := slices.BinarySearch(whole, id+1); i%2 == 1 {
			return true
		}
		slot := &names[int(id)%len(names)]
		known := slot.Load()
		if known != nil && known.id == id {
			return prefix.Covers(want, known.name)
		}
		name = r.appendName(name[:0], id)
		if misses++; len(name) > 0 && (known == nil || misses%replaceOneIn == 0) {
			slot.Store(&shardName{id, string(name)})
		}
		return prefix.Covers(want, name)
	}
}

func (r *Readers) appendName(b []byte, id wire.ShardID) []byte {
	r.server.Peek(func(m *state.Machine) { b = m.AppendName(b, id) })
	return b
}
