package run

import (
	"math/bits"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// filter has a bit set for each stream of a run, so that a read passes over the runs that lack its stream without
// touching the disk. An empty one admits all. If it has a bit for every id, it is exact.
type filter []byte

// filterBits is the most that a filter spends on a stream, before rounding up. It then admits at most an eighth of the others.
const filterBits = 8

// newFilter takes ascending ids.
func newFilter(ids []wire.ShardID) filter {
	size := 1
	if len(ids) > 0 {
		size = 1 << bits.Len(uint(min(int(ids[len(ids)-1]), filterBits*len(ids))/8))
	}
	f := make(filter, size)
	for _, id := range ids {
		at, bit := f.place(id)
		f[at] |= bit
	}
	return f
}

// place maps an id to its bit. Ids past the size of the filter wrap around, each time with another offset.
func (f filter) place(id wire.ShardID) (at int, bit byte) {
	size := uint64(len(f)) * 8
	n := (uint64(id) + (uint64(id)/size*0x9e3779b97f4a7c15)>>32) % size
	return int(n / 8), 1 << (n % 8)
}

// MayHold reports whether the run may have spans of a stream.
func (r *Reader) MayHold(id wire.ShardID) bool {
	if len(r.filter) == 0 {
		return true
	}
	at, bit := r.filter.place(id)
	return r.filter[at]&bit != 0
}
